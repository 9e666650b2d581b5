# A second `rescue` put old files over corrected ones

**Fixed.** Found by an independent test of rescues and upgrades. Disks were rescued one at a time into one output, the older last. The corrected scan was overwritten, a removed file returned, and the command exited with 0.

**Cause.** The output recorded nothing. Each run guessed from the names on disk what an earlier one had written, and moved or overwrote files on that guess.

**Fix.** Each folder at the output's top holds parts of one link, and a log in `.sectionstore-rescue` says which. The guessing is deleted.

- An earlier version never replaces a later one: that name is left out, and the run fails. So it does for a folder that is in no log, and matches no version.
- For another version, the old folder is renamed to `NAME~LINK~COUNT`. That name needs no log, so a kill between the renaming and the log loses nothing. A file moves from there only to a place whose link it hashes to. What has no place stays, and is named.
- Before writing, a run searches all that earlier ones wrote for withdrawn files. One that it could not write again stays, as before, but is now named, and fails the run.
- The output also keeps what the journals knew. Otherwise an old disk that came last would write a withdrawn file again.

| option | why not |
|---|---|
| Refuse every second run | More folders must fill the gaps. |
| Delete the old folder, and write anew | It may hold last copies. |
| Keep it whole beside the new one | An archive does not fit its disk twice. |
| No log: compare the disk with the history | An old disk's history does not have the later version. |

**Test.** `no_order_of_runs_and_disks_loses_a_file_mixes_versions_or_hides_a_withdrawn_one`. It plays 40 random histories, each with six runs from disks that are old and lack chunks. Also `a_second_run_takes_back_what_the_first_should_not_have_written`.

**Cost.** A collection that 0.4.0 has mixed must be rescued into a new output. A second run looks at each file once more, and hashes a file that it moves twice. A killed run's half files are begun anew.
