# `rm` said that a saved path does not exist

**Fixed.** Found by an independent test of the clients. `rm NAME/box NAME/box/1.tif`, or one path twice, failed with "there is no…", and removed nothing. 0.4.0 has it too.

**Cause.** The paths were removed in the order given.

**Fix.** Each is removed once, and before the folder that it lies in.

**Test.** `rm_takes_a_folder_and_a_file_in_it_in_any_order`.
