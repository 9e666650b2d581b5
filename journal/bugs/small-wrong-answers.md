# A resumed download was half of each version, and five smaller wrong answers

**W14. Fixed.** The gateway ignored `If-Match` and missed three more rules of HTTP, a file named `-` broke the list of checksums, and a fresh ticket could name dead nodes.

| how it showed, and why | fix | test |
|---|---|---|
| A download of `/c/NAME/path` that was resumed with `If-Match` got the rest of a later version. The header was never read. | 412, unless a strong tag or `*` matches. | `if_match_ignored` |
| An HTTP/1.0 upload without a length got 201 and the empty file's link, as the server takes it to have no body. | 411. | `an_upload_in_http_1_0_needs_a_length` |
| `HEAD` honoured `Range`, which is only for `GET`. | It is ignored. | `a_head_ignores_its_range` |
| The last bytes of an empty file gave 416. | 200 with the whole file. | `ranges_are_clamped_ignored_or_refused` |
| `sha256sum -c` took a file named `-` in the list of `audit --sha256` for its standard input. | It is listed as `./-`, in the report too. | `the_checksums_of_a_folder_with_a_file_named_as_standard_input_can_be_checked` |
| `status --fresh-ticket` named members of the map without asking them, and a section without a quorum keeps its dead. | It calls 32, and names eight of those that answer. | `a_fresh_ticket_names_only_nodes_that_answer` |

**Cost.** `--fresh-ticket` takes five seconds longer if one of those is silent. No format has changed.

## The attack

The reviewer's script for `If-Match` passes. The other five were only read, and nothing was found.
