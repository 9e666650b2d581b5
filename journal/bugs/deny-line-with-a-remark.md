# A URL with a remark denies nothing

**Closed in 0.6.0,** where [a command resolves each denial once](../deny-list.md). The rest of this page is about the gateway that followed lines of text. An independent test of the gateway found it. 0.4.0 has it too.

**How it showed.** A line had a record's URL and then a space and a remark, a full stop or a bracket. It counted as a mistake, but the record was served.

**Cause.** A faulty line was cut at a space only after a bare link, as paths may have spaces.

**Fix.** A copied URL has none. So its first word is a further guess, with and without each sign that may end a sentence.
A test of that fix found the same for a plain path, and for other quotes. So a path is cut at each space too, and any sign counts.

**Test.** `a_faulty_line_denies_the_records_in_it_and_no_others`.

## Too much, and too little

An independent test of that fix found that `NAME/Box 1 annex/b # reported` also closed `Box 1` and `Box`, and that a remark after a final slash denied nothing.

**Too little is fixed.** Cuts that ended in a slash were dropped, for fear of a stray space. A space after a slash now ends a guess, so a stray one denies that folder until the line is mended.
`a_remark_after_a_folders_final_slash_denies_that_folder` shows it.

**Too much is open.** Every cut that exists is denied. `a_remark_after_a_path_with_a_space_denies_no_other_folder` is expected to fail.

**An attempt that failed** (31fcedbb, undone) looked each cut up, and dropped the shorter ones if a longer one existed. An independent test found that a starting gateway served the denied file during those lookups, in 12 of 20 starts.
It also closed a whole collection for a sound line, `box/#17 letter.txt`, after a start in an outage. A leak is worse than a folder that is closed in vain.

Two simpler rules leak too. The longest cut that exists serves `b` under `b 2 people have complained`, if there is a `b 2`. Cutting only after the last slash serves it under `b reported on 1/2/2027`.

## Served while the gateway starts

**Open.** A test of that undoing found that the window was older, only narrower. With `--collection` and a second, mistyped line, 5 of 40 starts served the file for about 2 s. 0.4.0 did so in 3 of 40, for under 0.05 s.

**Cause.** A line's other readings count only once every line has been looked up, and the collection's paths do not wait for that.

**An attempt that failed** (57aac1fc, undone) called such a line followed only afterwards. The script passed once by chance, and then failed for a tester, as the collection's paths ignore that mark. Its unit test passed without it too.

**Test.** `a_starting_gateway_never_serves_the_record_of_a_line_with_a_remark` is expected to fail.
