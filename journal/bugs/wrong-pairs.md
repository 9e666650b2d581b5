# Files of different records became one sheet

Fixed.

**Found by** independent tests with the guides and with other people's exports, at 0da80a8d.

**How it showed.** `Maps` and `Large maps` became one volume. A donor's form became a photograph's transcript, and a first part's texts the second's. METS got another folder's scan, METS 2 wrong labels, and an OCR-D workspace a line's strip. A volume had a page's label for its title and its digitisation's date. A recording hid its scan.

**Cause.** Each rule guessed where it could not know.

**Fix.** Each pairs less, and METS that is not understood is refused.

**Cost.** An OCR-D workspace with several steps needs its METS moved away. PDFs, and files in the scans' own folder, no longer pair by number alone.

**Tests.** The last seven in `prepare::tests::layouts`.
