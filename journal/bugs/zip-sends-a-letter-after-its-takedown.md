# A ZIP sent a small file long after it was taken down

**Fixed.** Found by an independent test of the clients. A letter of 8 KB was denied while the film before it was being sent. 26 s later the ZIP sent all of it, and was only then cut. 0.4.0 has this too.

**Cause.** A ZIP takes the first piece of the next files ahead of their turn, and judged it only then.

**Fix.** It is judged again in its turn. The file is left out and named, and the ZIP goes on.

**Test.** `a_zip_leaves_out_a_file_that_is_denied_after_it_was_read_ahead`. **Cost.** One more look at the deny list for each file.
