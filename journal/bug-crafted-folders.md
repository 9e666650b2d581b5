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
