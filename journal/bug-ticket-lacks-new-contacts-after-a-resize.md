# A ticket lacks new contacts after an offline `resize`

Found by an independent test of the mends.

**How it showed.** After an offline `resize` has been announced, offline `contacts` no longer reach the folder's ticket. The command says so.

**Cause.** The folder keeps a root's notice out of its ticket until it has seen the new sizes delivered. 0.4.0 does not have it.

**Fix.** `steward announce` notes the delivery in the steward's folder, if its file lies in one. That holds for offline revocations and keys too.

**Test.** `the_ticket_gets_new_contacts_once_an_offline_resize_is_announced`

**Cost.** A folder whose notice was carried to another machine cannot know of the delivery. It still needs `steward invite --ticket` with a fresh ticket, as after an offline revocation, and says so.
To let tickets carry undelivered sizes again would be worse, as a backup's would undo the network's without a word.
The same holds after a carried `require-protocol`, and for new relays.

**The attack.** An independent test of this fix found that `sudo steward announce` left files that the folder's owner could not read. It now leaves another user's folder alone, and warns (`announcing_another_users_notice_leaves_that_users_files_alone`).
