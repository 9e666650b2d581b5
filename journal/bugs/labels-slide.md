# Labels slid to other scans, and rows were lost

Fixed.

**Found by** an independent test that followed the guides, at 0da80a8d.

**How it showed.** Renumbering, or a page less in a PDF, moved labels with exit 0. A master that was saved with one page cost 39 rows. `2.0` as a page counted as none.

**Cause.** Rows followed names and page numbers, and rows beyond a master's end were dropped uncounted.

**Fix.** Rows [follow bytes and pictures](../volumes-by-bytes.md), or the run leaves the table. Every dropped row counts, and the old table is kept.

**Cost.** Renumbering and correcting take a run each. The pictures that are compared are those that the run makes anyway.

**Tests.** `prepare::tests::marks`, which passed 900 seeds, and `prepare::tests::tables`.
