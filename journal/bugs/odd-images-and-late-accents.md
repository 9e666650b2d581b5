# Odd images had wrong canvases, and a late accent a wrong label

**Fixed.** An independent test of the gateway found them. 0.4.0 has all four.

| how it showed | cause | fix |
|---|---|---|
| An upright JPEG's canvas lay on its side. | Only the first KiB of its Exif data was read. | The offset of the fields is followed. |
| A BMP with a 12-byte header had a vast canvas. | `imagesize` reads two short numbers as one. | That header is read here. |
| A JPEG with fill bytes before a marker had no canvas. | `imagesize` takes them for a marker. | If it fails, `jpeg-decoder` is asked. By its source, `imageinfo` has the same fault. |
| A Windows-1252 text whose first accent came after 32 KiB was labelled UTF-8. | The detector saw only ASCII. | The text is read on to its first other byte, which `chardetng` then gets. |

Leaving the label out whenever a text begins in ASCII would be simpler, but browsers would then misread late accents in UTF-8, which are commoner.

**Tests.** `so_it_has_with_late_exif_fields_and_with_the_oldest_bmp_header`, `a_jpeg_with_fill_bytes_has_a_canvas`, `a_text_whose_first_accent_comes_late_is_not_labelled_with_a_wrong_encoding`, `a_text_names_no_encoding_while_the_part_that_may_show_it_is_unavailable`.
Each was seen to fail without its fix. The JPEG's test had a frame header that was cut short, which no decoder takes. It now has a whole one.

**Cost.** One more block is read for late Exif fields, and up to 512 KiB of a JPEG that is damaged or has fill bytes. There is one more library.
The first request for a text that begins in ASCII, even a `HEAD`, reads up to 1 MiB before its headers, for up to 5 s. If that shows no encoding and the text is longer, the label names none. A browser may then misread a UTF-8 text that it got right before.

A test of the fix found a wrong label if the first accent was the last byte of the first 32 KiB, or of the MiB that is searched. Both are mended, and have their cases.

**Fixed in 0.6.0.** A further test found the same if the only accent is the file's last byte. The detector was never told that the file had ended, and waited for the rest of a UTF-8 character.
It is told now, but only if all before the last three bytes is ASCII: otherwise a UTF-8 text that was cut within a character would be read in another encoding throughout. The test is `a_text_whose_only_accent_is_its_last_byte_is_not_labelled_with_a_wrong_encoding`.
