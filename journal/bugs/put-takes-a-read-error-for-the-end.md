# `put -` took an unreadable input for an empty one

**Fixed.** Found by an independent test of the commands. Under `nohup` it replaced a scan with an empty file.

**Cause.** Rust's standard input turns `EBADF` into the end.

**Fix.** It reads a copy of the descriptor, as a file.

**Test.** `an_input_that_cannot_be_read_is_not_saved_as_empty`.

**Cost.** None.
