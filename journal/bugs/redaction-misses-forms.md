# A redaction missed some forms

Fixed. An original that 0da80a8d has already made a sheet's master stays so, as nothing records what it is.

**Found by** an independent test that followed the guides, at 0da80a8d.

**How it showed.** A kept original became the readers' picture. Texts in a folder such as `Volltext`, and a text of the whole volume, were in no row. A named master that was then redacted put its JPEG in no doubt, nor did a master that went with the table.

**Cause.** Nothing remembered a replaced scan's bytes, and only folders with known names held forms.

**Fix.** The note remembers those bytes, and a copy of them is named and never a source. Numbered texts pair from any folder, and whole texts are forms of every sheet.

**Cost.** A new scan with a replaced one's very bytes needs `--keep-named` once. So does a JPEG that was redacted in an earlier run than its master.

**Tests.** The last six in `prepare::tests::redactions`.
