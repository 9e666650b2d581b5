# A complete search missed words at four kinds of break

**Fixed.** Found by an independent test of the clients. 0.4.0 has them too. A text has two readings, and each fix puts the missing word into one.

| missed | cause | fix |
|---|---|---|
| the parts of a word that ALTO breaks over two lines or pages | Both readings had only the whole. | One has the parts. |
| a word beside a raised digit | The digit counted as a letter. | It ends the word in one reading. |
| two of TEI's utterances with no space between | `u` was taken for HTML's underlining. | It is read both ways, but not in HTML: a test of the fix found words that that lost. |
| a word broken after a decomposed accent | The accent was no letter. | It counts as one there. |

**Test.** `a_word_is_found_beside_any_break`. **Cost.** More files have two readings, and so a larger index.
