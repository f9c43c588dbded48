//! A snapshot of an aggregator, and the one place where totals become an [`Aggregate`].

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use nordlicht_core::frequency::Spread;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Totals};
use nordlicht_wire::{RegionId, WINDOW_MS, Window};

use crate::balance::Balance;
use crate::census::Census;
use crate::chunk::{Chunk, ChunkKey, Grade, Row};
use crate::client::Scope;
use crate::cluster::Cluster;
use crate::copies::Copies;
use crate::reader::Unknown;
use crate::recent::grade;
use crate::reply::{Aggregate, LiveEvent, Step};
use crate::touch::{Touch, Touches};

/// A live stream repeats the revisions of this many windows: 10 seconds.
const LIVE_WINDOWS: u64 = 50;

pub fn is_partial(devices: u64, enrolled: u64) -> bool {
    enrolled == 0 || devices * 10 < enrolled * 9
}

pub struct View {
    pub me: NodeId,
    pub(crate) now: Mono,
    pub time: ClusterTime,
    pub map: Arc<ClusterMap>,
    pub(crate) census: Arc<Census>,
    pub(crate) chunks: BTreeMap<u64, Arc<Chunk>>,
    pub(crate) touches: Touches,
    pub(crate) started: Window,
    pub(crate) known_from: Window,
    /// The newest window that has settled.
    pub current: Window,
    pub(crate) cluster: Cluster,
    pub copies: Copies,
    /// From then on, a token may have been revoked without this aggregator knowing.
    pub tokens_until: Mono,
}

/// The feeders or regions that a query asks for.
pub struct Selection(Vec<Group>);

struct Group {
    id: u16,
    scope: Scope,
    feeders: Vec<usize>,
    touch: Touch,
}

impl Selection {
    pub fn count(&self) -> usize {
        self.0.len()
    }

    pub fn ids(&self) -> impl Iterator<Item = u16> {
        self.0.iter().map(|group| group.id)
    }
}

/// One row, from memory, from disk, or added up from both.
#[derive(Clone)]
pub(crate) struct Found {
    pub row: Arc<Row>,
    /// The grade of the part from disk.
    pub stored: Grade,
    /// The first and last window of the part from memory, whose grade differs from feeder to feeder.
    pub live: Option<(Window, Window)>,
}

impl View {
    pub fn region_count(&self) -> RegionId {
        self.map.settings.regions.len() as RegionId
    }

    /// All of `scope` if `ids` is empty. The error is an id that doesn't exist.
    pub fn select(&self, scope: Scope, ids: &[u16]) -> Result<Selection, u16> {
        let rolls = self.census.roster.feeders();
        let count = if scope == Scope::Regions { self.region_count().into() } else { rolls.len() };
        let mut groups: Vec<_> = (0..count)
            .map(|id| Group { id: id as u16, scope, feeders: Vec::new(), touch: Touch::ALL })
            .collect();
        let recent = self.memory_from()..self.started;
        for (feeder, (roll, placement)) in rolls.iter().zip(&self.map.placements).enumerate() {
            let id = if scope == Scope::Regions { roll.region.into() } else { feeder };
            if let Some(group) = groups.get_mut(id) {
                group.feeders.push(feeder);
                group.touch = group.touch.and(self.touches.of(feeder as u16, placement.owner));
                if self.copies.may_have_forgotten(feeder as u16, &recent, self.started) {
                    group.touch = group.touch.and(Touch { from: self.started, ..Touch::ALL });
                }
            }
        }
        let mut wanted = vec![ids.is_empty(); count];
        for id in ids {
            *wanted.get_mut(usize::from(*id)).ok_or(*id)? = true;
        }
        groups.retain(|group| wanted[usize::from(group.id)]);
        Ok(Selection(groups))
    }

    /// Whatever memory holds of a window, known to be whole or not.
    pub(crate) fn held(&self, window: Window) -> Option<&Arc<Row>> {
        let key = ChunkKey::containing(Step::Window, window);
        Some(&self.chunks.get(&key.number)?.rows[key.row_of(window)].1)
    }

    /// Whether memory has every command of a window.
    pub(crate) fn is_logged(&self, window: Window) -> bool {
        let chunk = self.chunks.get(&ChunkKey::containing(Step::Window, window).number);
        chunk.is_some_and(|chunk| chunk.is_logged(window))
    }

    pub(crate) fn found(&self, window: Window) -> Option<Found> {
        let row = self.held(window).filter(|_| window >= self.known_from)?.clone();
        Some(Found { row, stored: Grade::Final, live: Some((window, window)) })
    }

    /// The first window that is answered from memory.
    pub(crate) fn memory_from(&self) -> Window {
        let first = self.chunks.values().next().map_or(Window::NEVER, |chunk| chunk.key.windows().start);
        first.max(self.known_from)
    }

    /// The aggregates of one window in memory.
    pub fn window(&self, selection: &Selection, window: Window) -> Result<Vec<Aggregate>, Unknown> {
        let found = self.found(window).ok_or(Unknown::Refilling)?;
        Ok(self.aggregates(selection, window..window.plus(1), &found).collect())
    }

    /// What a subscriber who was last told of `before` doesn't know yet.
    pub fn news(&self, selection: &Selection, before: Option<(&Self, &Selection)>) -> LiveEvent {
        let first =
            before.map_or(self.current, |(old, _)| old.known_from.max(self.current.minus(LIVE_WINDOWS)));
        let same_touch = before.is_some_and(|(old, _)| old.touches == self.touches);
        let mut windows = Vec::new();
        for window in (first.0..=self.current.0).map(Window) {
            let old = before.filter(|(old, _)| window <= old.current);
            let same = |old: &Self| {
                same_touch && old.held(window).map(Arc::as_ptr) == self.held(window).map(Arc::as_ptr)
            };
            if old.is_some_and(|(old, _)| same(old)) {
                continue;
            }
            let told =
                old.and_then(|(old, selection)| old.window(selection, window).ok()).unwrap_or_default();
            let now = self.window(selection, window).unwrap_or_default().into_iter().enumerate();
            windows.extend(now.filter(|(place, new)| told.get(*place) != Some(new)).map(|(_, new)| new));
        }
        LiveEvent { window_end: self.current.end_ms(), windows }
    }

    pub(crate) fn aggregates<'a>(
        &'a self,
        selection: &'a Selection,
        windows: Range<Window>,
        found: &'a Found,
    ) -> impl Iterator<Item = Aggregate> + 'a {
        selection.0.iter().map(move |group| {
            let (mut readings, mut devices, mut enrolled) = (0, 0, 0);
            let (mut watt_eighths, mut frequency_sum_mhz) = (0, 0);
            for &feeder in &group.feeders {
                let cell = found.row.cell(feeder);
                readings += u64::from(cell.readings);
                devices += u64::from(cell.devices);
                watt_eighths += cell.watt_eighths;
                frequency_sum_mhz += cell.frequency_sum_mhz;
                enrolled += self.census.device_windows(feeder, windows.clone());
            }
            let partial = is_partial(devices, enrolled);
            let live = found.live.map(|live| match partial && live.1 >= group.touch.unheard_from {
                true => Grade::Stale,
                false => grade(group.touch, live, self.time.window()),
            });
            let grade = live.into_iter().fold(found.stored, Grade::and);
            // More devices than are enrolled means that the gateway has a newer roster than this node.
            let mut aggregate = Aggregate {
                id: group.id,
                window_start: windows.start.start_ms(),
                window_end: windows.end.start_ms(),
                coverage: share(devices, enrolled),
                partial,
                stale: grade <= Grade::Stale || devices > enrolled,
                is_final: grade == Grade::Final,
                revision: readings,
                frequency_hz: (readings > 0).then(|| frequency_sum_mhz as f64 / (readings * 1000) as f64),
                power_w: watt_eighths as f64 / (8 * (windows.end.0 - windows.start.0)) as f64,
                devices,
                enrolled,
                watt_eighths,
                frequency_sum_mhz,
                ..Aggregate::default()
            };
            aggregate.break_down(group.feeders.iter().filter_map(|&feeder| found.row.cells.get(feeder)));
            if group.scope == Scope::Regions {
                found
                    .row
                    .balances
                    .get(usize::from(group.id))
                    .inspect(|balance| aggregate.add_balance(balance));
            }
            aggregate
        })
    }
}

impl Aggregate {
    fn break_down<'a>(&mut self, cells: impl Iterator<Item = &'a Totals> + Clone) {
        let (mut watt_eighths, mut mode_eighths) = ([0; 4], [0; 3]);
        for cell in cells.clone() {
            if !cell.has_breakdown() {
                return;
            }
            watt_eighths.iter_mut().zip(cell.class_watt_eighths()).for_each(|(sum, part)| *sum += part);
            let parts = cell.breakdown.mode_eighths.map(u64::from);
            mode_eighths.iter_mut().zip(parts).for_each(|(sum, part)| *sum += part);
        }
        let median_mhz = Spread::merged(cells.map(|cell| cell.breakdown.spread)).median_mhz();
        self.median_hz = median_mhz.map(|mhz| f64::from(mhz) / 1000.0);
        self.following = Some(share(mode_eighths[0], 8 * self.enrolled));
        [self.following_devices, self.faulty_devices, self.overruling_devices] =
            mode_eighths.map(|eighths| Some(eighths as f64 / 8.0));
        let eighths = 8 * (self.window_end - self.window_start) / WINDOW_MS;
        self.class_power_w = Some(watt_eighths.map(|sum| sum as f64 / eighths as f64).into());
    }

    fn add_balance(&mut self, balance: &Balance) {
        let Some(all) = balance.mean(balance.total()) else { return };
        self.headroom_coverage = Some(share(balance.eighths, 8 * self.enrolled));
        (self.reserve_up_w, self.reserve_down_w) = (Some(all.reserve_up_w), Some(all.reserve_down_w));
        (self.asked_w, self.delivered_w) = (all.asked_w, Some(all.delivered_w));
        self.class_balance =
            Some(balance.classes.map(|class| balance.mean(class).unwrap_or_default()).into());
    }
}

/// Rounded down to millionths. 0 of nothing.
fn share(part: u64, whole: u64) -> f64 {
    (part.min(whole) * 1_000_000).checked_div(whole).unwrap_or(0) as f64 / 1e6
}
