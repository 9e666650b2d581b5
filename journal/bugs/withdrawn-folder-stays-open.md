# A withdrawal succeeded, and its folder stayed open

**Found** by an independent test of S3. A client wrote into a folder while it was being withdrawn. The command ended well, and all of the folder was still served.

**Cause.** A withdrawal was tied to the folder's link. The next version had another link at that path, which spared every file in it. And no withdrawal ever checked its result, also when other records spared all that it named.

**Fix.** While the command runs, `NAME/path` covers that path in the newest version whatever it leads to. So the files that the steward was shown are withdrawn. At its end the command resolves each path afresh, and fails unless a reader is refused. If the name has moved meanwhile, it looks once more after five seconds, for publishers that had not yet heard.

It signs before it fails, as the other paths of an urgent command should not wait. It does not try again by itself, which would withdraw what the steward has not seen.

**Tests.** `a_withdrawal_fails_if_its_folder_has_changed_while_it_ran`, `a_file_that_is_added_during_a_withdrawal_by_name_does_not_spare_the_rest_of_its_folder` and `purge_takes_another_name`

**Cost.** A folder's listing cannot be withdrawn until its writers pause or are revoked. Scripts now get exit code 1 for a path that is wholly spared.
