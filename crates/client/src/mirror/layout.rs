//! Which versions of a name have a top, and the plans that lead there. The index takes all of a name's at once.
//!
//! A version is *absent* if the mirror has nothing of it: it is withdrawn, too large, or its first page has never been
//! read. Its neighbours are then compared with each other. The last that is not absent has the name's own top.
//!
//! **What the mirror has, it keeps.** A file's row goes only if a plan has the file, or its folder is taken down, or no
//! page that could have it is unread. Otherwise it goes to the top of the version that it is known to be of.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use futures_util::{StreamExt, stream};
use serde::{Deserialize, Serialize};

use super::index::{self, Tables};
use super::pages::Pages;
use super::plan::{Item, Plan, Planned, Top, ensure_within};
use super::versions::Versions;
use super::{Event, Run, above, is_outage, within_top};
use crate::{Error, Link, Unread, folder};

/// Most versions differ in a few pages, and S3 makes thousands of them.
const PLANS_AT_ONCE: usize = 32;

/// What a name's tops lack, apart from their files.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Gaps {
    /// The folders of which a page cannot be read.
    pub unread: BTreeSet<String>,
    /// The tops that absent versions would have, each with whether it is withdrawn.
    pub absent: BTreeMap<String, bool>,
}

/// What the index has of a name or a mirrored link.
#[derive(Default)]
pub(super) struct Stock {
    /// A link has none.
    pub versions: Option<Versions>,
    /// Whether the index has yet to learn them.
    pub are_versions_new: bool,
    pub tops: BTreeMap<String, Top>,
    /// The links that the tops have been planned for. Neither a lower limit nor a lost page takes them away.
    pub held: HashSet<Link>,
    pub gaps: Gaps,
}

/// What it is to have.
#[derive(Default)]
struct Layout {
    tops: BTreeMap<String, Top>,
    plans: BTreeMap<String, Plan>,
    gaps: Gaps,
    missing: BTreeMap<String, Error>,
}

impl Run<'_> {
    pub(super) async fn lay_out(
        &self,
        name: String,
        stock: Stock,
        pages: &Pages<'_>,
    ) -> Result<(), Error> {
        let had_outage = pages.outage().is_some();
        let mut layout = self.layout(&name, &stock, pages).await;
        // An outage must not put half a version in the place of a whole one.
        if !had_outage && pages.outage().is_some() {
            layout = self.layout(&name, &stock, pages).await;
        }
        let mut missing = std::mem::take(&mut layout.missing);
        missing.retain(|_, cause| !is_outage(cause));
        missing.into_iter().try_for_each(|(key, cause)| self.miss(key, cause))?;
        if layout.plans.is_empty() && layout.gaps == stock.gaps && !stock.are_versions_new {
            return Ok(());
        }
        let is_news = |(key, is_withdrawn): &(&String, &bool)| {
            **is_withdrawn && stock.gaps.absent.get(*key) != Some(&true)
        };
        let news = layout.gaps.absent.iter().filter(is_news).map(|(key, _)| key.clone());
        let news = Vec::from_iter(news);
        self.change(move |tables| layout.adopt(&name, &stock, tables)).await?;
        news.into_iter().map(Event::Withdrawn).for_each(self.tell);
        Ok(())
    }

    async fn layout(&self, name: &str, stock: &Stock, pages: &Pages<'_>) -> Layout {
        let mut layout = Layout::default();
        match &stock.versions {
            Some(versions) => self.choose(&mut layout, (name, versions), &stock.held, pages).await,
            None => layout.tops.clone_from(&stock.tops),
        }
        let mut unplanned = Vec::new();
        for (name, top) in &mut layout.tops {
            match stock.tops.get(name) {
                Some(old)
                    if (&old.link, &old.later) == (&top.link, &top.later)
                        && old.planned == Planned::Done =>
                {
                    top.clone_from(old);
                }
                old => {
                    top.is_swept = old.is_some_and(|it| it.is_swept);
                    unplanned.push(async move { (name.clone(), top.plan(name, old, pages).await) });
                }
            }
        }
        layout.plans = stream::iter(unplanned).buffer_unordered(PLANS_AT_ONCE).collect().await;
        for (folder, _, cause) in layout.plans.values().flat_map(|plan| &plan.unread) {
            layout.gaps.unread.insert(folder.clone());
            layout.missing.insert(folder.clone(), cause.clone());
        }
        // The later version's own plan has named the page, as a rule.
        let unread = layout.plans.values().flat_map(|plan| &plan.unread);
        let named = HashSet::<_>::from_iter(unread.map(|(_, run, _)| run.link));
        let uncompared = layout.plans.values().flat_map(|plan| &plan.uncompared);
        for (folder, _, cause) in uncompared.filter(|(_, run, _)| !named.contains(&run.link)) {
            layout.missing.insert(folder.clone(), cause.clone());
        }
        for gone in stock.tops.keys().filter(|name| !layout.tops.contains_key(*name)) {
            layout
                .plans
                .insert(gone.clone(), Plan { replaced: vec![gone.clone()], ..Plan::default() });
        }
        layout
    }

    /// Gives `layout` its tops and its absent versions.
    async fn choose(
        &self,
        layout: &mut Layout,
        (name, versions): (&str, &Versions),
        held: &HashSet<Link>,
        pages: &Pages<'_>,
    ) {
        let probes = versions.read.iter().map(|(number, it)| async move {
            (*number, &it.link, self.probe(name, &it.link, held, pages).await)
        });
        let probes = stream::iter(Vec::from_iter(probes)).buffered(PLANS_AT_ONCE);
        let newest = versions.read.last_key_value().map(|(number, _)| *number);
        let mut present = Vec::new();
        for (number, link, probe) in probes.collect::<Vec<_>>().await {
            let key = Versions::top(name, number);
            match probe.map_err(|cause| (cause.unread(), cause)) {
                Ok(()) => present.push((key, link)),
                // The name's own top is empty then, as a reader of the network gets nothing.
                Err((Unread::TakenDown, _)) if Some(number) == newest => present.push((key, link)),
                Err((Unread::TakenDown, _)) => _ = layout.gaps.absent.insert(key, true),
                Err((
                    Unread::Flawed | Unread::Absent | Unread::Missing(_) | Unread::Unknown,
                    cause,
                )) => {
                    layout.gaps.absent.insert(key.clone(), false);
                    layout.missing.insert(key, cause);
                }
            }
        }
        layout
            .gaps
            .absent
            .extend(versions.unread.iter().map(|it| (Versions::top(name, *it), false)));
        let mut later = None;
        for (key, link) in present.into_iter().rev() {
            let key = if later.is_some() { key } else { name.to_owned() };
            layout.tops.insert(key, Top::new(link.clone(), later.replace(link.clone())));
        }
    }

    /// Fails if a version with this `link` is to be absent.
    async fn probe(
        &self,
        name: &str,
        link: &Link,
        held: &HashSet<Link>,
        pages: &Pages<'_>,
    ) -> Result<(), Error> {
        match link {
            Link::Folder(top) if self.taken_down.contains(&top.page) => {
                Err(Error::TakenDown(top.page))
            }
            Link::Folder(top) if !held.contains(link) => {
                ensure_within(name, link, self.options.most_entries)?;
                pages.read(&folder::Run::whole(*top)).await.map(drop)
            }
            _ => Ok(()),
        }
    }
}

impl Layout {
    fn adopt(mut self, name: &str, stock: &Stock, tables: &mut Tables) -> index::Result<()> {
        for (home, path, item) in self.at_risk(stock, tables)? {
            let (key, plan) = (format!("{home}/{path}"), self.plans.entry(home).or_default());
            for folder in above(&key) {
                if !plan.replaced.is_empty() || tables.row(folder)?.is_none() {
                    plan.items.entry(folder.to_owned()).or_insert(Item::Folder);
                }
            }
            plan.items.insert(key, item);
            plan.has_excess = true;
        }
        for (name, plan) in self.plans {
            let is_done = plan.unread.is_empty() && plan.uncompared.is_empty() && !plan.has_excess;
            let planned = if is_done { Planned::Done } else { Planned::Partly };
            tables.adopt(&name, self.tops.remove(&name).map(|top| Top { planned, ..top }), plan)?;
        }
        // The disk may have one that the index has never known.
        let mut absent = self.gaps.absent.keys().filter(|it| !stock.gaps.absent.contains_key(*it));
        absent.try_for_each(|key| tables.mark(key))?;
        tables.set_versions(name, stock.versions.as_ref(), &self.gaps)
    }

    /// The files that the plans would drop, although an unread page may have them. Each has the top that is to keep it,
    /// and its path there.
    fn at_risk(
        &self,
        stock: &Stock,
        tables: &Tables,
    ) -> index::Result<Vec<(String, String, Item)>> {
        let unread = self.plans.values().flat_map(|plan| &plan.unread);
        let (unread, mut at_risk) = (Runs::of(unread.map(|(key, run, _)| (key, run))), Vec::new());
        if unread.0.is_empty() {
            return Ok(at_risk);
        }
        let items = self.plans.values().flat_map(|plan| &plan.items);
        let planned = HashSet::<_>::from_iter(items.filter_map(|(key, item)| match item {
            Item::File(link) => Some((within_top(key), link)),
            Item::Folder | Item::ClosedFolder => None,
        }));
        for (name, plan) in &self.plans {
            let Some(source) = stock.tops.get(name).and_then(Top::source) else { continue };
            let mut homes = self.tops.get_key_value(name).into_iter().chain(&self.tops);
            let Some((home, _)) = homes.find(|(_, top)| top.link == *source) else { continue };
            let closed = self.plans.get(home).into_iter().flat_map(|plan| &plan.closed);
            let closed = Runs::of(closed.map(|(key, run)| (key, run)));
            for root in &plan.replaced {
                for key in tables.keys_from(root)? {
                    let path = within_top(&key);
                    if unread.may_have(&key)
                        && !closed.may_have(&key)
                        && let Some(Item::File(link)) = tables.row(&key)?.map(|row| row.item)
                        && !planned.contains(&(path, &link))
                    {
                        at_risk.push((home.clone(), path.to_owned(), Item::File(link)));
                    }
                }
            }
        }
        Ok(at_risk)
    }
}

/// Pages, by the paths of their folders within their tops.
struct Runs<'a>(HashMap<&'a str, Vec<&'a folder::Run>>);

impl<'a> Runs<'a> {
    fn of(runs: impl Iterator<Item = (&'a String, &'a folder::Run)>) -> Self {
        let mut by_path = HashMap::<_, Vec<_>>::new();
        runs.for_each(|(key, run)| by_path.entry(within_top(key)).or_default().push(run));
        Self(by_path)
    }

    /// Whether the way to the path of `key` leads through one of them.
    fn may_have(&self, key: &str) -> bool {
        above(key).any(|folder| {
            let name = key[folder.len() + 1..].split('/').next().unwrap_or_default();
            let name = sectionstore_os::names::from_disk(name.to_owned());
            self.0.get(within_top(folder)).into_iter().flatten().any(|run| run.covers(&name))
        })
    }
}
