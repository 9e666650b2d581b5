# A deletion dated another key's upload late

**Fixed.** An independent test found it in [the fix](upload-turns-time-back-after-all.md) that had brought it in.

**How it showed.** A folder's last key was deleted during an upload into it. A sync then passed over a correction.

**Cause.** A new key was dated after the removal of its folder.

**Fix.** That rule is gone. A removed folder's rows count as being from the last version that had them, and only in a name that has rows.

**Test.** `an_upload_keeps_its_time_when_the_last_other_key_of_its_folder_goes`.

**Cost.** None.
