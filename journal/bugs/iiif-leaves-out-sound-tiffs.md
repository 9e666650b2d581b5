# A manifest silently lacked sound TIFFs

Found by an independent test of the gateway, at 71c9db53.

**How it showed.** It had 28 canvases for 32 files.

**Cause.** The library for types rejects BigTIFF and some first pixels. That for sizes took a short read at a block's end for damage.

**Fix.** [One rule gives the type](texts-served-as-pdf-or-image.md). Reads go on into the next block. A manifest's `summary` names the images whose sizes cannot be read.

**Test.** `a_manifest_has_every_sound_image_as_it_is_shown_and_names_the_others`.
