# wget saved one file over another

**W26. Fixed.** The guide's `wget` command saved `x%41` as `xA`, over the real `xA`, and ended with 0.

**How it showed.** The outside check's `mirrored` copied a folder with such names.

**Cause.** wget 1.21 decodes a file's name twice, whatever the server. If the name is not ASCII, it also decodes the URL once too often before it asks, and gets 404.

**Fix.** For a name with `%`, the gateway sends wget 1 a `Content-Disposition` with the name encoded once, and the guide's command has `--content-disposition` and `--no-iri`. No other program gets that header,
as one that went by it without decoding it would save a wrong name.

**Test.** `the_readers_guide_works_and_wget_and_rclone_mirror_a_collection` has three such names now. It failed without the fix, and without `--no-iri`.
Another developer ran it again with the long name in it, and the gateway's header switched off. It failed at the `diff` of wget's copy, on each of the three names with an encoded sign.

**Cost.** Answers for such names have `Vary: User-Agent`. Only wget 1.21.3 was tried, and a command without the two flags is as wrong as before.

## The attack

A second developer mirrored 76 files with odd names, among them `%`, `%00`, `..%2Fup`, quotes and backslashes, in folders such as `d%41` beside `dA`.

- **A long name that is not ASCII was still decoded twice.** Encoded, a hundred `é` make a header of over 512 bytes, which wget ignores. Such letters are now sent as they are. The test has that name too.
- **wget cuts any name of over 236 bytes short,** with a warning, and ends with 0. That is its own limit, whatever the server sends, and the guide now says so. By reading, a name with over about 130 signs that need encoding still makes too long a header.
