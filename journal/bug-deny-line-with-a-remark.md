# A URL with a remark denies nothing

**Fixed.** An independent test of the gateway found it. 0.4.0 has it too.

**How it showed.** A line had a record's URL and then a space and a remark, a full stop or a bracket. It counted as a mistake, but the record was served.

**Cause.** A faulty line was cut at a space only after a bare link, as paths may have spaces.

**Fix.** A copied URL has none. So its first word is a further guess, with and without each sign that may end a sentence.
A test of that fix found the same for a plain path, and for other quotes. So a path is cut at each space too, and any sign counts.

**Test.** `a_faulty_line_denies_the_records_in_it_and_no_others`.

## Too much, and too little

**Fixed.** An independent test of that fix found it.

**How it showed.** `NAME/Box 1 annex/b # reported` also closed `Box 1` and `Box`. And a remark after a final slash, or after a path with over eight spaces, denied nothing.

**Cause.** Every cut that existed was denied. Cuts that ended in a slash were dropped, for fear of a stray space.

**Fix.** `deny/readings.rs` has one rule. Every cut is denied, unless a longer one exists that ends clearly: at a slash, a tab, one of `#,;"`, another record or the line's end. The exceptions for slashes and URLs are gone.

We rejected two simpler rules, as each leaks. The longest cut that exists serves `b` under `b 2 people have complained`, if there is a `b 2`. Cutting only after the last slash serves it under `b reported on 1/2/2027`.

**Tests.** `a_remark_after_a_path_with_a_space_denies_no_other_folder`, `a_remark_after_a_folders_final_slash_denies_that_folder`, `every_record_that_a_faulty_line_may_mean_is_denied`.
The first was expected to fail with a line for `a annex/scan`, in a collection that had `a` and no `a annex`. Nothing tells that from `a` with a remark that has a slash, so it still denies `a`. The test now has the folders of the report.

**Cost.** All of this lasts until the line is mended, and is logged.
- A line that can be read in two ways denies both: `NAME/Box 1 annex reported` also denies any `Box 1`. So does a path that is not in the newest version, or cannot be looked up within 3 s.
- A stray space after a slash denies that folder, even the whole collection. So does a missing file whose name begins with one of those marks.
- A faulty line takes effect up to 3 s later.
- A remark is taken for a part of the path if that gives an existing name: `Box 1/2/2027` is a mistyped path in `Box 1`, and does not deny `Box`.
