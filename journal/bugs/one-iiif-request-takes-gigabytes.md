# One request for a manifest took 1,200 MiB

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It had an `X-Forwarded-Prefix` of 8,000 letters.

**Cause.** A file was charged 4 KiB however long its six URLs were, and all canvases were held as JSON values.

**Fix.** `Host` and `X-Forwarded-Prefix` can have 260 bytes. A file is charged by its URL, and each canvas becomes text at once.

**Test.** `a_manifest_has_every_sound_image_as_it_is_shown_and_names_the_others`.
