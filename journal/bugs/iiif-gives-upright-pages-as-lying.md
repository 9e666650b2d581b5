# A manifest gave upright pages as lying

Found by an independent test that tried cases from other products' bug reports, at 71c9db53.

**How it showed.** A PNG, a JPEG and an SVG were wider than high.

**Cause.** Exif data was sought only in a JPEG's first 16 KiB, and an SVG's size only in pixels.

**Fix.** The segments of a JPEG or PNG are followed to its Exif data, and all absolute units are read.

**Test.** `a_manifest_has_every_sound_image_as_it_is_shown_and_names_the_others`.
