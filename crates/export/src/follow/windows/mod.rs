//! Following windows. The live stream says which have changed, and those are then read by their range of time.

mod hints;
mod journal;
mod region;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nordlicht_api::client::{MOST_IDS, Scope};
use nordlicht_api::reply::Step;
use nordlicht_wire::{RegionId, Window};

use self::hints::Hints;
use self::journal::Journal;
use self::region::{News, Region};
use super::cluster::{Cluster, Look, Wait, may_pass};
use super::gaps::Gaps;
use super::outlet::{Group, Outlet};
use crate::table::{self, FEEDER_WINDOWS, REGION_WINDOWS};

/// What one delivery reads of revised windows, and again of old ones, of all regions together: about 70 MB each.
const MOST_ROWS: usize = 200_000;
/// Regions that are read at the same time. Each request for recent windows waits a moment for the gateways.
const REGIONS_AT_ONCE: usize = 16;
/// For what no event tells of: the end of a doubt, and any change beyond the horizon.
const LOOK_AT_UNSURE_EVERY: Duration = Duration::from_secs(2);
const LOOK_FOR_FINAL_EVERY: Duration = Duration::from_secs(10);

pub fn follow(cluster: &Cluster, mut outlet: Outlet) -> Result<()> {
    let (mut journal, mut regions) = Journal::open(outlet.cursor_folder(), outlet.cursor())?;
    let table = if cluster.scope == Scope::Regions { &REGION_WINDOWS } else { &FEEDER_WINDOWS };
    let (mut hints, mut wait) = (Hints::new(cluster.client.clone()), Wait::default());
    let ([mut unsure_due, mut finals_due], mut has_more, mut members) = ([Instant::now(); 2], false, 0);
    outlet.stop_on_signals()?;
    while outlet.next_turn(has_more) {
        let (look, mut next) = (cluster.look()?, outlet.cursor().clone());
        if next.has_closed_any() {
            look.require_time_after(next.first_open())?;
        }
        let mut ids = BTreeMap::<RegionId, Vec<u16>>::new();
        look.members.iter().for_each(|&(id, region)| ids.entry(region).or_default().push(id));
        let start = next.first_open().max(look.first());
        let (current, mut revised) = hints.take()?;
        // A new feeder's first windows may have been read without it.
        if std::mem::replace(&mut members, look.members.len()) != members {
            revised.push((None, look.settled().windows().start..current));
        }
        let wants_unsure = is_due(&mut unsure_due, LOOK_AT_UNSURE_EVERY);
        for &id in ids.keys() {
            let region = regions.entry(id).or_default();
            if wants_unsure {
                region.doubt_unsure(look.settled());
            }
            region.reach(start.windows().start..current);
            revised
                .iter()
                .filter(|it| it.0.is_none_or(|of| of == id))
                .for_each(|it| region.doubt(it.1.clone()));
        }

        let wants_finals = is_due(&mut finals_due, LOOK_FOR_FINAL_EVERY);
        let reading = Reading { cluster, look: &look, first: next.first_window(), wants_finals };
        let (news, failure) = reading.of_all(&mut regions, &ids)?;
        has_more =
            failure.is_none() && regions.iter().any(|(id, it)| ids.contains_key(id) && it.has_unread());
        match failure {
            Some(failure) => wait.goes_on(|| format!("{failure:#}")),
            None => wait.is_over(),
        }

        next.journal = journal.write(&mut regions).with_context(|| outlet.failure())?;
        let first_open = ids.keys().map(|id| regions[id].first_open(start)).min();
        next.close_before(first_open.unwrap_or_default());
        let (mut parts, mut gaps) = (Vec::new(), Gaps::default());
        cluster.name_undone_feeders(&look, start..next.first_open(), &mut gaps);
        outlet.name_unsure_times(&look.stock, &look.members, &mut gaps);
        for news in news {
            parts.extend(Some(news.rows).filter(|rows| !rows.is_empty()));
            gaps.join(news.gaps);
        }
        let rows_of = |rows: &Vec<table::Window>, group: &mut Group<_>| {
            group.rows.extend_from_slice(rows);
            Ok(())
        };
        outlet.deliver((table, &parts), rows_of, (next, gaps), look.stock.time)?;
    }
    Ok(())
}

fn is_due(due: &mut Instant, every: Duration) -> bool {
    let is_due = Instant::now() >= *due;
    *due += if is_due { every.max(due.elapsed()) } else { Duration::ZERO };
    is_due
}

struct Reading<'a> {
    cluster: &'a Cluster,
    look: &'a Look,
    first: Window,
    wants_finals: bool,
}

impl Reading<'_> {
    /// A region that is out of reach holds up no other. Its failure is returned beside the news.
    fn of_all(
        &self,
        regions: &mut BTreeMap<RegionId, Region>,
        ids: &BTreeMap<RegionId, Vec<u16>>,
    ) -> Result<(Vec<News>, Option<anyhow::Error>)> {
        let chosen = regions.iter_mut().filter_map(|(id, region)| Some((*id, &ids.get(id)?[..], region)));
        let (mut all, mut failure) = (Vec::new(), None);
        for some in Vec::from_iter(chosen).chunks_mut(REGIONS_AT_ONCE) {
            let outcomes = std::thread::scope(|scope| {
                let threads = Vec::from_iter(some.iter_mut().map(|(id, ids, region)| {
                    scope.spawn(|| {
                        let mut news = News::default();
                        (self.of_region((*id, ids), region, &mut news), news)
                    })
                }));
                Vec::from_iter(threads.into_iter().map(|it| it.join().expect("no reader panics")))
            });
            for (outcome, news) in outcomes {
                all.push(news);
                match outcome {
                    Err(error) if may_pass(&error) => failure = Some(error),
                    outcome => outcome?,
                }
            }
        }
        Ok((all, failure))
    }

    fn of_region(&self, (id, ids): (RegionId, &[u16]), region: &mut Region, news: &mut News) -> Result<()> {
        let Self { cluster: Cluster { client, scope, .. }, look, first, wants_finals } = *self;
        let has_lost = |windows: &Range<Window>| look.region_has_lost(id, windows);
        let has_overstay = |windows: &Range<Window>| look.region_has_overstay(id, windows);
        for range in region.unread((MOST_ROWS / look.members.len()) as u64) {
            let named = if ids.len() > MOST_IDS { &[][..] } else { ids };
            let pages = client.window_pages(*scope, named, range.clone(), Step::Window);
            for page in pages {
                region.on_page((id, ids), page?, (first, look.settled()), (has_lost, has_overstay), news);
            }
            region.on_read(range);
        }
        for range in region.awaiting_final(look.settled()).into_iter().filter(|_| wants_finals) {
            for page in client.window_pages(Scope::Regions, &[id], range, Step::Minute) {
                region.on_minutes(&page?, |windows| has_lost(windows) || has_overstay(windows));
            }
        }
        Ok(())
    }
}
