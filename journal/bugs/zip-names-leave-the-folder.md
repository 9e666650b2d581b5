# A ZIP's names could lead out of its folder on Windows

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** `..\..\note.txt` and `C:\Users\…` went out unchanged.

**Cause.** Names were never looked at.

**Fix.** A name with a backslash or a drive, or of only dots and spaces, is escaped as `get` does on Windows. All other names stay as they were saved.

**Test.** `a_zip_changes_only_the_names_that_would_leave_its_folder_on_windows`.

**Cost.** Those names no longer keep E65, as they cannot keep both that and D157.
