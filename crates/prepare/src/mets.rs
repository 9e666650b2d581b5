//! What a METS file states: its pages in order, with their labels and the addresses of their files, and its title.
//!
//! Prefixes and namespaces vary between exports, so only local names count. A DTD is refused, so no entity is fetched.

use std::collections::{HashMap, HashSet};

use roxmltree::{Document, Node};
use sectionstore_client::sheets::About;

use crate::names::{self, Hint, Kind, Words};

/// Room for a declaration and comments before the first element.
pub const HEAD_BYTES: usize = 4096;
/// Real ones have under 20 levels.
const MOST_DEPTH: usize = 200;
/// Labels that say that a page has none.
const UNCOUNTED: [&str; 4] = ["", "-", "uncounted", "unpaginated"];

#[derive(Debug, Default)]
pub struct Mets {
    pub about: About,
    pub pages: Vec<Page>,
    /// The addresses that it gives for the whole volume.
    pub wholes: Vec<String>,
}

#[derive(Debug)]
pub struct Page {
    pub label: Option<String>,
    /// As they are written, each with what its group is used for.
    pub hrefs: Vec<(String, Option<Hint>)>,
}

fn decode(bytes: &[u8]) -> (String, bool) {
    let (text, _, has_errors) = xmldecl::parse(bytes).unwrap_or(encoding_rs::UTF_8).decode(bytes);
    (text.into_owned(), has_errors)
}

/// Whether the first element in `head` is `mets`.
pub fn begins(head: &[u8]) -> bool {
    let text = decode(head).0;
    let outside_comments = text.split("<!--").map(|it| it.split_once("-->").map_or(it, |it| it.1));
    let mut tags = outside_comments.flat_map(|it| it.split('<').skip(1));
    let first = tags.find(|it| !it.starts_with(['?', '!'])).unwrap_or_default();
    let name = first.split(|c: char| c.is_whitespace() || "/>".contains(c)).next();
    name.is_some_and(|it| it.rsplit(':').next() == Some("mets"))
}

/// An error can follow "it cannot be used, as".
pub fn parse(bytes: &[u8]) -> Result<Mets, String> {
    let (text, has_errors) = decode(bytes);
    if has_errors {
        return Err("it has letters that are not in the encoding that it declares".into());
    } else if is_too_deep(&text) {
        return Err(format!("its elements are nested over {MOST_DEPTH} deep"));
    }
    let document = Document::parse(&text).map_err(|why| format!("it is not plain XML: {why}"))?;
    let root = document.root_element();
    let ids = root.descendants().filter_map(|it| Some((attribute(it, "ID")?, it)));
    let ids = HashMap::<_, _>::from_iter(ids);
    let maps = Vec::from_iter(all(root, "structMap"));
    let physical = maps.iter().find(|it| is_of_type(**it, "physical"));
    let map = physical.or_else(|| maps.iter().find(|it| all(**it, "fptr").next().is_some()));
    let mut pages = Vec::new();
    map.into_iter().for_each(|it| find_pages(*it, &mut pages));
    let about = about(root, &maps, &ids, &pages);
    let pages = pages.into_iter().map(|it| page(it, &ids)).collect::<Result<Vec<_>, _>>()?;
    let of_pages = HashSet::<_>::from_iter(pages.iter().flat_map(|it| &it.hrefs).map(|it| &*it.0));
    let hrefs = all(root, "FLocat").filter_map(|it| attribute(it, "href")).map(str::trim);
    let wholes = hrefs.filter(|it| !of_pages.contains(it)).map(String::from).collect();
    Ok(Mets { about, pages, wholes })
}

/// The parser recurses. A `<` in a comment may count as a tag, which only errs towards refusing.
fn is_too_deep(text: &str) -> bool {
    let mut depth = 0_usize;
    text.split('<').skip(1).any(|tag| {
        if tag.starts_with('/') {
            depth = depth.saturating_sub(1);
        } else if !tag.starts_with(['?', '!']) && !tag.contains("/>") {
            depth += 1;
        }
        depth > MOST_DEPTH
    })
}

fn all<'a>(node: Node<'a, 'a>, name: &'a str) -> impl Iterator<Item = Node<'a, 'a>> {
    node.descendants().filter(move |it| it.tag_name().name() == name)
}

fn children<'a>(node: Node<'a, 'a>, name: &'a str) -> impl Iterator<Item = Node<'a, 'a>> {
    node.children().filter(move |it| it.tag_name().name() == name)
}

fn attribute<'a>(node: Node<'a, 'a>, name: &str) -> Option<&'a str> {
    node.attributes().find(|it| it.name().eq_ignore_ascii_case(name)).map(|it| it.value())
}

fn is_of_type(node: Node, wanted: &str) -> bool {
    let name = attribute(node, "TYPE").and_then(|it| it.rsplit(':').next());
    name.is_some_and(|it| it.eq_ignore_ascii_case(wanted))
}

fn tidy(text: &str) -> Option<String> {
    Some(Vec::from_iter(text.split_whitespace()).join(" ")).filter(|it| !it.is_empty())
}

fn first_text<'a>(nodes: impl IntoIterator<Item = Node<'a, 'a>>) -> Option<String> {
    nodes.into_iter().find_map(|it| tidy(it.text()?))
}

/// A page is a `div` that says so, or an innermost one with files. Others point to the whole volume's PDF.
fn find_pages<'a>(node: Node<'a, 'a>, pages: &mut Vec<Node<'a, 'a>>) {
    let mut divs = Vec::from_iter(children(node, "div"));
    let order = |it: &Node| attribute(*it, "ORDER").and_then(|it| it.trim().parse::<u64>().ok());
    if divs.iter().all(|it| order(it).is_some()) {
        divs.sort_by_key(order);
    }
    for div in divs {
        let is_innermost = children(div, "div").next().is_none();
        let has_files = children(div, "fptr").next().is_some();
        match is_of_type(div, "page") && (has_files || is_innermost) || has_files && is_innermost {
            true => pages.push(div),
            false => find_pages(div, pages),
        }
    }
}

type Ids<'a> = HashMap<&'a str, Node<'a, 'a>>;

/// The sections of metadata that a `div` points to.
fn described<'a>(div: Node<'a, 'a>, ids: &Ids<'a>) -> Vec<Node<'a, 'a>> {
    let names = attribute(div, "DMDID").unwrap_or_default().split_whitespace();
    names.filter_map(|it| ids.get(it).copied()).collect()
}

fn page<'a>(div: Node<'a, 'a>, ids: &Ids<'a>) -> Result<Page, String> {
    let (mut hrefs, mut steps) = (Vec::new(), HashSet::new());
    let pointers = children(div, "fptr").flat_map(|it| it.descendants());
    for id in pointers.filter_map(|it| attribute(it, "FILEID")) {
        let file =
            ids.get(id).ok_or_else(|| format!("a page points to {id:?}, which no file is"))?;
        let used = file.ancestors().find_map(|it| attribute(it, "USE"));
        let places = children(*file, "FLocat").filter_map(|it| attribute(it, "href"));
        let hint = names::strongest(used.and_then(|it| Words::of(it).hint));
        let had = hrefs.len();
        hrefs.extend(places.map(|it| (it.trim().to_owned(), hint)));
        if hrefs.len() == had && children(*file, "FLocat").next().is_some() {
            return Err(format!("it gives the file {id:?} no `href`, and only METS 1 is read"));
        }
        // Each step of OCR-D adds its own texts, and pictures of parts of the page.
        let step = used.filter(|it| it.starts_with("OCR-D-")).and(hrefs.last());
        if step.is_some_and(|it| !steps.insert(Kind::of(&it.0).is_sheet())) {
            return Err(
                "it has several steps of OCR-D, and does not say which is to be shown".into()
            );
        }
    }
    let details = described(div, ids).into_iter().flat_map(|it| all(it, "detail"));
    let number = first_text(
        details.filter(|it| is_of_type(*it, "page number")).flat_map(|it| all(it, "number")),
    );
    let labels = ["ORDERLABEL", "LABEL"].map(|it| attribute(div, it).and_then(tidy));
    let label = labels.into_iter().chain([number]).flatten().find(|it| !UNCOUNTED.contains(&&**it));
    Ok(Page { label, hrefs })
}

/// From MODS, Goobi's or Kitodo's own fields, Dublin Core, or Transkribus's. Chapters have titles too, so only the
/// section of the outermost `div` counts.
fn about<'a>(
    root: Node<'a, 'a>,
    maps: &[Node<'a, 'a>],
    ids: &Ids<'a>,
    pages: &[Node<'a, 'a>],
) -> About {
    let logical = maps.iter().find(|it| is_of_type(**it, "logical")).or(maps.first());
    let divs = logical.into_iter().flat_map(|it| all(*it, "div")).take(2);
    let divs = Vec::from_iter(divs.filter(|it| !pages.contains(it)));
    let section = divs.iter().find_map(|it| described(*it, ids).first().copied());
    let section = section
        .or_else(|| all(root, "dmdSec").next())
        .or_else(|| all(root, "trpDocMetadata").next());
    let own = |name| {
        let is_of_another = |it: Node| match it.tag_name().name() {
            "relatedItem" => true,
            // The digitisation has a date of its own.
            "originInfo" => {
                let event = attribute(it, "eventType").unwrap_or_default().to_lowercase();
                let edition = first_text(children(it, "edition")).unwrap_or_default();
                event.starts_with("digiti") || event == "capture" || edition == "[Electronic ed.]"
            }
            _ => false,
        };
        let is_own = move |it: &Node| !it.ancestors().any(is_of_another);
        section.into_iter().flat_map(move |it| all(it, name)).filter(is_own)
    };
    let field =
        |name| first_text(own("metadata").filter(|it| attribute(*it, "name") == Some(name)));
    let main = own("titleInfo").min_by_key(|it| attribute(*it, "type").is_some());
    let parts =
        main.into_iter().flat_map(|it| children(it, "nonSort").chain(children(it, "title")));
    let label = || divs.iter().chain([&root]).find_map(|it| tidy(attribute(*it, "LABEL")?));
    let title = tidy(&Vec::from_iter(parts.filter_map(|it| it.text())).join(" "));
    let dates = ["dateIssued", "dateCreated", "date"].map(|name| {
        let end = first_text(own(name).filter(|it| attribute(*it, "point") == Some("end")));
        let start = first_text(own(name).filter(|it| attribute(*it, "point") != Some("end")))?;
        Some(end.map_or(start.clone(), |end| format!("{start} to {end}")))
    });
    let terms = own("accessCondition").min_by_key(|it| !is_of_type(*it, "use and reproduction"));
    About {
        title: title
            .or_else(|| field("TitleDocMain"))
            .or_else(|| first_text(own("title")))
            .or_else(label),
        date: dates.into_iter().flatten().next().or_else(|| field("PublicationYear")),
        rights: terms
            .and_then(|it| tidy(attribute(it, "href").or(it.text())?))
            .or_else(|| first_text(own("rights").chain(all(root, "license"))))
            .or_else(|| field("UseAndReproductionLicense")),
    }
}
