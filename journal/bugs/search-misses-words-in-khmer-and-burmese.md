# A complete search missed words in Khmer and Burmese

Found by an independent test that tried cases from other products' bug reports, at 71c9db53.

**How it showed.** A word within a sentence was not found.

**Cause.** The list of scripts without spaces lacked them.

**Fix.** It has those, the Tai scripts, Balinese, Javanese and Yi. Other forms of a letter, such as half-width kana, count as that letter.

**Test.** `a_word_is_found_in_scripts_without_spaces_and_in_other_forms_of_its_letters`.
