# The root key's note held up a halt

**Found** by an independent test of the operator's tools. A root's command failed on a full disk. All later ones were refused, and told to use the `--ticket` that they had.

**Cause.** [The note](signer-follows-an-old-notice.md) was written before the folder had stored the notice. And only `replace-key` went by the network.

**Fix.** The note is written once the notice is stored. Every command that has seen the network's notices goes by those.

**Test.** `a_notice_that_the_folder_could_not_store_holds_up_no_other`

**Cost.** With a ticket, a backup can sign past a notice that the newest folder has signed offline and has yet to announce.
