# The program of 0.3.0 dropped the home region

Found by a review of 0.4.0.

**How it showed.** After any notice that 0.3.0 signed in the steward's folder, the home region was gone. A notice of the root lost the sizes of sections, the release and the founder's retirement in the same way.

**Cause.** A notice replaces the last in full, and a program writes only the fields that it knows.

**Fix.** The file `notice` begins with a byte order mark. Of five forms that were tried on both old programs, that and a broken line were the two which 0.3.0 refuses and 0.4.0 reads.

**Test.** `the_folders_notice_has_the_mark_that_keeps_the_program_of_0_3_0_from_signing`. A run with the real program lost the region before, and was refused afterwards.

**Cost.** 0.3.0 can no longer issue or announce from such a folder either. A copy in which this release has signed nothing stays open to it.
