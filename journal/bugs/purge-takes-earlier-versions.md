# A purge destroyed earlier versions, and one that came while it waited

**L3. Fixed.** A purge spared only the newest versions, as they stood before it asked for "yes".

**How it showed.** In an outside review, a small file among a stranger's junk had the bytes of the top manifest of `archive@1`, and purging the junk destroyed every citation of that version.
The guide's own steps for a stolen grant did the same. A `restore` while the command waited left the newest version without its chunks.

**Cause.** `Client::cover` walked each name's newest version, once.

**Fix.** This also closes K1, and the second half of K24.

- For a purge every version spares, and the command prints a path that does. So moving good records under a bad folder steers nothing either.
- After "yes" it reads the versions that have come meanwhile, and deletes nothing if one needs a chunk. It repeats that until no name has moved, or a look has taken under 3 s.
- A manifest or link in a later release's format counts as unread, and so does a section without a quorum even if it shows no name. After a re-founding it takes `--after-refounding`.
- A publisher must not block purges with a version that nobody can read. A purged manifest is not unread, the error names the versions that are, and `--give-up` takes a version or a whole name.

**Tests.** `purge_takes_earlier_versions`, `purge_races_a_version`, `a_purge_waits_for_a_version_that_cannot_be_read_until_the_steward_gives_it_up`,
`a_purge_is_refused_without_a_quorum_and_after_a_re_founding`, `a_purge_reads_what_versions_share_once_and_names_those_that_it_cannot_read`.

**Cost.** A purge reads the manifests of all versions, those that they share once. To purge what a thief's version has, the steward must withdraw that version too.

**After the last look** a version may still be decided. `restore` reaches only what earlier versions have spared, and `put` and `cp` refuse withdrawn chunks. But a long `put` knew only the lists
of its start. It now asks for them again just before it announces its version, and reads its own manifests if they have grown (`a_put_publishes_nothing_that_was_purged_while_it_ran`).

## The attack

Broken in three ways, each shown by a test before it was mended.

- The versions of a name share a walk. A thief's version that spent its budget made the purge name the honest ones as unread too. Once the steward had given those up as told, they spared nothing. Now the walk
  begins afresh, blames only a version that spends a budget alone, and goes on from the history's other end (`a_thiefs_vast_version_keeps_no_honest_one_from_sparing`).
- With `--give-up NAME`, a thief's version that had an honest one 128 folders down made the walk take that for read. Below 16 folders the depth now counts (`a_thiefs_deep_version_keeps_no_honest_one_from_sparing`).
- A purge that ended between noting its chunks and signing left them for any later purge to delete, unshown and without a look (`a_purge_that_was_never_signed_does_not_ride_on_the_next`).

## The second attack

A reader found three more, and each was then shown by a test.

- **A `mv` after the last look** gave a withdrawn chunk a path that would have spared it, and the purge deleted it. So did a `restore` of a version that was withdrawn whole. The window was a few seconds, or as long as a signed
  notice waited to be delivered. No look can be the last, so the commands keep out of the way instead: `mv` refuses what has a withdrawn chunk under it, as `put` and `cp` do, and `restore` refuses what is withdrawn at its top
  (`no_command_gives_a_withdrawn_chunk_a_new_path`). That rests on the withdrawal being in force, so a purge now refuses if it is not (`a_purge_deletes_nothing_that_the_network_still_serves`).
  A publisher's own program can still name such a chunk after the last look, as it can after the purge: nodes never look into links. So can a command that is frozen between its check and its request for the whole of a withdrawal and a purge.
- **An honest version between 16 or more vast ones** was never read under `--give-up NAME`. Such a name now has as many budgets as it needs (`an_honest_version_between_many_vast_ones_spares`).
  Versions that are given up by their numbers still share 16, so a publisher cannot block a purge that way.
- **An honest version that is nested over 112 deep** was taken for read if a thief's had it up to 16 folders down. A version that is given up is now read 16 folders deeper (`a_thiefs_version_keeps_no_deeply_nested_honest_one_from_sparing`).

**Cost.** While anything is withdrawn and not purged, `mv` reads the manifests under what it moves, and fails if it cannot. A folder with a withdrawn file cannot be moved until `rm` has taken that out.
`--give-up NAME` takes a budget's time for each vast version.

## The third attack

The command did not have to be frozen. Between its check and its request it saves the version's own chunks, which can wait for ten minutes, and the check's own walk takes time too. It now asks for the lists
once more after saving, and begins again if they have grown ([the test](old-lists-of-takedowns.md#the-attack)). What is left is the request to the elders itself.

The two fixes for `--give-up NAME` were only read, and no way round them was found. `restore NAME@VERSION/path` can still give a withdrawn chunk a path if the top of that part is spared. It passes over what is taken down
on purpose, and does not say that that is saved.

## The fourth attack

**That was real.** A part comes out from under the withdrawals of the folders above it. With a path, `restore` now refuses what has a withdrawn chunk under it, as `mv` does
(`restoring_a_spared_part_gives_no_withdrawn_chunk_a_new_path`). So such a folder comes back only in smaller parts, or with its whole version, and while anything is withdrawn its manifests are read once more.

**`restore` said "Published" of a version whose top page had been purged** while it waited for "yes", as it looked only for a top that was withdrawn. Nobody could read the name's newest version then.
Test: `no_version_is_restored_that_was_purged_while_the_command_waited`. Both tests were seen to fail without their fixes.

**That left a whole version.** If it is withdrawn, but another version has the same tree in a folder, its top is spared, and no publisher can tell. The same refusal would close this, but then one withdrawn record
would keep a whole collection from being restored after a theft, which is worse.

## Withdrawals that a publisher cannot see

**Cause.** A withdrawal is tied to a link or to a version's number, and publishers know only the withdrawn chunks. If the folder that it is tied to keeps its top page, their commands can still open it.
`restore` then makes another number, and an edit inside it another link, and all that was under the withdrawal has a path which that does not cover. So `restore` was one way of four. `rm` or `put --into` did the same beside a record that was withdrawn:

- with its whole version, whose top is spared;
- with its folder, whose top is spared;
- as `LINK/path`, where a version has that link. That needs no second collection, and a reported URL has this form.

**Fix.** In a purge, a withdrawal covers paths in names only if no command can undo that: it names a file, by its link or as `NAME/path`, or the folder that it is tied to has its top page taken down (`TakedownLine::outlasts_edits`).
Otherwise the versions spare what they have there, and the purge says so. In a collection without a name, which nobody can edit, it covers what it did.

That rests on no command opening a withdrawn page. One that had read it earlier, and then waited for "yes", published the rest of that folder after it was purged. A command now looks its edit's pages up in the newest lists.

**Tests.** `a_withdrawn_version_that_can_still_be_restored_spares` takes the place of the expected failure. `a_purge_spares_what_an_edit_beside_it_would_uncover` has the other three ways, and
`no_edit_is_published_of_a_version_that_was_purged_while_the_command_waited` the command that waited. Each was seen to fail without its fix. `a_part_of_a_collection_without_a_name_is_purged_by_its_path` guards the edge.

**Cost.** In those cases the steward must withdraw the records once more, by name and path or by their own links. A publisher can force that by listing a folder's top page as a file, as he could by listing the folder. He cannot bar it.

**What remains** is no command's doing: a publisher's own program can name a withdrawn chunk at any time, as it can a purged one. And a command's request to the elders can be on its way for the whole of a withdrawal and a purge,
so that its version names chunks that were purged before it was decided.

**A second developer's attack** was by reading only, and broke nothing. It set each kind of withdrawal (a file or folder, by link, by `LINK/path` or by `NAME/path`, and a whole version) against `put --into`, `cp`, `mv`, `rm` and `restore`.
A line that still holds in versions either names a file, which only the commands that look into what they add can give a new path, or rests on a withdrawn page. An edit reads that page by `Edit::get` or `Edit::set`, which both record it.
