"""Kinds of TIFF, JPEG 2000 and PDF. Each gets a picture of its own colour and shape, or `prepare` names it."""

import csv
import random
import struct
import subprocess
from collections.abc import Sequence
from pathlib import Path

Tags = dict[int, list[int] | bytes]
COUNT = 64 * 96
GREY, BROWN, UPRIGHT = [100, 100, 100], [110, 80, 50], 1.5


def run(*command: object) -> str:
    return subprocess.run([str(it) for it in command], check=True, capture_output=True, text=True).stdout


def tiff(*pages: tuple[bytes, Tags]) -> bytes:
    """Each page is its samples, and its tags beside those of 8-bit grey of 64 by 96."""
    out, link = bytearray(b"II*\0\0\0\0\0"), 4
    for samples, more in pages:
        tags: Tags = {256: [64], 257: [96], 258: [8], 259: [1], 262: [1], 277: [1], **more}
        tags |= {273: [len(out)], 278: tags[257], 279: [len(samples)]}
        out += samples
        entries = b""
        for tag, values in sorted(tags.items()):
            kind = 7 if isinstance(values, bytes) else 5 if tag in (282, 283) else 4 if tag in (273, 279) else 3
            body = struct.pack(f"<{len(values)}{'HIIIB'[kind - 3]}", *values)
            if len(body) > 4:
                place = len(out)
                out += body
                body = struct.pack("<I", place)
            entries += struct.pack("<HHI", tag, kind, 1 if kind == 5 else len(values)) + body.ljust(4, b"\0")
        out[link : link + 4] = struct.pack("<I", len(out))
        out += struct.pack("<H", len(tags)) + entries + bytes(4)
        link = len(out) - 4
    return bytes(out)


def convert(picture: bytes, name: str) -> bytes:
    Path("source.tif").write_bytes(picture)
    run("vips", "copy", "source.tif", name)
    return Path(name.split("[")[0]).read_bytes()


def wide_profile() -> bytes:
    """ProPhoto's primaries, with a gamma of 1.8."""

    def xyz(*values: float) -> bytes:
        return b"XYZ " + bytes(4) + struct.pack(">3i", *(round(65536 * it) for it in values))

    tags = {b"wtpt": xyz(0.9642, 1, 0.8249), b"rXYZ": xyz(0.7977, 0.2880, 0), b"gXYZ": xyz(0.1352, 0.7119, 0)}
    tags[b"bXYZ"] = xyz(0.0313, 0.0001, 0.8249)
    tags |= dict.fromkeys([b"rTRC", b"gTRC", b"bTRC"], b"curv" + bytes(4) + struct.pack(">IH2x", 1, 461))
    table, body, start = struct.pack(">I", len(tags)), b"", 132 + 12 * len(tags)
    for name, data in tags.items():
        table, body = (table + name + struct.pack(">II", start + len(body), len(data)), body + data)
    head = struct.pack(">I4xI", start + len(body), 0x02100000) + b"scnrRGB XYZ " + bytes(12) + b"acsp" + bytes(28)
    return (head + tags[b"wtpt"][8:]).ljust(128, b"\0") + table + body


def with_profile(jp2: bytes) -> bytes:
    at, head = jp2.index(b"colr") - 4, jp2.index(b"jp2h") - 4
    (old,), (whole,) = (struct.unpack_from(">I", jp2, at), struct.unpack_from(">I", jp2, head))
    box = struct.pack(">I", 11 + len(wide_profile())) + b"colr\2\0\0" + wide_profile()
    return jp2[:head] + struct.pack(">I", whole - old + len(box)) + jp2[head + 4 : at] + box + jp2[at + old :]


def pdf(boxes: bytes, content: bytes, image: bytes = b"") -> bytes:
    def stream(head: bytes, body: bytes) -> bytes:
        return b"<<%s/Length %d>>stream\n%s\nendstream" % (head, len(body), body)

    uses = b"/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Helvetica>>>>/XObject<</I 5 0 R>>>>"
    picture = b"/Subtype/Image/Width 64/Height 96/ColorSpace/DeviceGray/BitsPerComponent 8/Filter/DCTDecode"
    objects = [b"<</Type/Catalog/Pages 2 0 R>>", b"<</Type/Pages/Count 1/Kids[3 0 R]>>"]
    objects += [b"<</Type/Page/Parent 2 0 R/Contents 4 0 R%s%s>>" % (boxes, uses), stream(b"", content)]
    file, table = b"%PDF-1.5\n", b"xref\n0 6\n0000000000 65535 f \n"
    for number, it in enumerate([*objects, stream(picture, image)], 1):
        table += b"%010d 00000 n \n" % len(file)
        file += b"%d 0 obj\n%s\nendobj\n" % (number, it)
    return file + table + b"trailer<</Size 6/Root 1 0 R>>\nstartxref\n%d\n%%%%EOF\n" % len(file)


def prepare(name: str, files: dict[str, bytes]) -> tuple[subprocess.CompletedProcess[str], list[dict[str, str]]]:
    Path(name).mkdir()
    for file, body in files.items():
        Path(name, file).write_bytes(body)
    done = subprocess.run(["sectionstore", "prepare", name], check=False, capture_output=True, text=True)
    return done, list(csv.DictReader(Path(name, "sheets.csv").read_text("utf-8-sig").splitlines()))


def look(path: Path) -> tuple[list[float], float]:
    width, height = (int(run("vipsheader", "-f", it, path)) for it in ("width", "height"))
    colour = [float(it) for it in run("vips", "getpoint", path, width // 2, height // 2).split()]
    return (colour * 3)[:3], height / width


random.seed(1)
RGB: Tags = {258: [8] * 3, 262: [2], 277: [3]}
grey, brown = bytes([100]) * COUNT, bytes(BROWN) * COUNT
Path("wide.tif").write_bytes(tiff((brown, RGB | {34675: wide_profile()})))
run("vips", "icc_transform", "wide.tif", "narrow.png", "srgb", "--embedded")
WIDE = look(Path("narrow.png"))[0]
jpeg, whole = convert(tiff((grey, {})), "a.jpg"), b"/MediaBox[0 0 64 96]"
fax: Tags = {257: [48], 282: [200, 1], 283: [100, 1]}
around = b"".join(b"1 0 0 1 %d %d Tm(Secret)Tj " % it for it in [(60, 180), (140, 180), (105, 235), (105, 115)])
opening = b"0.392 g 0 0 200 250 re f BT 3 Tr/F 6 Tf %s 1 0 0 1 97 180 Tm(Accounts)Tj ET" % around
cropped = b"/MediaBox[10 10 200 250]/CropBox[90 130 138 202]"
sound: dict[str, tuple[bytes, list[Sequence[float]], float]] = {
    "selection.tif": (tiff((bytes([*BROWN, 0]) * COUNT, RGB | {258: [8] * 4, 277: [4], 338: [0]})), [BROWN], UPRIGHT),
    "infrared.tif": (tiff((bytes([100, 0]) * COUNT, {258: [8] * 2, 277: [2], 338: [0]})), [GREY], UPRIGHT),
    "fax.tif": (tiff((grey[: COUNT // 2], fax)), [GREY], UPRIGHT),
    "turned fax.tif": (tiff((grey[: COUNT // 2], fax | {274: [6]})), [GREY], 1 / UPRIGHT),
    "odd tags.tif": (tiff((grey, {315: [1, 2], 50000: [1], 282: [0, 0], 283: [300, 1]})), [GREY], UPRIGHT),
    "wrong profile.tif": (tiff((grey, {34675: wide_profile()})), [GREY], UPRIGHT),
    "one profile.tif": (tiff((brown, RGB | {34675: wide_profile()}), (brown, RGB)), [WIDE, BROWN], UPRIGHT),
    "profile.jp2": (with_profile(convert(tiff((brown, RGB)), "a.jp2[lossless,subsample-mode=off]")), [WIDE], UPRIGHT),
    "scan.pdf": (pdf(whole, b"64 0 0 96 0 0 cm/I Do", jpeg), [GREY], UPRIGHT),
    "cropped.pdf": (pdf(cropped, opening), [GREY], UPRIGHT),
    "left.pdf": (pdf(cropped + b"/Rotate 270", opening), [GREY], 1 / UPRIGHT),
    "right.pdf": (pdf(cropped + b"/Rotate 90", opening), [GREY], 1 / UPRIGHT),
    "upside down.pdf": (pdf(cropped + b"/Rotate 180", opening), [GREY], UPRIGHT),
}
for number, (file, (body, colours, shape)) in enumerate(sound.items()):
    done, rows = prepare(f"sound{number}", {file: body})
    assert done.returncode == 0, done.stderr
    for row, right in zip(rows, colours, strict=True):
        for form in ("image", "thumbnail"):
            seen, ratio = look(Path(f"sound{number}", row[form]))
            is_true = all(abs(a - b) < 6 for a, b in zip(seen, right, strict=True))
            assert is_true and abs(ratio - shape) < 0.03, (file, form, seen, right, ratio)
    if b"CropBox" in body:
        assert Path(f"sound{number}", rows[0]["text"]).read_text().split() == ["Accounts"], file

specks = bytes(0 if random.random() < 0.1 else 255 for _ in range(COUNT))
coded = convert(tiff((specks, {})), "g4.tif[compression=ccittfax4,bitdepth=1]")
named = {
    "float.tif": tiff((struct.pack("<f", 0.4) * COUNT, {258: [32], 339: [3]})),
    "long.tif": tiff((grey * 4, {258: [32]})),
    "signed.tif": tiff((grey * 2, {258: [16], 339: [2]})),
    "twelve.tif": tiff((struct.pack("<H", 1600) * COUNT, {258: [16], 281: [4095]})),
    "ycbcr.tif": tiff((bytes([100, 128, 128]) * COUNT, RGB | {262: [6], 530: [1, 1]})),
    "zeroed.tif": coded[:200] + bytes(200) + coded[400:],
    "zeroed.pdf": pdf(whole, b"64 0 0 96 0 0 cm/I Do", bytes(len(jpeg))),
}
for number, (file, body) in enumerate(named.items()):
    done, rows = prepare(f"named{number}", {file: body})
    assert done.returncode == 1 and file in done.stderr and not rows[0]["image"], (file, done.stderr)

words = ["Taufbücher", "Begräbnisse"]
done, rows = prepare("texts", {"a.tif": tiff((grey, {}), (grey, {})), "a.txt": "\f".join(words).encode("utf-16")})
assert [Path("texts", it["text"]).read_text() for it in rows] == words
