# A takedown in an earlier version took, or named, the wrong sheets

Fixed for `withdraw`. `deny add NAME/path` still covers that path in every version, and says if that costs the newest version a sheet.

**Found by** independent tests with the guides and in a browser, at 0da80a8d.

**How it showed.** Withdrawing the old PDF of a redacted volume, as the command itself advised, took down all unchanged sheets. After a renumbering it named an innocent sheet, and not the earlier scan.

**Cause.** A named master took all its sheets, and versions were compared by paths.

**Fix.** Sheets that the newest version has under another master stay, and the command says which it loses. Across versions a sheet is known by any file that it has alone, and otherwise the command says that sheets have moved.

**Cost.** One more lookup of the name, and one more table.

**Tests.** `withdrawing_an_earlier_master_leaves_the_sheets` and `a_withdrawal_finds_a_renumbered_sheets_earlier_scan`, which run the advised commands.
