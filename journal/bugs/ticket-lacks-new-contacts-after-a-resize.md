# A ticket lacks new contacts after an offline `resize`

**Narrowed in 0.6.0.** A command that names contacts or relays without a network signs them a second time, by a minor step on the notice that the ticket has (`steward/src/tickets.rs`). So the ticket's holder has them, and `the_ticket_gets_new_contacts_although_an_offline_notice_was_carried_away` passes.
The second notice is below the folder's own, and is noted among those that the folder follows, so `announce` takes it for no other copy's.

Nodes that have had the long step ignore it, which [has no fix](../signing-on-the-head.md#what-has-no-fix), as an independent test has checked. A gathered file still has one signature: its folder is online, and delivers it. The rest is the history.

Found by an independent test of the mends.

**How it showed.** After an offline `resize` has been announced, offline `contacts` no longer reach the folder's ticket. The command says so.

**Cause.** The folder keeps a root's notice out of its ticket until it has seen the new sizes delivered. 0.4.0 does not have it.

**Fix.** `steward announce` notes the delivery in the steward's folder, if its file lies in one. That holds for offline revocations and keys too.

**Test.** `the_ticket_gets_new_contacts_once_an_offline_resize_is_announced`

**Cost.** A folder whose notice was carried to another machine cannot know of the delivery. It still needs `steward invite --ticket` with a fresh ticket, as after an offline revocation, and says so.
To let tickets carry undelivered sizes again would be worse, as a backup's would undo the network's without a word.
The same holds after a carried `require-protocol`, and for new relays.

**The attack.** An independent test of this fix found that `sudo steward announce` left files that the folder's owner could not read. It now leaves another user's folder alone, and warns (`announcing_another_users_notice_leaves_that_users_files_alone`).

## A notice that is carried away

**It was open** (`testing/known-bugs/upgrade/ticket-lacks-new-contacts-after-require-protocol.py`). [The fix for halts](old-ticket-undoes-a-halt.md) has brought it to `require-protocol`.

**An attempt.** [The patch](../patches/least-protocol-in-tickets.patch) gives `require-protocol` no long step, and lets tickets carry it, as 0.4.0 did. The script passes with it, and three tests fail.
Two of them show an old setting come back: `an_old_stewards_folder_brings_back_no_setting_however_often_it_signs` and `a_backups_purge_brings_back_no_setting`. That is worse than a ticket which lacks its contacts and says so.

**Why the long step allows no fix.** An offline folder is the same whether its notice was announced elsewhere, or was never delivered while 0.4.0 signed a halt in another copy.
In the first case nodes take new contacts only from a notice above 1,000. In the second, a ticket with such a notice undoes the halt.

Not built: the root could sign the contacts a second time, below the long step, for the ticket alone. Nodes would ignore that, but the ticket's holder could find them. Each gathered file would need two signatures.
