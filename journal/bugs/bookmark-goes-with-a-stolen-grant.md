# An honest grant's bookmark went with a stolen grant

**Found** by an independent test of earlier fixes. Two grants had saved one file, and neither had listed it. The purge of one grant's work deleted every copy.

**Cause.** A [bookmark](purge-destroys-an-acknowledged-upload.md)'s bytes followed from its link alone. So both grants saved the same chunk, which kept the stolen grant's stamp.

**Fix.** A bookmark's counter starts at random. Putting the grant into it would not do, as a thief could foresee those bytes and save them first. The loop that passed over bookmarks which had been taken down is gone.

**Test.** `a_bookmark_outlasts_all_that_another_saver_of_the_same_file_has_written`

**Cost.** Uploading the same file again leaves one more small chunk.
