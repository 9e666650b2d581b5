# `put` saved half a scan

**Fixed.** Found by an independent test of the commands. A scanner finished a file while others were being sent, and `put` exited with 0.

**Cause.** A file was watched only until it had been read.

**Fix.** Once all is saved, `put` goes through the folder again. Each name must be as it was listed. A file with another `ctime` is read again, so that a backup's hard link does no harm, and a rewrite that restores the time is found.

**Test.** `a_change_after_a_file_has_been_sent_fails_the_put_unless_it_is_excluded`.

**Cost.** A folder that grows fails at the end of its transfer. The next run sends only what is new.
