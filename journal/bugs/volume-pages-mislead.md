# A volume's pages misled

Fixed.

**Found by** an independent test in a browser, at 0da80a8d.

**How it showed.** One loose PDF hid the volumes beside it. "Open the newest version" opened another sheet, and a new label was "the same". The surname Page found every `page_7.txt`. `sm*` gave an error page without the box, and a page past the last hit said that there were no records.

**Cause.** A volume's page listed no folders, citations went by paths, and every word of a path was indexed alike.

**Fix.** The page lists the folders that are not the volume's own. Citations follow bytes. `page` before a number in a path is found only together with a number.

**Cost.** A citation of a changed file reads both versions' tables.

**Tests.** The tests from `a_citation_follows_its_sheet_through_a_renumbering` on, in the gateway's `tests/sheets.rs`.
