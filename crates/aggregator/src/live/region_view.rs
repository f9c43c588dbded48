//! A snapshot of one region, and the one place where totals become an [`Aggregate`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, Command, FeederFrequency, FeederOrder, MarkedLoad, StaleCause, Step};
use nordlicht_core::catalogue::{Miscount, settled_before};
use nordlicht_core::message::control::Standing;
use nordlicht_core::ranges::hull;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, Roster, Settings, Totals, lock};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, RegionId, WINDOW_MS, Window};
use serde::{Deserialize, Serialize};

use crate::cluster::copies::{Copies, first_with_devices, repeats_of};
use crate::live::delivery::{RecentHeadroom, Verdict};
use crate::live::feed::republished_from;
use crate::live::feeder_loads::LastLoads;
use crate::live::packed::HeldChunk;
use crate::query::unknown::Unknown;
use crate::window::balance::Balance;
use crate::window::certainty::{Certainty, Evidence, certainty};
use crate::window::chunk::{Chunk, ChunkKey, Grade, Logged, Row};
use crate::window::doubts::RegionDoubts;
use crate::window::layout::Enrolled;

/// What has left the gateways' ledgers is usually counted again this soon.
const COUNTED_WITHIN_WINDOWS: u64 = 5;
/// For each event of a stream, so that the end of an overload doesn't bring the next.
const LIFTED_AT_ONCE: usize = 200;
/// Or so many for each of its feeders, if that is more. Marks then go four times as fast as they came.
const LIFTED_OF_EACH: usize = 4;

pub fn is_partial(part: u64, whole: u64) -> bool {
    whole == 0 || part * 10 < whole * 9
}

pub struct RegionView {
    pub id: RegionId,
    pub time: ClusterTime,
    /// The newest window that has settled.
    pub current: Window,
    pub(crate) feeders: Arc<[FeederId]>,
    pub(crate) map: Arc<ClusterMap>,
    pub(crate) roster: Arc<Roster>,
    pub(crate) enrolled: Arc<Enrolled>,
    /// From this window on it may have missed an enrolment.
    pub(crate) roster_until: Window,
    pub(crate) copies: Arc<Copies>,
    pub(crate) chunks: BTreeMap<u64, HeldChunk>,
    /// What the gateways' streams leave open, by each feeder's place.
    pub(crate) doubts: RegionDoubts,
    pub(crate) started: Window,
    pub(crate) known_from: Window,
    /// The command with the highest fence, and how long ago it was signed.
    pub(crate) newest: Option<(Duration, Logged)>,
    /// What the controller said with it.
    pub(crate) standing: Arc<Standing>,
    pub(crate) recent_headroom: RecentHeadroom,
    pub(crate) loads: LastLoads,
    /// A window that is not stale has every reading that was acked before this time.
    pub acks_counted_to: Mono,
    /// Those that were acked since are of this window, or a later one.
    pub(crate) open_from: Window,
    pub(crate) cache: Cache,
}

/// What is said of the region as a whole. Every aggregator with a client asks for the same.
#[derive(Default)]
pub(crate) struct Cache {
    /// By place, with those that the catalogue adds.
    doubts: OnceLock<RegionDoubts>,
    is_in_touch: OnceLock<bool>,
    windows: Mutex<BTreeMap<Window, Aggregate>>,
    pub responses: Mutex<BTreeMap<Window, Response>>,
}

/// The feeders that make up one aggregate of each window: one, or all.
pub struct Group {
    id: u16,
    scope: Scope,
    places: Range<usize>,
}

impl Group {
    pub(crate) fn is_region(&self) -> bool {
        self.scope == Scope::Regions
    }
}

/// One row, from memory, from disk, or added up from both.
#[derive(Clone)]
pub(crate) struct Found {
    pub row: Arc<Row>,
    /// The grade of the part for which the disk vouches.
    pub stored: Grade,
    /// Why the gateways can't give all readings of that part, by place. It may be left empty if they can.
    pub lacks: Vec<Option<StaleCause>>,
    /// The rest.
    pub live: Option<Range<Window>>,
}

impl RegionView {
    /// The region as a whole, or those of `ids` that are its feeders.
    pub fn groups(&self, scope: Scope, ids: &[u16]) -> Vec<Group> {
        let one = |&id: &u16| {
            let place = self.feeders.binary_search(&id).ok()?;
            Some(Group { id, scope, places: place..place + 1 })
        };
        match scope {
            Scope::Regions => vec![Group { id: self.id, scope, places: 0..self.feeders.len() }],
            Scope::Feeders => ids.iter().filter_map(one).collect(),
        }
    }

    /// Of the windows in memory, by each feeder's place.
    fn doubts(&self) -> &RegionDoubts {
        // A start at a tentative time is dated at the backup, and yet has seen nothing of the undone time.
        let undone =
            self.copies.catalogue().and_then(|it| it.undone().last()).filter(|it| it.end != Window::NEVER);
        let started = undone.map_or(self.started, |it| it.end.max(self.started));
        // A doubt of what has left the ledgers is no doubt of later windows.
        let settled = republished_from(self.time.window()).min(started);
        let parts = [self.memory_from().max(settled)..started, self.memory_from()..settled];
        self.cache.doubts.get_or_init(|| {
            let mut all = self.doubts.clone();
            for windows in parts.iter().filter(|it| !it.is_empty()) {
                let Some(cause_of) = self.copies.may_have_forgotten(windows, self.started) else { continue };
                for (place, &feeder) in self.feeders.iter().enumerate() {
                    cause_of(feeder)
                        .into_iter()
                        .for_each(|cause| all.add(place, cause, Window(0)..windows.end));
                }
            }
            all
        })
    }

    /// Whether it has been sent all that the running gateways have published, so that no other owner can know more.
    pub fn is_in_touch(&self) -> bool {
        let horizon = self.time.window().minus(HORIZON_WINDOWS);
        let is_in_touch =
            || self.roster_until == Window::NEVER && self.doubts.iter().all(|it| it.is_in_touch(horizon));
        *self.cache.is_in_touch.get_or_init(is_in_touch)
    }

    /// The first window in which it may have had a device.
    pub(crate) fn first_enrolled(&self) -> Window {
        first_with_devices(&self.copies, self.id, self.roster.first_enrolled(&self.feeders))
    }

    /// The windows from before it took the region that the gateways have yet to publish or count again.
    pub(crate) fn refilling(&self) -> Range<Window> {
        settled_before(self.time.window().minus(COUNTED_WITHIN_WINDOWS).max(self.started))..self.known_from
    }

    /// Whatever memory holds of a window, known to be whole or not. It has cells only while live views need them.
    pub(crate) fn held(&self, window: Window) -> Option<&Arc<Row>> {
        let key = ChunkKey::containing(Step::Window, window);
        Some(&self.chunks.get(&key.number)?.chunk.rows[key.row_of(window)].1)
    }

    /// Whether memory has every command of a window.
    pub(crate) fn is_logged(&self, window: Window) -> bool {
        let chunk = self.chunks.get(&ChunkKey::containing(Step::Window, window).number);
        chunk.is_some_and(|held| held.chunk.is_logged(window))
    }

    /// `unpacked` keeps the chunk that was needed last.
    pub(crate) fn found(&self, window: Window, unpacked: &mut Option<Arc<Chunk>>) -> Option<Found> {
        let key = ChunkKey::containing(Step::Window, window);
        let held = self.chunks.get(&key.number).filter(|_| window >= self.known_from)?;
        unpacked.take_if(|chunk| chunk.key != key);
        let row = unpacked.get_or_insert_with(|| held.unpacked()).rows[key.row_of(window)].1.clone();
        Some(Found { row, stored: Grade::Final, lacks: Vec::new(), live: Some(window..window.plus(1)) })
    }

    pub(crate) fn held_from(&self) -> Window {
        self.chunks.values().next().map_or(Window::NEVER, |held| held.chunk.key.windows().start)
    }

    /// The first window that is answered from memory.
    pub(crate) fn memory_from(&self) -> Window {
        self.held_from().max(self.known_from)
    }

    /// The aggregates of one window in memory.
    pub fn window(&self, groups: &[Group], window: Window) -> Result<Vec<Aggregate>, Unknown> {
        let found = self.found(window, &mut None).ok_or(Unknown::Refilling)?;
        let mut all = self.aggregates(groups, window..window.plus(1), &found);
        Ok(match groups {
            [Group { scope: Scope::Regions, .. }] => {
                vec![
                    *lock(&self.cache.windows)
                        .entry(window)
                        .or_insert_with(|| all.next().expect("one group")),
                ]
            }
            _ => all.collect(),
        })
    }

    /// What a subscriber doesn't know of `windows`, if an earlier view has told it of those up to some window.
    /// It began with window `first`.
    pub fn news(
        &self,
        groups: &[Group],
        (windows, first): (Range<Window>, Window),
        before: Option<(&Self, &[Group], Window)>,
    ) -> Vec<Aggregate> {
        let marked_alike_until = before.map_or(Window(0), |(old, ..)| self.marked_alike_until(old));
        let mut news = Vec::new();
        for window in (windows.start.0..windows.end.0).map(Window) {
            let old = before.filter(|(.., told)| window <= *told);
            let same = |old: &Self| {
                window < marked_alike_until
                    && old.held(window).map(Arc::as_ptr) == self.held(window).map(Arc::as_ptr)
            };
            if old.is_some_and(|(old, ..)| if window < old.known_from { window < first } else { same(old) }) {
                continue;
            }
            let told = old.and_then(|(old, groups, _)| old.window(groups, window).ok()).unwrap_or_default();
            let now = self.window(groups, window).unwrap_or_default().into_iter().enumerate();
            news.extend(now.filter(|(place, new)| told.get(*place) != Some(new)).map(|(_, new)| new));
        }
        news
    }

    /// The range that holds every window which has gained readings since the view `old`, and which [`Self::news`] leaves out:
    /// those before `end`, and those before `first` that `old` didn't know. Without such a view, any window may have.
    pub fn revised_since(&self, old: Option<&Self>, (end, first): (Window, Window)) -> Option<Range<Window>> {
        let Some(old) = old.filter(|old| old.started == self.started) else { return Some(Window(0)..end) };
        let mut revised = self.chunks.iter().flat_map(|(number, held)| {
            let before = old.chunks.get(number).map(|held| &held.edits).filter(|edits| **edits != held.edits);
            let rows = before.into_iter().flatten().zip(&held.edits).zip(held.chunk.key.row_starts());
            rows.filter(|((before, now), window)| before != now && *window < end).map(|(_, window)| window)
        });
        let edited = revised.next().map(|oldest| oldest..revised.last().unwrap_or(oldest).plus(1));
        let uncovered = Some(self.known_from..old.known_from.min(first.max(end))).filter(|it| !it.is_empty());
        edited.into_iter().chain(uncovered).reduce(|a, b| hull(&a, &b))
    }

    /// Some of the `marked` windows whose marks have no cause any more, oldest first.
    pub fn lifted(&self, groups: &[Group], marked: &[(u16, Range<Window>)]) -> Vec<Aggregate> {
        let (mut due, at_once) = (Vec::new(), LIFTED_AT_ONCE.max(LIFTED_OF_EACH * groups.len()));
        for group in groups {
            let is_clear = |window: &Window| {
                (self.memory_from()..self.roster_until).contains(window)
                    && group.places.clone().all(|place| self.doubts()[place].of(*window).next().is_none())
                    && !self.copies.awaits_comparison(&(*window..window.plus(1)))
                    && !self.copies.may_have_undone(&(*window..window.plus(1)), |_| false)
            };
            let own = marked[marked.partition_point(|(id, _)| *id < group.id)..].iter();
            for (_, windows) in own.take_while(|(id, _)| *id == group.id) {
                // A cause that lasts has one stretch of them, at either end or in the middle.
                let all = || (windows.start.0..windows.end.0).map(Window);
                let most = at_once / groups.len();
                let mut clear = Vec::from_iter(all().take(most).take_while(is_clear));
                if clear.is_empty() {
                    clear.extend(all().rev().take(most).take_while(is_clear));
                }
                due.extend(clear.into_iter().map(|window| (window, group)));
            }
        }
        due.sort_by_key(|(window, _)| *window);
        let mut unpacked = None;
        let aggregate = |&(window, group): &(Window, &Group)| {
            let found = self.found(window, &mut unpacked)?;
            self.aggregates(std::slice::from_ref(group), window..window.plus(1), &found).next()
        };
        due.iter().take(at_once).filter_map(aggregate).collect()
    }

    /// The aggregates of earlier windows in memory differ only if their rows do.
    fn marked_alike_until(&self, other: &Self) -> Window {
        let basis = |it: &Self| {
            let catalogue = it.copies.catalogue().map(|catalogue| catalogue.version);
            let Settings { restored_to, time_unsure, .. } = &it.map.settings;
            (*restored_to, time_unsure.clone(), it.roster.version, catalogue, it.roster_until)
        };
        if basis(self) == basis(other) { self.doubts().first_difference(other.doubts()) } else { Window(0) }
    }

    /// Whether an earlier life may have shown more than this stale window from the disk, which running gateways are
    /// about to give again.
    pub(crate) fn may_have_fallen(&self, group: &Group, shown: &Aggregate, found: &Found) -> bool {
        let windows = shown.window()..Window::of_ms(shown.window_end);
        let mut short = group.places.clone().filter(|place| !found.row.sound.contains(*place));
        shown.stale
            && found.stored < Grade::Open
            && windows.start < self.started
            && short.any(|place| self.copies.will_count(self.feeders[place], &windows))
    }

    /// Whether a restore may have undone an enrolment that counted in `windows`.
    fn may_be_undone(&self, group: &Group, windows: &Range<Window>, row: &Row) -> bool {
        let mut strangers = row.cells.iter().skip(self.feeders.len()).filter(|_| group.is_region());
        let is_repeated = |undone: &Range<Window>| {
            let mut feeders = self.feeders[group.places.clone()].iter();
            feeders.any(|feeder| self.roster.feeders()[usize::from(*feeder)].changes_in(repeats_of(undone)))
        };
        // Later windows can get the backlog of a device on a seat that it didn't have then.
        let is_mended = |it: &Miscount| {
            windows.end <= it.windows.end.minus(HORIZON_WINDOWS) && it.is_recounted(&self.roster)
        };
        let concerns = |it: &Miscount| {
            (if group.is_region() { &it.regions } else { &it.feeders }).contains(&group.id) && !is_mended(it)
        };
        strangers.any(|cell| cell.readings > 0)
            || self.copies.has_undone(windows, concerns)
            || self.copies.may_have_undone(windows, is_repeated)
    }

    pub(crate) fn aggregates<'a>(
        &'a self,
        groups: &'a [Group],
        windows: Range<Window>,
        found: &'a Found,
    ) -> impl Iterator<Item = Aggregate> + 'a {
        groups.iter().map(move |group| {
            let (mut readings, mut devices, mut enrolled) = (0, 0, 0);
            let (mut watt_eighths, mut frequency_sum_mhz, mut with_frequency) = (0, 0, 0);
            let all = &found.row.cells;
            let cells = &all[group.places.start.min(all.len())..group.places.end.min(all.len())];
            for cell in cells {
                readings += u64::from(cell.readings);
                devices += u64::from(cell.devices);
                watt_eighths += cell.watt_eighths;
                frequency_sum_mhz += cell.frequency_sum_mhz;
                with_frequency += u64::from(cell.with_frequency());
            }
            let is_counted = found.live.is_none() && found.stored == Grade::Final;
            let is_uncompared = !is_counted && self.copies.awaits_comparison(&windows);
            let roster = match is_uncompared || self.may_be_undone(group, &windows, &found.row) {
                true => Some(StaleCause::Restore),
                false => (windows.end > self.roster_until
                    || self.copies.has_overstays(&self.feeders[group.places.clone()], &windows))
                .then_some(StaleCause::Roster),
            };
            let mut least = if is_counted { Certainty::Final } else { Certainty::Open };
            // Without any doubt, one feeder stands for all whose count is plausible.
            let is_doubted = |live: &Range<Window>| {
                self.doubts().iter().any(|it| it.causes(live.clone()).next().is_some())
            };
            let is_count_doubted =
                is_counted && self.copies.catalogue().is_some_and(|it| it.doubts_counts(&windows));
            let are_alike = group.is_region()
                && !is_count_doubted
                && found.stored >= Grade::Open
                && found.lacks.is_empty()
                && !found.live.as_ref().is_some_and(is_doubted);
            for place in group.places.clone() {
                let own = self.enrolled.during(place, windows.clone());
                let is_sound = found.stored == Grade::Stale && found.row.sound.contains(place);
                enrolled += own;
                if are_alike
                    && place > group.places.start
                    && all.get(place).is_none_or(|it| u64::from(it.devices) <= own)
                {
                    continue;
                }
                // No reading is missing where every device has one.
                if is_count_doubted && u64::from(found.row.cell(place).devices) < own {
                    let doubt = self.copies.doubt_of_count(self.feeders[place], &windows);
                    least = doubt.map_or(least, |cause| least.min(Certainty::Stale(cause)));
                }
                least = least.min(certainty(Evidence {
                    totals: found.row.cell(place),
                    enrolled: own,
                    roster,
                    stored: if is_sound { Grade::Open } else { found.stored },
                    lack: found.lacks.get(place).copied().flatten(),
                    live: found.live.clone(),
                    doubts: &self.doubts()[place],
                }));
            }
            let stale_cause = if let Certainty::Stale(cause) = least { Some(cause) } else { None };
            let mut aggregate = Aggregate {
                id: group.id,
                window_start: windows.start.start_ms(),
                window_end: windows.end.start_ms(),
                coverage: share(devices, enrolled),
                partial: is_partial(cells.iter().map(Totals::covered_eighths).sum(), 8 * enrolled),
                stale: stale_cause.is_some(),
                stale_cause,
                time_unsure: self.map.settings.is_time_unsure(&windows),
                late: (self.copies.catalogue())
                    .is_some_and(|it| it.has_late(&self.feeders[group.places.clone()], &windows)),
                is_final: least == Certainty::Final,
                revision: readings,
                frequency_hz: (with_frequency > 0)
                    .then(|| frequency_sum_mhz as f64 / (with_frequency * 1000) as f64),
                power_w: watt_eighths as f64 / (8 * (windows.end.0 - windows.start.0)) as f64,
                devices,
                enrolled,
                conflicts: cells.iter().map(|cell| u64::from(cell.conflicts)).sum(),
                watt_eighths,
                frequency_sum_mhz,
                ..Aggregate::default()
            };
            break_down(&mut aggregate, cells.iter());
            if let (Scope::Regions, Some(balance)) = (group.scope, &found.row.balance) {
                // Like silent devices, windows that have no balance add nothing to the means.
                add_balance(
                    &mut aggregate,
                    &Balance { windows: (windows.end.0 - windows.start.0) as u32, ..*balance },
                );
            }
            aggregate
        })
    }
}

fn break_down<'a>(aggregate: &mut Aggregate, cells: impl Iterator<Item = &'a Totals> + Clone) {
    let (mut watt_eighths, mut mode_eighths) = ([0; 4], [0; 3]);
    let in_median = cells.clone().map(Totals::devices_in_median).sum::<u64>();
    aggregate.median_partial = aggregate.partial || 10 * in_median < 9 * aggregate.enrolled;
    for cell in cells.clone() {
        if !cell.has_breakdown() {
            return;
        }
        watt_eighths.iter_mut().zip(cell.class_watt_eighths()).for_each(|(sum, part)| *sum += part);
        let parts = cell.breakdown.mode_eighths.map(u64::from);
        mode_eighths.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
    }
    let median_mhz = Totals::median_mhz(cells);
    aggregate.median_hz = median_mhz.map(|mhz| f64::from(mhz) / 1000.0);
    aggregate.following = Some(share(mode_eighths[0], 8 * aggregate.enrolled));
    [aggregate.following_devices, aggregate.faulty_devices, aggregate.overruling_devices] =
        mode_eighths.map(|eighths| Some(eighths as f64 / 8.0));
    let eighths = 8 * (aggregate.window_end - aggregate.window_start) / WINDOW_MS;
    aggregate.class_power_w = Some(watt_eighths.map(|sum| sum as f64 / eighths as f64).into());
}

fn add_balance(aggregate: &mut Aggregate, balance: &Balance) {
    aggregate.set_headroom_coverage(Some(share(balance.eighths, 8 * aggregate.enrolled)));
    let reserve_w = balance.reserve_w();
    [aggregate.reserve_up_w, aggregate.reserve_down_w] = [0, 1].map(|way| Some(reserve_w?[way]));
    let Some(all) = balance.mean(balance.total()) else { return };
    (aggregate.asked_w, aggregate.delivered_w) = (all.asked_w, Some(all.delivered_w));
    aggregate.class_balance =
        reserve_w.map(|_| balance.classes.map(|class| balance.mean(class).unwrap_or_default()).into());
}

/// Rounded down to millionths. 0 of nothing.
pub(crate) fn share(part: u64, whole: u64) -> f64 {
    (part.min(whole) * 1_000_000).checked_div(whole).unwrap_or(0) as f64 / 1e6
}

/// What only a region's owners know of its state.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Response {
    /// That of the newest command.
    pub epoch: u64,
    /// The newest, unless there has been none for a while.
    pub command: Option<Command>,
    /// There is none, and the log doesn't show that none was signed.
    pub commands_stale: bool,
    pub not_following: bool,
    pub disagreeing_feeders: Vec<FeederFrequency>,
    pub limited_feeders: Vec<FeederOrder>,
    /// That of `command`.
    pub standing: Standing,
    pub dispatch_missed: bool,
    /// The devices are measured not to give what the products and a stream ask, beyond the errors of their baselines.
    pub products_missed: bool,
    /// Feeders with devices whose window is partial.
    pub partial_feeders: usize,
    /// Whether the dispatch is known to be met, and the products. Between aggregators, these follow all parts of an answer.
    #[serde(skip)]
    pub confirmed: [bool; 2],
    /// They follow the parts too. An owner of release 0.5.1 has none.
    #[serde(skip)]
    pub marked_loads: Option<Vec<MarkedLoad>>,
    /// The most watts that a feeder may draw or feed in once no device holds an order, where that is beyond its limit
    /// or rests on unheard devices. They follow last, and an owner of release 0.6.0 has none.
    #[serde(skip)]
    pub loads_left_alone: Option<Vec<(u16, u64)>>,
}

impl Response {
    /// On the dispatch, and on the products with any stream.
    pub fn verdicts(&self) -> [Verdict; 2] {
        [(self.dispatch_missed, self.confirmed[0]), (self.products_missed, self.confirmed[1])].map(|it| {
            match it {
                (true, _) => Verdict::Missed,
                (_, true) => Verdict::Met,
                _ => Verdict::Unconfirmed,
            }
        })
    }
}
