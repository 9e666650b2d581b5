# A cited scan is called the same after its text is corrected

**Fixed.** An independent test of the gateway found it. 0.4.0 has the first case too.

**How it showed.** The page of a cited scan said "This record is the same" after its text in `ocr/` had changed. The volume had 4,200 files, or its scans in both `tif/` and `jpg/`.

**Cause.** Only a folder's first 4,096 entries were searched for folders of texts. And a text counted only for the one scan that its hits lead to.

**Fix.** Beyond those entries, the usual folders are looked up by name: in small letters, in capitals, and capitalised. A text counts for each folder of scans beside the one that its hits lead to.

**Test.** `so_it_does_in_a_large_volume_and_for_each_folder_of_scans`.

**Cost.** Up to 45 more lookups in so large a folder.
