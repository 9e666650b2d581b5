# Odd images have wrong canvases, and a late accent a wrong label

**Two cases of four are fixed.** An independent test of the gateway found them. 0.4.0 has all four.

| how it shows | cause | state |
|---|---|---|
| An upright JPEG's canvas lies on its side. | Only the first KiB of its Exif data was read. | Fixed: the offset of the fields is followed. |
| A BMP with a 12-byte header has a vast canvas. | The library reads two short numbers as one. | Fixed: that header is read here. |
| A JPEG with fill bytes before a marker has no canvas. The manifest names it. | The library takes them for a marker. | Open, and no fix has been tried. |
| A Windows-1252 text whose first accent comes after 32 KiB is labelled UTF-8. Its bytes are right. | The header goes out before the rest is read. | Open, and no fix has been tried. Without a label, UTF-8 texts would be misread instead. |

**Tests.** `so_it_has_with_late_exif_fields_and_with_the_oldest_bmp_header`. Expected to fail: `a_jpeg_with_fill_bytes_has_a_canvas`, `a_text_whose_first_accent_comes_late_is_not_labelled_with_a_wrong_encoding`.

**Cost.** One more block is read for such a JPEG.
