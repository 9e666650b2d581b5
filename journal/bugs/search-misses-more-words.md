# A complete search misses more words

**Fixed.** Independent tests of the gateway and of the fixes found these. 0.4.0 has all but the last.

| what was missed | cause | fix |
|---|---|---|
| Escaped letters in JSON, after half a surrogate pair or a stray quote | Decoding stopped at the first bad string. | All between two quotes is decoded by itself. |
| `Smith<font>1</font>`, `<b>Berg</b><i>Quay</i>` | Those elements ended a word in neither reading. | Before a number or a capital, they end one in the shown reading. |
| Words that Microsoft Word has cut into runs | An unknown element ends a word in both readings. | Word's elements count as `span`, except its breaks. |
| Words with a zero-width joiner or non-joiner | It ended the word. | The joined reading leaves it out. |
| A word of the folder's own path, in an earlier version | That folder's own index has paths from the folder on. | Phrases that the folder's path has count as met. |
| `<u>M</u>üller<sup>a</sup>` in XHTML | Our fix for TEI's `u` asked only for the file's type. | The root element counts too. |

**Tests.** `a_word_is_found_after_odd_strings_and_beside_or_across_inline_elements`, `a_word_is_found_beside_any_break`, `a_folders_name_counts_among_its_files_words_also_once_a_later_version_has_changed_it`.

**Cost.** A snippet shows `H<sub>2</sub>O` as "H 2O", and more texts are indexed in both readings.

**What stays.** `<b>berg</b><i>quay</i>` is one word. There are only two readings, so "list MS2042" is now missed in `<a>box</a><a>list</a> MS<b>2042</b>`, which needs a part of each. In an earlier version, a quoted phrase that runs from the folder's own name into a file's path is missed.
