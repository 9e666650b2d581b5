# Crafted folders made commands spin, and a crafted version made one abort

**H9. Fixed.** `put --into` and `diff` never ended on manifests that a publisher had crafted, and `bring-back` aborted on a crafted version.

| how it showed, and why | fix | test |
|---|---|---|
| An edit took 2.6 GB in 35 s, and ignored SIGTERM. Readers accept a page that is 32 bytes fuller than an edit packs one. An entry of that size fitted no page, so the edit made empty ones for ever. | It fails, and names the entry, which `rm` can remove. | `edit_spins_on_oversized_entry` |
| `diff` of two versions of ten chunks each took 1 GiB in 7 s. They stood for 700,000 million files, and it collected the differences without a limit. | It gives up at `--max-files`. Pages count too, as two vast trees can differ in those alone, and long paths count several times. | `diff_never_ends` |
| `bring-back` panicked on a chunk that read as version 0. | `Reader::version` refuses it as malformed. | `bring_back_aborts` |

The summary that each change prints is made by the same comparison. It gives up at two million, and `--yes` then goes on without it.

**Cost.** A `diff` of over 250,000 differences needs `--max-files`, and a change with over two million needs `--yes`.

## The attack

The scripts for `diff` and `bring-back` pass. The one for the edit can no longer plant its entry, as `cp` now refuses it. Its test has the same entry of 1,023 addresses in the same page, and also tries both sides of it, so it is as strict.

## Every other walk

All walks of manifests and versions in the client, the gateway and the commands were then read. Four remembered only the last 400,000 manifests, and 5,000 chunks can describe the same pages in more ways than that. They now
have the budget of a takedown's walk, which forgets nothing and bounds repeats, failures and what waits to be opened. Their depth takes no stack, and is bounded by the last.

| walk | what was wrong | now | test |
|---|---|---|---|
| The search for a link's chunks, as for a new line of the deny list | It went on and on, and the gateway served only its collection meanwhile. | the budget | `pages_that_are_described_in_ever_new_ways_end_the_search_for_chunks` |
| `cp` and `restore` | no bound | the budget | `pages_that_are_described_in_ever_new_ways_end_a_copy` |
| The gateway's reading of the collection's folders | no bound | the budget, and a warning | `pages_that_are_described_in_ever_new_ways_end_the_visit_of_folders` |
| `audit LINK` | `--max-files` does not bound a file. One of 50 chunks had the network searched for 50,000 manifests. | the budget, with one more missing manifest for each item, and 16 million chunks | `an_inventory_ends_if_a_file_names_a_great_many_chunks_that_do_not_exist` |
| An edit | It listed all pages of a folder, also those that are only claimed. | a million pages | `an_edit_ends_if_an_index_names_a_great_many_pages` |
| Going back to a version, as `bring-back` does | It followed records whatever their numbers were. | each must be the one that is pointed to, so 64 reads at most | `a_version_that_points_to_another_than_its_number_says_is_refused` |

Without the fixes, the second and third tests' walks did end, after under a million reads. So those two show the bound, and not a hang.

The rest had bounds. `get` has `--max-files`, the disk's size and 128 levels. A listing or a lookup stays in one folder, whose pages all differ and lie at most 24 deep, and it holds only the pages on its way. A name's history
is as long as its certified number. `get -o -`, a download and `audit --sha256` read as many bytes as the link states, in bounded memory, however few chunks those are made of.

**Cost.** Those walks take up to 60 bytes for each manifest, where they took 16 MiB in all. `audit` refuses a link of over 16 million chunks: audit its parts.

A second reader went through these walks, and ran no new case. All that waits is counted off again when it is opened, so no honest walk spends that budget by its length. Nothing was found.
