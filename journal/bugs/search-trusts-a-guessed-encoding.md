# A complete search missed words in a wrongly guessed encoding

**Fixed.** It was a stated limit of 0.4.0, which an independent reading of the promises found to break one.

**How it showed.** A text from DOS has `Müller`. A search for that found nothing, and said `complete: true`.

**Cause.** A guess counted as a reading.

**Fix.** The index keeps such a text's words that have bytes beyond ASCII, with those bytes left open. A search that misses the text is incomplete if each of its words is in the text or fits one of those.
We first made every search incomplete that missed such a text. One spreadsheet from Windows then put nearly all searches in doubt.

**Test.** `a_search_that_misses_a_text_in_a_guessed_encoding_is_not_complete`.

**Cost.** A search reads up to 1,000 such texts, or 16 MiB, and is incomplete if its folder has more. It also is if the guess was right, and a word merely fits.
