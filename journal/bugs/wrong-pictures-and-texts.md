# Pictures and transcripts differed from their sources

Fixed, but for damage that no tool notices, and words under a PDF's black box.

**Found by** independent tests with the guides and with other people's files, at 0da80a8d.

**How it showed.** A damaged PDF or fax gave a blank page. A saved selection turned a page white, a fax was squashed, a JPEG 2000 lost its profile, and a grey scan with an RGB profile was refused. A cropped page had the facing page's words. UTF-16 was garbled. ALTO's rejected guesses were shown, and PAGE's reading order ignored.

**Cause.** Only the tools' exit codes counted, and few of a TIFF's tags were read.

**Fix.** Complaints about pixels fail the file. Channels, resolutions and profiles are read for each page, and samples that libvips shows wrongly are refused. Each call has a limit. Old transcripts are made again.

**Cost.** One more call of `pdfinfo` for each page of a PDF. Old pictures stay until they are deleted, as making all again would take a large archive days.

**Tests.** `pictures_and_texts_agree_with_their_sources_or_those_are_named`, `a_transcript_has_the_chosen_words_in_their_reading_order`, `a_program_that_does_not_end_is_ended`. JPEG 2000 of under eight bits and pyramids without marks have no test.
