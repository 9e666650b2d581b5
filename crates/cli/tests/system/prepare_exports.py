"""Builds the shapes of real exports from made-up data, prepares them, and checks each sheet's files by their content.

Sheet n is a plain grey of 40 n, and its text has `word` and n. The argument is the export to try.
"""

import csv
import subprocess
import sys
from pathlib import Path

METS = 'xmlns="http://www.loc.gov/METS/" xmlns:xlink="http://www.w3.org/1999/xlink" xmlns:mods="http://www.loc.gov/mods/v3"'
SHEETS = [1, 2, 3]


def run(*words: object) -> str:
    return subprocess.run([str(it) for it in words], check=True, stdout=subprocess.PIPE, text=True).stdout


def write(path: str, text: str) -> None:
    Path(path).parent.mkdir(parents=True, exist_ok=True)
    Path(path).write_text(text)


def scan(path: str, n: int, width: int = 400) -> None:
    write("grey.svg", f"<svg xmlns='http://www.w3.org/2000/svg' width='{width}' height='{width}'>"
          f"<rect width='100%' height='100%' fill='rgb({40 * n},{40 * n},{40 * n})'/></svg>")
    write(path, "")
    run("vips", "flatten", "grey.svg", path)


def pdf(path: str, sheets: list[int]) -> None:
    kids = " ".join(f"{3 + 2 * at} 0 R" for at in range(len(sheets)))
    objects = ["<</Type/Catalog/Pages 2 0 R>>", f"<</Type/Pages/Kids[{kids}]/Count {len(sheets)}>>"]
    for n in sheets:
        page = f"{40 * n / 255:.4f} g 0 0 400 400 re f BT /F 9 Tf 9 9 Td (word{n}) Tj ET"
        objects.append(f"<</Type/Page/Parent 2 0 R/MediaBox[0 0 400 400]/Contents {len(objects) + 2} 0 R"
                       "/Resources<</Font<</F<</Type/Font/Subtype/Type1/BaseFont/Times-Roman>>>>>>>>")
        objects.append(f"<</Length {len(page)}>>\nstream\n{page}\nendstream")
    body, index = "%PDF-1.4\n", ""
    for number, text in enumerate(objects, 1):
        index += f"{len(body):010} 00000 n \n"
        body += f"{number} 0 obj\n{text}\nendobj\n"
    size = len(objects) + 1
    write(path, f"{body}xref\n0 {size}\n0000000000 65535 f \n{index}trailer\n<</Size {size}/Root 1 0 R>>\nstartxref\n{len(body)}\n%%EOF\n")


def alto(path: str, n: int) -> None:
    write(path, '<?xml version="1.0"?><alto xmlns="http://www.loc.gov/standards/alto/ns-v2#"><Layout><Page><PrintSpace>'
          f'<TextBlock><TextLine><String CONTENT="word{n}"/></TextLine></TextBlock></PrintSpace></Page></Layout></alto>')


def file(name: str, href: str, more: str = "") -> str:
    return f'<file ID="{name}" {more}><FLocat LOCTYPE="URL" xlink:href="{href}"/></file>'


def section(name: str, mods: str) -> str:
    return f'<dmdSec ID="{name}"><mdWrap MDTYPE="MODS"><xmlData><mods:mods>{mods}</mods:mods></xmlData></mdWrap></dmdSec>'


def check(volume: str, sheets: list[tuple[str, int]], about: str | None) -> None:
    """Each row has the label, and all its forms are those of the sheet. No file that was there has changed."""
    before = {it: it.read_bytes() for it in Path("export").rglob("*") if it.is_file()}
    run("sectionstore", "prepare", "export")
    assert all(it.read_bytes() == content for it, content in before.items())
    folder = Path("export", volume)
    rows = list(csv.DictReader((folder / "sheets.csv").read_text("utf-8-sig").splitlines()))
    assert [it["label"] for it in rows] == [it[0] for it in sheets], rows
    for row, (_, n) in zip(rows, sheets, strict=True):
        assert row["image"].endswith((".jpg", ".png")) and f"word{n}" in (folder / row["text"]).read_text(), row
        for path in [row["image"], row["thumbnail"]] + [it for it in row.values() if it.endswith((".tif", ".jp2", ".jpg"))]:
            assert abs(float(run("vips", "avg", folder / path)) - 40 * n) < 3, (row, path)
        assert int(run("vipsheader", "-f", "width", folder / row["image"])) >= 400, row
        assert int(run("vipsheader", "-f", "width", folder / row["thumbnail"])) <= 320, row
    named = {folder / it for row in rows for it in row.values()}
    assert all(it in named for it in folder.rglob("*") if it.suffix in (".tif", ".jp2", ".jpg", ".hocr")), rows
    assert ((folder / "About.txt").read_text() if (folder / "About.txt").exists() else None) == about
    assert "0 files made, 0 removed" in run("sectionstore", "prepare", "export")


def goobi() -> None:
    for n in SHEETS:
        scan(f"export/12/images/master_PR001_media/{n:08}.tif", n)
        scan(f"export/12/images/PR001_media/{n:08}.jpg", n)
        alto(f"export/12/ocr/PR001_alto/{n:08}.xml", n)
        write(f"export/12/ocr/PR001_txt/{n:08}.txt", f"word{n}")
    fields = [("TitleDocMain", "Taufbuch für Eastwick"), ("PublicationYear", "1881")]
    goobi = "".join(f'<goobi:metadata name="{name}">{value}</goobi:metadata>' for name, value in fields)
    files = "".join(file(f"FILE_{n}", f"file:///opt/digiverso/goobi/metadata/12/images/PR001_media/{n:08}.tif") for n in SHEETS)
    pages = [(1, "uncounted", 1), (3, "1v", 2), (2, "1r", 3)]
    divs = "".join(f'<div TYPE="page" ORDER="{at}" ORDERLABEL="{label}"><fptr FILEID="FILE_{n}"/></div>' for at, label, n in pages)
    write("export/12/meta.xml", f'<mets {METS} xmlns:goobi="http://meta.goobi.org/v1.5.1/">'
          + section("DMDLOG_0", f"<mods:extension><goobi:goobi>{goobi}</goobi:goobi></mods:extension>")
          + f'<fileSec><fileGrp USE="LOCAL">{files}</fileGrp></fileSec>'
          '<structMap TYPE="LOGICAL"><div DMDID="DMDLOG_0" TYPE="Monograph"/></structMap>'
          f'<structMap TYPE="PHYSICAL"><div TYPE="BoundBook">{divs}</div></structMap></mets>')
    check("12", [("1", 1), ("1r", 3), ("1v", 2)], "Title: Taufbuch für Eastwick\nDate: 1881\n")


def dfg() -> None:
    uses = {"DEFAULT": 400, "MAX": 600, "THUMBS": 100, "FULLTEXT": 0}
    groups = f'<fileGrp USE="DOWNLOAD">{file("ALL", "https://archive.example/all.pdf")}</fileGrp>'
    for use, width in uses.items():
        paths = [f"{use}/FILE_{n:04}_{use}.{'jpg' if width else 'xml'}" for n in SHEETS]
        for n, path in enumerate(paths, 1):
            scan(f"export/{path}", n, width) if width else alto(f"export/{path}", n)
        groups += f'<fileGrp USE="{use}">' + "".join(file(f"{use}{n}", f"https://archive.example/v/7/{it}") for n, it in enumerate(paths, 1)) + "</fileGrp>"
    pdf("export/all.pdf", SHEETS)
    divs = "".join(f'<div TYPE="page" ORDER="{n}" ORDERLABEL="[{n}]">' + "".join(f'<fptr FILEID="{use}{n}"/>' for use in uses) + "</div>" for n in SHEETS)
    write("export/mets.xml", f"<mets {METS}>" + section("CHAPTER", "<mods:titleInfo><mods:title>Preface</mods:title></mods:titleInfo>")
          + section("BOOK", '<mods:relatedItem type="series"><mods:titleInfo><mods:title>Registers</mods:title></mods:titleInfo></mods:relatedItem>'
                    "<mods:titleInfo><mods:nonSort>The</mods:nonSort><mods:title>burials</mods:title></mods:titleInfo><mods:originInfo>"
                    '<mods:dateIssued point="start">1813</mods:dateIssued><mods:dateIssued point="end">1850</mods:dateIssued></mods:originInfo>'
                    '<mods:accessCondition type="use and reproduction" xlink:href="https://archive.example/free">Free</mods:accessCondition>')
          + f'<fileSec>{groups}</fileSec><structMap TYPE="LOGICAL"><div DMDID="BOOK"><div DMDID="CHAPTER"/></div></structMap>'
          f'<structMap TYPE="PHYSICAL"><div TYPE="physSequence"><fptr FILEID="ALL"/>{divs}</div></structMap></mets>')
    check("", [(f"[{n}]", n) for n in SHEETS], "Title: The burials\nDate: 1813 to 1850\nRights: https://archive.example/free\n")
    assert "[1],DEFAULT/FILE_0001_DEFAULT.jpg,THUMBS/" in Path("export/sheets.csv").read_text()


def transkribus() -> None:
    names, home = ["cover b", "IMG 9", "IMG 10"], "export/135216/Letters"
    for n, name in enumerate(names, 1):
        scan(f"{home}/{name}.jpg", n)
        alto(f"{home}/alto/{name}.xml", n)
        write(f"{home}/page/{name}.xml", f"<PcGts><Page><TextRegion><TextLine><TextEquiv><Unicode>word{n}</Unicode></TextEquiv></TextLine></TextRegion></Page></PcGts>")
    forms = {"IMG": "{}.jpg", "PAGEXML": "page/{}.xml", "ALTO": "alto/Get?id=OG{}"}
    groups = "".join(f'<fileGrp ID="{form}">' + "".join(file(f"{form}_{n}", href.format(it)) for n, it in enumerate(names, 1)) + "</fileGrp>" for form, href in forms.items())
    divs = "".join(f'<div ORDER="{n}" TYPE="SINGLE_PAGE">' + "".join(f'<fptr><area FILEID="{it}_{n}"/></fptr>' for it in forms) + "</div>" for n in SHEETS)
    about = "<trpDocMetadata><docId>135216</docId><title>Letters of Ada</title></trpDocMetadata>"
    write(f"{home}/metadata.xml", about)
    write(f"{home}/mets.xml", f'<mets {METS} LABEL="Letters of Ada" PROFILE="TRP_V1"><amdSec ID="SOURCE"><sourceMD ID="MD_ORIG"><mdWrap><xmlData>{about}'
          f'</xmlData></mdWrap></sourceMD></amdSec><fileSec><fileGrp ID="MASTER">{groups}</fileGrp></fileSec>'
          f'<structMap TYPE="MANUSCRIPT"><div ID="TRP_DOC_DIV" ADMID="MD_ORIG">{divs}</div></structMap></mets>')
    check("135216/Letters", [(str(n), n) for n in SHEETS], "Title: Letters of Ada\n")


def chronicling_america() -> None:
    write("export/batch.xml", '<ndnp:batch xmlns:ndnp="http://www.loc.gov/ndnp"/>')
    for day, sheets in [(3, [1, 2]), (4, [3, 4])]:
        home, groups, divs = f"export/sn00000001/00271741234/1911040{day}01", "", ""
        sections = section("issue", f'<mods:relatedItem type="host"/><mods:originInfo><mods:dateIssued>1911-04-0{day}</mods:dateIssued></mods:originInfo>')
        for n in sheets:
            # Public batches lack the TIFFs that their METS names.
            for end in ["tif", "jp2"] if day == 3 else ["jp2"]:
                scan(f"{home}/{n:04}.{end}", n)
            pdf(f"{home}/{n:04}.pdf", [n])
            alto(f"{home}/{n:04}.xml", n)
            uses = {"master": "tif", "service": "jp2", "derivative": "pdf", "ocr": "xml"}
            groups += "<fileGrp>" + "".join(file(f"{use}{n}", f"./{n:04}.{end}", f'USE="{use}"') for use, end in uses.items()) + "</fileGrp>"
            sections += section(f"page{n}", f'<mods:part><mods:detail type="page number"><mods:number>A{n}</mods:number></mods:detail></mods:part>')
            divs += f'<div TYPE="np:page" DMDID="page{n}">' + "".join(f'<fptr FILEID="{use}{n}"/>' for use in uses) + "</div>"
        for copy in ["", "_1"]:
            write(f"{home}/1911040{day}01{copy}.xml", f'<mets {METS} LABEL="Eastmere Herald, 1911-04-0{day}">{sections}<fileSec>{groups}</fileSec>'
                  f'<structMap><div TYPE="np:issue" DMDID="issue">{divs}</div></structMap></mets>')
    for day, sheets in [(3, [1, 2]), (4, [3, 4])]:
        check(f"sn00000001/00271741234/1911040{day}01", [(f"A{n}", n) for n in sheets], f"Title: Eastmere Herald, 1911-04-0{day}\nDate: 1911-04-0{day}\n")


def tesseract() -> None:
    for n, number in [(1, 2), (2, 9), (3, 10)]:
        scan(f"export/page-{number}.tif", n)
        write(f"export/page-{number}.txt", f"word{n}\n\f")
        write(f"export/page-{number}.hocr", f"<html><body><span class='ocrx_word'>word{n}</span></body></html>")
        alto(f"export/page-{number}.xml", n)
    check("", [("2", 1), ("9", 2), ("10", 3)], None)


def pdf_alone() -> None:
    pdf("export/-minutes [2] 100%.pdf", SHEETS)
    check("", [(str(n), n) for n in SHEETS], None)


def bag() -> None:
    for n in SHEETS:
        scan(f"export/tif/{n}.tif", n)
        write(f"export/ocr/{n}.txt", f"word{n}")
    run("bagit.py", "--quiet", "export")
    assert subprocess.run(["sectionstore", "prepare", "export/data"], check=False).returncode == 1
    check("", [(str(n), n) for n in SHEETS], None)
    run("bagit.py", "--quiet", "--validate", "export")


globals()[sys.argv[1]]()
