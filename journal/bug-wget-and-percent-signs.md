# wget saved one file over another

**W26. Fixed.** The guide's `wget` command saved `x%41` as `xA`, over the real `xA`, and ended with 0.

**How it showed.** The outside check's `mirrored` copied a folder with such names.

**Cause.** wget 1.21 decodes a file's name twice, whatever the server. If the name is not ASCII, it also decodes the URL once too often before it asks, and gets 404.

**Fix.** For a name with `%`, the gateway sends wget 1 a `Content-Disposition` with the name encoded once, and the guide's command has `--content-disposition` and `--no-iri`. No other program gets that header,
as one that went by it without decoding it would save a wrong name.

**Test.** `the_readers_guide_works_and_wget_and_rclone_mirror_a_collection` has three such names now. It failed without the fix, and without `--no-iri`.

**Cost.** Answers for such names have `Vary: User-Agent`. Only wget 1.21.3 was tried, and a command without the two flags is as wrong as before.
