# Search misread vowels, XML's names, and a DTD's entities

**Fixed.** An independent test of search found them. 0.4.0 has all three.

| how it showed | cause | fix |
|---|---|---|
| `राम` found `रोम`, and likewise in Bengali, Tamil and Thai. | Every combining mark was dropped as an accent. | Marks that Unicode counts as letters stay, in the scripts from India to Cambodia. |
| `<Имя>` was a hit, and its end tag ended no word, so complete searches missed words. | HTML's tokenizer opens a tag only at an ASCII letter. | In XML, outside CDATA, such a name first gets a namespace. |
| A complete search missed `Wil&slong;on`, whose entity is in a DTD file. | Only a file with `<!ENTITY` was doubted. | So is XML with a `<!DOCTYPE`, if an entity in it stays undecoded. |

**Tests.** `the_vowels_of_indian_scripts_and_thai_are_no_accents`, `an_xml_element_is_markup_whatever_letter_its_name_begins_with`, `a_text_that_cannot_be_read_whole_makes_searches_of_its_folder_incomplete`.

**Cost.** Indexes are made anew. Spellings that differ in a vowel or a nasal sign no longer find each other, and such names sort by their vowels too. A virama and Thai's tone marks still count as accents.
A folder with such an entity never has a complete search.

A test of this fix found that `&amp;amp;`, or `&nbsp;` in CDATA, then kept searches incomplete for good. Only an entity that the tokenizer does not know now counts (`twice.xml` in `a_text_that_cannot_be_read_whole…`).
It also found that `&copyright;` escaped the doubt, as the tokenizer decodes `&copy`, and that a stray `<б` hid the words after it. The source's names are now judged, and such a tag needs its `>` (`copy.xml` and `d.xml` in those tests).
