# A stranger follows the volunteers' guide

Someone who had not seen the code joined a network with only the program, an invite and [the guide](../docs/volunteers.md), and made the slips that people make.
A volunteer who made none got through, but an invite broken into lines by e-mail could not be pasted at all, and on Windows a node that had left could come back.
So the questions now find the invite in whatever is pasted and refuse answers that are surely slips, and the guide starts with a part that needs no commands.

## The trial

Seven nodes and a relay ran on loopback, set up by [the staff's guide](../docs/staff.md). On Linux the volunteer was a user without rights and with an empty home, at a terminal
and in Chromium. The Windows release file ran under Wine. They joined, changed limits, paused, restarted, installed, deleted files, left and uninstalled.

It was not all that was asked for. The stranger was a programmer playing a part. The Linux program was a debug build, as the release file was still being made.
A short second pass with that file, from before the fixes, joined and left, and tripped over the invite, the sizes and the log likewise. No systemd ran,
so on Linux `node install` was seen only to fail and fall back to the window.

## What tripped them, worst first

| what happened | now |
|---|---|
| Under Wine, `node leave` said "the node stopped before it had left", though it had. Its last `status.json` could not replace the one that `node leave` was reading. That file is all that keeps the service from joining again, and the next start did join without asking. | The write is tried again for a second. `the_last_status_is_written_though_its_file_is_in_use_at_first` |
| An invite of 817 characters, broken into 11 lines, got 11 errors. One with a full stop after it was "mistyped", and the whole command from the staff's guide "no invite". | It is found amid other text and over several lines, also in a saved e-mail. Its checksum says where it ends. |
| `node capacity 200` set 200 bytes, so the node would give all its chunks away. `node limit upload-limit 10` set 10 bytes a second. | A bare number under 100,000 is refused. Larger ones come from scripts, and are still bytes. |
| "yes", and the secret invite, were taken for the folder's name. A folder that could not be made was found out only after the last question. 9 TB were taken on a disk with 33 GB free. | Each is asked for again. |
| "Unlimited" was refused. The advice after any bad size was "as in 5MB", which is refused too. | Each limit has an example that works. |
| In the window, the page's address was lost among lines of hashes, and "a stable contact gives no answer" looked like a failure. | That window shows only warnings. |
| The page said that a node which has left joins again unless it is uninstalled. That is false, and it did not say how. The guide had leaving only as a command. | Both say: start the program once more. |
| After "Pause" the page said "All is well", and after "Resume" it said "paused", each for three seconds. | "Pausing…" and "Resuming…". |
| The guide's `node status --dir node` told someone who had joined by the questions to start a node with an invite. | It says to leave out `--dir`. |
| The second start began with "Run it in the background?", with no word of what "it" was. | It first says that the node is not running. |
| The guide in the release file lacked its picture, and Windows 10 cannot open `.md`. It used "steward", "chunk" and "elder" unexplained, and had two names for the file of settings. | Mended. |

`the_questions_withstand_the_slips_that_people_make` repeats the slips. A new Windows file, under Wine, then took an invite of 11 lines, ran as a service, left, and was
uninstalled by one more start. That was one run, and the clash over `status.json` depends on timing, so the unit test is the evidence for that fix: it fails without it.

## Left as it is

- Someone who has joined with an invite that is in use must delete the folder to give another. The guide says so.
- `sectionstore pause` and `sectionstore status`, without `node`, get errors that do not point to `node`.
- With `journal.redb` deleted under a running node, the log says that the folder "is gone". The next start now names the cause.
- With `chunks/` deleted, the page still said "All is well" four seconds later. The handling of disk faults was being written at the time, and was not part of the trial.
- The `.exe` needs `bcryptprimitives.dll`, which Windows 10 has and Wine 8 lacks. Without it, Wine ends the program with no message of ours.
