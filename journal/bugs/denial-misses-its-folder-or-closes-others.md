# A denial left its folder open, or closed other records

**Fixed.** Found by an independent test of the gateway.

| what showed | cause | fix |
|---|---|---|
| A folder that was denied during an upload covered no file, and the command succeeded. | The targets came from one version, and what spares from a later one. There the folder had grown, and so spared all its files. | Both come from one head. |
| After one box was denied, the next got 451 once it had its `bagit.txt`. | The box's first state, with only that spared file, was a target. | A folder that has only spared files is spared. The path's last state always stays denied, as the operator has named it. |
| Another recording with the same silence got 451 at its only URL. | A chunk of zeros was denied. | No blank chunk is. Their addresses are worked out: for all 256 bytes at the full size, and for 0 and 255 at a file's last chunk. |
| An incomplete denial stopped another bucket's writes. | S3 judged the bucket's root as a bare link. | It gives the version. |

A second test found two faults in the first fix. It spared a folder's last state if an earlier one had a denied file, so two denied folders served the scan that they shared.
And the entry that the command makes before its search still had the earlier states. That now has only files and the last state.

**Test.** `a_folder_that_has_come_to_have_only_spared_files…`, `a_folder_that_grows_during_the_search…`, `a_state_of_a_denied_folder_that_has_only_spared_files…`, `a_denial_closes_no_record_that_shares_only_blank_chunks`, `denied_bytes_get_no_new_key…`, `no_failed_call_makes_a_wrong_denial_complete`.

**Cost.** If anything is spared, each denied folder is listed once more, up to its first denied file. A denial that an earlier release has stored stays as it is, until it is removed and added again.
