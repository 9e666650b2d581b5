# A URL with a remark denies nothing

**Fixed.** An independent test of the gateway found it. 0.4.0 has it too.

**How it showed.** A line had a record's URL and then a space and a remark, a full stop or a bracket. It counted as a mistake, but the record was served.

**Cause.** A faulty line was cut at a space only after a bare link, as paths may have spaces.

**Fix.** A copied URL has none. So its first word is a further guess, with and without each sign that may end a sentence.
A test of that fix found the same for a plain path, and for other quotes. So a path is cut at each space too, and any sign counts. Such a guess never ends in a slash, or one stray space would deny a whole collection.

**Test.** `a_faulty_line_denies_the_records_in_it_and_no_others`.

**Cost.** A mistyped `NAME/Box 17` also denies any `NAME/Box`, until the line is mended.

**Open.** An independent test of the fix found that it denies too much: a line is cut at each of its first eight spaces, so `NAME/Box 1 annex/b # reported` also closes `Box 1`. We keep the fix, as the old fault served what was to be denied.
A remark after a final slash still denies nothing. `a_remark_after_a_path_with_a_space_denies_no_other_folder` and `a_remark_after_a_folders_final_slash_denies_that_folder` are expected to fail. Keeping only the longest cut that resolves is a fix to try.
