# `replace-key service` in an old copy lifted revocations

**Found** by an independent test of the steward's commands. The copy had signed revocations offline. A withdrawn record came back, and a revoked grant wrote.

**Cause.** The command compared only the root's notice, but its client's ticket had the steward's too, and clients pass those on.

**Fix.** The delivering client's ticket gets only the notices that were compared.

**Test.** `a_new_service_key_delivers_nothing_that_its_folder_has_revoked_offline`

**Cost.** None.
