# A takedown in an earlier version took, or named, the wrong sheets

Fixed for `withdraw`. `deny add NAME/path` still covers that path in every version, and says if that costs the newest version a sheet.

**Found by** independent tests with the guides and in a browser, at 0da80a8d.

**How it showed.** Withdrawing the old PDF of a redacted volume, as the command itself advised, took down all unchanged sheets. After a renumbering it named an innocent sheet, and not the earlier scan.

**Cause.** A named master took all its sheets, and versions were compared by paths.

**Fix.** Sheets that the newest version has under another master stay, and the command says which it loses. Across versions a sheet is known by any file that it has alone, and otherwise the command says that sheets have moved.

**Cost.** One more lookup of the name, and one more table.

**Tests.** `withdrawing_an_earlier_master_leaves_the_sheets` and `a_withdrawal_finds_a_renumbered_sheets_earlier_scan`, which run the advised commands.

## What a test of this fix found

[An independent test](../checks/0.7.0-late-fixes.md) found two leaks that the fix had brought. Both are mended, and no second test has looked at that.

- A kept picture passed for an unchanged page, although only the master had been replaced. Now nothing is spared unless some sheet's own file has changed with the master.
  Test: `a_master_that_was_replaced_alone_takes_the_pictures_that_were_made_of_it`.
- A transcript could place a sheet where another sheet's scan is. Test: `a_transcript_that_is_put_right_does_not_move_its_rescanned_sheet`.

Its other finds are in the known issues.
