"""Writes a shelf of exports, as their programs lay them out, into the folder `shelf`.

Each sheet has a word of its own in its text, and a grey of its own in its scan. `expected.json` has them.
"""

import hashlib
import json
import subprocess
from pathlib import Path

SHELF = Path("shelf")
EXPECTED: list[dict[str, str | int]] = []
NAMESPACES = (
    'xmlns:mets="http://www.loc.gov/METS/" xmlns:mods="http://www.loc.gov/mods/v3" '
    'xmlns:xlink="http://www.w3.org/1999/xlink"'
)


def vips(*words: object) -> None:
    subprocess.run(["vips", *map(str, words)], check=True)


def write(path: Path, text: str, encoding: str = "utf-8") -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text, encoding=encoding)


class Sheet:
    def __init__(self, title: str, label: str, word: str) -> None:
        self.word, self.grey = word, 250 - 10 * len(EXPECTED)
        EXPECTED.append({"title": title, "label": label, "word": word, "grey": self.grey})

    def scan(self, path: Path, space: str = "srgb", options: str = "") -> None:
        path.parent.mkdir(parents=True, exist_ok=True)
        Path("sheet.ppm").write_bytes(b"P6 300 400 255\n" + bytes([self.grey]) * 360_000)
        vips("colourspace", "sheet.ppm", f"{path}[{options}]" if options else path, space)

    def alto(self, path: Path) -> None:
        words = "<SP/>".join(f'<String CONTENT="{it}"/>' for it in ["Anno", "1788", self.word])
        body = f"<Layout><Page><PrintSpace><TextBlock><TextLine>{words}</TextLine></TextBlock></PrintSpace></Page></Layout>"
        write(path, f'<?xml version="1.0"?>\n<alto xmlns="http://www.loc.gov/standards/alto/ns-v3#">{body}</alto>')

    def text(self, path: Path) -> None:
        write(path, f"Anno 1788\n{self.word}\n\f")


def pdf(path: Path, sheets: list[Sheet]) -> None:
    kids = " ".join(f"{4 + 2 * at} 0 R" for at in range(len(sheets)))
    parts = ["<</Type/Catalog/Pages 2 0 R>>", f"<</Type/Pages/Count {len(sheets)}/Kids[{kids}]>>"]
    parts += ["<</Type/Font/Subtype/Type1/BaseFont/Times-Roman/Encoding/WinAnsiEncoding>>"]
    for sheet in sheets:
        ink = f"{sheet.grey / 255:.3f} g 0 0 300 400 re f 0 g BT /F 12 Tf 30 300 Td ({sheet.word}) Tj ET"
        page = f"/MediaBox[0 0 300 400]/Resources<</Font<</F 3 0 R>>>>/Contents {len(parts) + 2} 0 R"
        parts += [f"<</Type/Page/Parent 2 0 R{page}>>", f"<</Length {len(ink)}>>stream\n{ink}\nendstream"]
    body, table = "%PDF-1.5\n", f"xref\n0 {len(parts) + 1}\n{0:010} 65535 f \n"
    for number, part in enumerate(parts, 1):
        table += f"{len(body):010} 00000 n \n"
        body += f"{number} 0 obj\n{part}\nendobj\n"
    end = f"trailer<</Size {len(parts) + 1}/Root 1 0 R>>\nstartxref\n{len(body)}\n%%EOF\n"
    write(path, body + table + end, "latin-1")


def mods(name: str, body: str) -> str:
    wrapped = f'<mets:mdWrap MDTYPE="MODS"><mets:xmlData><mods:mods>{body}</mods:mods></mets:xmlData></mets:mdWrap>'
    return f'<mets:dmdSec ID="{name}">{wrapped}</mets:dmdSec>'


def file(name: str, href: str, more: str = "") -> str:
    return f'<mets:file ID="{name}" {more}><mets:FLocat LOCTYPE="URL" xlink:href="{href}"/></mets:file>'


def library_mets(title: str, labels: list[str], groups: dict[str, str], whole: str) -> str:
    """In the DFG Viewer's profile. Each group's address has `{}` for the page's number."""
    numbers = range(1, len(labels) + 1)
    about = f"<mods:titleInfo><mods:title>{title}</mods:title></mods:titleInfo>"
    about += "<mods:originInfo><mods:dateIssued>1788</mods:dateIssued></mods:originInfo>"
    about += '<mods:accessCondition type="use and reproduction">Public Domain Mark 1.0</mods:accessCondition>'
    files = f'<mets:fileGrp USE="DOWNLOAD">{file("WHOLE", whole)}</mets:fileGrp>'
    for use, href in groups.items():
        files += f'<mets:fileGrp USE="{use}">{"".join(file(f"{use}{n}", href.format(n)) for n in numbers)}</mets:fileGrp>'
    pages = '<mets:fptr FILEID="WHOLE"/>'
    for n, label in zip(numbers, labels):
        pointers = "".join(f'<mets:fptr FILEID="{use}{n}"/>' for use in groups)
        pages += f'<mets:div TYPE="page" ORDER="{n}" ORDERLABEL="{label}">{pointers}</mets:div>'
    return (
        f"<mets:mets {NAMESPACES}>{mods('DMDLOG_0000', about)}<mets:fileSec>{files}</mets:fileSec>"
        '<mets:structMap TYPE="LOGICAL"><mets:div DMDID="DMDLOG_0000" TYPE="monograph"/></mets:structMap>'
        f'<mets:structMap TYPE="PHYSICAL"><mets:div TYPE="physSequence">{pages}</mets:div></mets:structMap></mets:mets>'
    )


def goobi() -> None:
    home, title, labels = SHELF / "PPN7351", "Kirchenbuch Großröhrsdorf", ["[I]", "1r", "1v"]
    sheets = [Sheet(title, *it) for it in zip(labels, ["Böttcher", "Zinngießer", "Leineweber"])]
    for n, (sheet, space) in enumerate(zip(sheets, ["rgb16", "cmyk", "b-w"]), 1):
        sheet.scan(home / f"PPN7351_master/{n:08}.tif", space)
        sheet.scan(home / f"PPN7351_media/{n:08}.tif", options="compression=jpeg,tile,pyramid")
        sheet.alto(home / f"PPN7351_alto/{n:08}.xml")
        sheet.text(home / f"PPN7351_txt/{n:08}.txt")
        pdf(home / f"PPN7351_pdf/{n:08}.pdf", [sheet])
    pdf(home / "PPN7351.pdf", sheets)
    groups = {
        "PRESENTATION": "file:///opt/digiverso/viewer/media/PPN7351/{:08}.tif",
        "DEFAULT": "https://viewer.example/api/v1/records/PPN7351/files/images/{:08}.tif/full/max/0/default.jpg",
        "FULLTEXT": "https://viewer.example/api/v1/records/PPN7351/files/alto/{:08}.xml",
    }
    write(home / "PPN7351.xml", library_mets(title, labels, groups, "https://viewer.example/records/PPN7351/pdf"))


def dfg() -> None:
    home, title, labels = SHELF / "Łódź 1788", "Księga ławnicza miasta Łodzi", ["Deckel", "17", "18"]
    sheets = [Sheet(title, *it) for it in zip(labels, ["Kowalczyk", "Wróblewski", "Zawadzki"])]
    ends = {"DEFAULT": "medium", "MAX": "large", "MIN": "small", "THUMBS": "thumbnail"}
    paths = {use: f"jpgs/{use.lower()}/{{:08}}.tif.{end}.jpg" for use, end in ends.items()}
    for n, sheet in enumerate(sheets, 1):
        for path in paths.values():
            sheet.scan(home / path.format(n))
        sheet.scan(home / f"tif/{n:08}.tif")
        sheet.alto(home / f"ocr/{n:08}.xml")
    # Its first page is the library's own.
    pdf(home / "download/księga.pdf", sheets[:1] + sheets)
    server = "https://digital.example/data/kitodo/lodz_1788/"
    groups = {use: server + path for use, path in (paths | {"FULLTEXT": "ocr/{:08}.xml"}).items()}
    write(home / "lodz_1788_mets.xml", library_mets(title, labels, groups, server + "ksi%C4%99ga.pdf"))


def transkribus() -> None:
    home, title = SHELF / "export_job_5512/90417/Метрическая_книга", "Метрическая книга"
    images, texts, pages = "", "", ""
    for n, (name, word) in enumerate([("IMG_0412", "Кузнецов"), ("IMG_0398", "Щербаков")], 1):
        sheet = Sheet(title, str(n), word)
        sheet.scan(home / f"{name}.JPG")
        sheet.alto(home / f"alto/{name}.xml")
        line = f"<TextLine><TextEquiv><Unicode>Anno 1788 {word}</Unicode></TextEquiv></TextLine>"
        page = f'<Page imageFilename="{name}.JPG"><TextRegion>{line}</TextRegion></Page>'
        write(home / f"page/{name}.xml", f'<PcGts xmlns="http://schema.primaresearch.org/PAGE/gts/pagecontent/2013-07-15">{page}</PcGts>')
        images += file(f"IMG_{n}", f"{name}.JPG", f'SEQ="{n}"')
        texts += file(f"PAGEXML_{n}", f"page/{name}.xml", f'SEQ="{n}"')
        areas = f'<mets:area FILEID="IMG_{n}"/></mets:fptr><mets:fptr><mets:area FILEID="PAGEXML_{n}"/>'
        pages += f'<mets:div ID="PAGE_{n}" ORDER="{n}" TYPE="SINGLE_PAGE"><mets:fptr>{areas}</mets:fptr></mets:div>'
    about = f"<trpDocMetadata><docId>90417</docId><title>{title}</title></trpDocMetadata>"
    write(home / "metadata.xml", about)
    write(SHELF / "export_job_5512/log.txt", "LOGFILE FOR EXPORT JOB 5512\n")
    mets = (
        f'<mets:mets {NAMESPACES} OBJID="90417" LABEL="{title}" PROFILE="TRP_V1"><mets:amdSec ID="SOURCE"><mets:sourceMD>'
        f"<mets:mdWrap><mets:xmlData>{about}</mets:xmlData></mets:mdWrap></mets:sourceMD></mets:amdSec><mets:fileSec>"
        f'<mets:fileGrp ID="MASTER"><mets:fileGrp ID="IMG">{images}</mets:fileGrp><mets:fileGrp ID="PAGEXML">{texts}'
        '</mets:fileGrp></mets:fileGrp></mets:fileSec><mets:structMap ID="TRP_STRUCTMAP" TYPE="MANUSCRIPT">'
        f'<mets:div ID="TRP_DOC_DIV" ADMID="MD_ORIG" TYPE="DOCUMENT">{pages}</mets:div></mets:structMap></mets:mets>'
    )
    write(home / "mets.xml", mets.replace("mets:", "ns3:").replace("xmlns:mets", "xmlns:ns3"))


def chronicling_america() -> None:
    """A batch is a bag. Its TIFFs are not given out, and METS lists a page that the film lacks."""
    bag = SHELF / "batch_em_gull_ver01"
    write(bag / "data/batch.xml", '<batch xmlns="http://www.loc.gov/ndnp" name="batch_em_gull"/>')
    for first, day, words in [(5, "03", ["schooner", "lighthouse"]), (7, "10", ["regatta", "breakwater"])]:
        home, title = bag / f"data/sn99000001/00271744/190406{day}01", f"The Gull, 1904-06-{day}"
        about = mods("issueModsBib", f"<mods:originInfo><mods:dateIssued>1904-06-{day}</mods:dateIssued></mods:originInfo>")
        files, pages = "", ""
        for n, word in enumerate(words, 1):
            sheet, name = Sheet("", f"{title}, {n}", word), f"{first + n:04}"
            sheet.scan(home / f"{name}.jp2", "b-w")
            sheet.alto(home / f"{name}.xml")
            pdf(home / f"{name}.pdf", [sheet])
            uses = {"master": "tif", "service": "jp2", "derivative": "pdf", "ocr": "xml"}
            group = "".join(file(f"{use}File{n}", f"./{name}.{end}", f'USE="{use}"') for use, end in uses.items())
            files += f'<mets:fileGrp ID="pageFileGrp{n}">{group}</mets:fileGrp>'
            pointers = "".join(f'<mets:fptr FILEID="{use}File{n}"/>' for use in uses)
            pages += f'<mets:div TYPE="np:page" DMDID="pageModsBib{n}">{pointers}</mets:div>'
        about += mods("pageModsBib3", '<mods:note type="noteAboutReproduction">Not digitized, published</mods:note>')
        pages += '<mets:div TYPE="np:page" DMDID="pageModsBib3"/>'
        issue = f'<mets:structMap><mets:div TYPE="np:issue" DMDID="issueModsBib">{pages}</mets:div></mets:structMap>'
        for end in [".xml", "_1.xml"]:
            mets = f'<mets:mets {NAMESPACES} LABEL="{title}">{about}<mets:fileSec>{files}</mets:fileSec>{issue}</mets:mets>'
            write(home / (home.name + end), mets)
    payload = sorted(it for it in bag.rglob("*") if it.is_file())
    sums = [f"{hashlib.sha256(it.read_bytes()).hexdigest()}  {it.relative_to(bag)}\n" for it in payload]
    write(bag / "manifest-sha256.txt", "".join(sums))
    write(bag / "bagit.txt", "BagIt-Version: 1.0\nTag-File-Character-Encoding: UTF-8\n")


def tesseract() -> None:
    """`tesseract SCAN STEM txt hocr tsv`, and one PDF of them all."""
    home, title = SHELF / "議事録", "Procès-verbaux du conseil"
    write(home / "About.txt", f"Title: {title}\n")
    sheets = [Sheet(title, *it) for it in [("9", "cimetière"), ("10", "lavoir"), ("11", "octroi")]]
    for n, (sheet, end) in enumerate(zip(sheets, ["png", "tif", "jp2"]), 9):
        sheet.scan(home / f"page-{n}.{end}")
        sheet.text(home / f"page-{n}.txt")
        write(home / f"page-{n}.tsv", f"level\tpage_num\ttext\n5\t1\t{sheet.word}\n")
        line = f"<span class='ocr_line'><span class='ocrx_word' title='bbox 1 1 9 9'>{sheet.word}</span></span>"
        write(home / f"page-{n}.hocr", f"<html><body><div class='ocr_page'>{line}</div></body></html>")
    pdf(home / "tout.pdf", sheets)


def tesseract_of_many_pages() -> None:
    home = SHELF / "Brev"
    write(home / "About.txt", "Title: Brev fra Ålesund\n")
    sheets = [Sheet("Brev fra Ålesund", *it) for it in [("1", "klippfisk"), ("2", "fyrtårn")]]
    Path("pages.pgm").write_bytes(b"P5 300 800 255\n" + b"".join(bytes([it.grey]) * 120_000 for it in sheets))
    vips("tiffsave", "pages.pgm", home / "brev.tif", "--page-height", 400)
    write(home / "brev.txt", "\f".join(f"Anno 1788\n{it.word}\n" for it in sheets))


def pdf_alone() -> None:
    write(SHELF / "Minutes/About.txt", "Title: Vestry minutes\n")
    pdf(SHELF / "Minutes/1788.pdf", [Sheet("Vestry minutes", *it) for it in [("1", "sexton"), ("2", "belfry")]])


for export in [goobi, dfg, transkribus, chronicling_america, tesseract, tesseract_of_many_pages, pdf_alone]:
    export()
Path("expected.json").write_text(json.dumps(EXPECTED))
