# `rescue` dropped honest files beside a thief's

**Fixed.** Found by an independent test of the operator's tools. A file that the network still served was written nowhere, with exit 0.

**Cause.** A file is written only at the last version that has it, and there it lay under a withdrawn page.

**Fix.** That of [the withdrawn folder](rescue-opens-a-withdrawn-folder.md): what cannot be read of the later version stands in for nothing.

**Test.** `a_file_is_written_although_the_next_version_has_it_only_in_a_withdrawn_folder`.

**Cost.** None more.
