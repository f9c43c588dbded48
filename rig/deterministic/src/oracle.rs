//! Knows what really happened, and checks the promises against it.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_api::reply::Aggregate;
use nordlicht_core::totals::Counter;
use nordlicht_core::{NodeId, Totals};
use nordlicht_device::{DeviceTime, Event, Order};
use nordlicht_lease::Grant;
use nordlicht_store::{Block, Row};
use nordlicht_wire::{
    CommandHead, DeviceId, Epoch, FeederId, Fence, MAX_HOLD_MS, Reading, Refusal, RegionId, SeatId, Window,
};

use crate::book::Book;
use crate::constants::REGIONS;
use crate::copies::Copies;
use crate::fleet::factory_id;
use crate::heard::{ALLOWED, Heard};
use crate::plan::Plan;
use crate::reached::Reached;
use crate::twin::FIRST_TWIN;
use crate::{MS, Micros};
use nordlicht_core::message::control::NO_ESTIMATE;

/// No command rests on an older reading of a slow meter. That is 3 s, and the errors of the clocks.
const SLOW_FRESH: Micros = 3100 * MS;

/// A feeder, window, seat and slot. A device has one reading for each.
type Position = (FeederId, Window, SeatId, u8);

/// How much a run did, which shows that its checks had something to check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub acked: u64,
    /// Those of them that were carried.
    pub carried: u64,
    /// Readings that their devices gave up without a verdict.
    pub aged_out: u64,
    pub live_batches: u64,
    pub history: Reached,
    pub applied: u64,
    pub epochs: u64,
    pub removals: u64,
    /// For how long an aggregator called some feeder short of a copy, while faults were in force.
    pub one_copy_us: u64,
    /// How often an aggregator said of a feeder that only the comparison of its copies was missing.
    pub uncompared: u64,
    /// Readings that were refused because an earlier boot or a twin had their slot.
    pub rivals: u64,
    /// Windows of devices that end with two readings for a slot, or with two intervals.
    pub conflicts: u64,
    /// Totals that were published when their windows were old enough to be final, and those that no word had foretold.
    pub late_totals: u64,
    pub unforetold_totals: u64,
    /// Windows that a gateway named as withheld, once for each time.
    pub withheld: u64,
    /// From a lone fault to the first applied command of the last region to change hands, or 0.
    pub takeover_us: u64,
    /// The longest that a device with an honest meter acted the wrong way.
    pub wrong_way_us: u64,
    /// The longest time from a timed step until 99% of a region's devices had made half of its change.
    pub edge_us: u64,
    /// The most devices at once that ran without a command, from when steps are timed.
    pub reverted: u64,
    /// Activations on a calm grid, while stuck meters were most of those heard.
    pub misled_commands: u64,
    /// Commands that rest on slow meters' readings alone.
    pub voteless_commands: u64,
    /// Loads in which every device had fallen silent, until the faults were over.
    pub silent_loads: u64,
    /// Those of them that had the headroom which the devices had claimed.
    pub reported_silent_loads: u64,
}

#[derive(Clone, Copy, Debug)]
struct Sampled {
    row: Row,
    copies: Copies,
    acked: bool,
    acked_at: Micros,
}

impl Sampled {
    fn new(row: Row) -> Self {
        Self { row, copies: Copies::default(), acked: false, acked_at: Micros::MAX }
    }
}

#[derive(Default)]
pub struct Oracle {
    pub tally: Tally,
    /// The first broken promise.
    pub failure: Option<String>,
    /// Set in a story, which destroys more than one disk. The book then takes the place of the checks of readings here.
    pub book: Option<Book>,
    pub majority: usize,
    /// When a meter of each region that doesn't vote last had a new value.
    pub slow_meters_read: BTreeMap<RegionId, Micros>,
    /// See [`Plan::loses_time`] and [`Plan::misdates`].
    pub loses_time: bool,
    pub misdates: bool,
    /// The homes that have twins, and their readings that those have yet to match.
    pub twinned: BTreeMap<DeviceId, Vec<Reading>>,
    pub heard: Heard,
    pub reigns: BTreeMap<RegionId, Reigns>,
    /// All that were sampled. Twins, and devices whose time has resumed too soon, give a slot several.
    readings: BTreeMap<Position, Vec<Sampled>>,
    promises: BTreeMap<(RegionId, u64, NodeId, u64), BTreeSet<u16>>,
    /// Each epoch that a majority has granted, and to whom.
    leases: BTreeMap<(RegionId, u64), (NodeId, u64)>,
    issued: BTreeMap<(RegionId, Fence), Micros>,
    highest: BTreeMap<DeviceId, Fence>,
    /// The highest revision that any aggregator has shown.
    shown: BTreeMap<(FeederId, Window), u64>,
}

fn row_of(reading: &Reading) -> (Position, Row) {
    let Reading { head, values } = *reading;
    let (window, seat) = (head.window(), head.seat.index);
    let row = Row { window, seat, offset_ms: head.offset_ms(), interval: head.interval, values };
    ((head.seat.feeder, window, seat, head.slot()), row)
}

fn rows_of(block: &Block) -> impl Iterator<Item = (Position, Row)> {
    let (feeder, mut rows) = (block.feeder(), Vec::new());
    block.rows(&mut rows).expect("a parsed block decodes");
    rows.into_iter().map(move |row| ((feeder, row.window, row.seat, row.slot()), row))
}

impl Oracle {
    pub fn require(&mut self, holds: bool, now: Micros, failure: impl FnOnce() -> String) {
        if !holds && self.failure.is_none() {
            self.failure = Some(format!("at {} ms, {}", now / MS, failure()));
        }
    }

    pub fn on_synced(&mut self, now: Micros, gateway: u16, block: &Block) {
        for (position, row) in rows_of(block) {
            let genuine = self.sampled(position, row).map(|it| it.copies.gain(now, gateway)).is_some();
            self.require(genuine, now, || format!("gateway {gateway} invented {row:?}"));
        }
    }

    fn sampled(&mut self, position: Position, row: Row) -> Option<&mut Sampled> {
        self.readings.get_mut(&position)?.iter_mut().find(|it| it.row == row)
    }

    fn of_window(&self, feeder: FeederId, window: Window) -> impl Iterator<Item = &Sampled> {
        self.readings.range((feeder, window, 0, 0)..(feeder, window.plus(1), 0, 0)).flat_map(|(_, all)| all)
    }

    /// Each acked reading's feeder and window, and a bit for each gateway that has it.
    pub fn acked(&self) -> impl Iterator<Item = (FeederId, Window, u8)> {
        self.readings.iter().flat_map(|(&(feeder, window, ..), all)| {
            all.iter().filter(|it| it.acked).map(move |it| (feeder, window, it.copies.holders()))
        })
    }

    /// How many of a window's readings had been acked by then.
    pub fn acked_by(&self, at: Micros, feeder: FeederId, window: Window) -> u64 {
        self.of_window(feeder, window).filter(|sampled| sampled.acked_at < at).count() as u64
    }

    /// Those of a window's stored readings that are not carried, in rising order.
    pub fn stored_frequencies(&self, feeder: FeederId, window: Window) -> Vec<u16> {
        let new = self.of_window(feeder, window).filter(|it| it.copies.exist() && !it.row.values.is_carried);
        let mut all = Vec::from_iter(new.filter_map(|it| it.row.values.frequency()));
        all.sort_unstable();
        all
    }

    /// The gateway holds these blocks and no others. A power cut may have kept writes that were never fsynced.
    pub fn on_disk(&mut self, now: Micros, gateway: u16, blocks: &[Block], unnoticed_until: Micros) {
        let (held, mut gone) = (BTreeSet::from_iter(blocks.iter().flat_map(rows_of)), None);
        for (position, all) in &mut self.readings {
            for sampled in all {
                if held.contains(&(*position, sampled.row)) {
                    sampled.copies.gain(now, gateway);
                } else {
                    sampled.copies.lose(gateway, unnoticed_until);
                }
                gone = gone.or((sampled.acked && !sampled.copies.exist()).then_some(*position));
            }
        }
        self.require(gone.is_none(), now, || format!("{gone:?} was acked, and is on no disk"));
    }

    pub fn on_device(
        &mut self,
        now: Micros,
        device: DeviceId,
        feeder: FeederId,
        clock: DeviceTime,
        event: Event,
    ) {
        if let Some(book) = &mut self.book {
            return book.on_device(now, factory_id(device), event);
        }
        let has_twin = self.twinned.contains_key(&(device % FIRST_TWIN));
        match event {
            Event::Sampled(reading) => {
                self.twinned.entry(device).and_modify(|unmatched| unmatched.push(reading));
                let (position, row) = row_of(&reading);
                let all = self.readings.entry(position).or_default();
                // No server can know of a reading that its device took with it when it lost power.
                let is_free = all.iter().all(|it| self.loses_time && !it.copies.exist());
                all.extend(all.iter().all(|it| it.row != row).then(|| Sampled::new(row)));
                self.require(is_free || self.misdates || device >= FIRST_TWIN, now, || {
                    format!("a slot was used twice: {reading:?}")
                });
            }
            Event::Acked(reading) => {
                self.tally.acked += 1;
                self.tally.carried += u64::from(reading.values.is_carried);
                let (position, row) = row_of(&reading);
                let sampled = self.sampled(position, row).expect("a device holds only what it has sampled");
                (sampled.acked, sampled.acked_at) = (true, sampled.acked_at.min(now));
                let copies = sampled.copies;
                self.require(copies.doubled && copies.exist(), now, || {
                    format!("acked with {copies:?}: {reading:?}")
                });
            }
            Event::Refused(reading, Refusal::Invalid) if self.misdates || has_twin => {
                self.tally.rivals += 1;
                let (position, row) = row_of(&reading);
                let has_other = |it: &Sampled| it.row != row && it.copies.have_existed();
                let mixes = |it: &Sampled| it.row.seat == row.seat && it.row.interval != row.interval;
                let taken = self.readings[&position].iter().any(has_other)
                    || self.of_window(feeder, row.window).any(mixes);
                self.require(taken, now, || format!("device {device} was refused its own slot: {reading:?}"));
            }
            Event::Refused(_, Refusal::TooOld | Refusal::FutureDated) if self.misdates => {}
            Event::Applied(order) => self.on_applied(now, device, feeder % REGIONS, clock, &order),
            Event::Refused(..) | Event::Rejected(_) => self.require(false, now, || format!("{event:?}")),
            Event::Forgotten(_) => self.tally.aged_out += 1,
            Event::Checked(_) | Event::Ignored(_) => {}
        }
    }

    fn on_applied(
        &mut self,
        now: Micros,
        device: DeviceId,
        region: RegionId,
        clock: DeviceTime,
        order: &Order,
    ) {
        self.tally.applied += 1;
        let fence = order.fence;
        let before = self.highest.insert(device, fence);
        self.require(before < Some(fence), now, || {
            format!("device {device} applied {fence:?} after {before:?}")
        });
        let newest =
            self.leases.range((region, 0)..(region + 1, 0)).next_back().map(|((_, epoch), _)| *epoch);
        self.require(newest == Some(fence.epoch.0), now, || {
            format!("{fence:?} was applied under lease {newest:?}")
        });
        if let Some((holder, _)) = self.leases.get(&(region, fence.epoch.0)) {
            self.reigns.entry(region).or_default().entry(fence.epoch.0).or_insert((*holder, now));
        }
        // By the slowest clock that a device may have.
        let held_until = now + (order.hold_until.0 - clock.0) * 1001 / 1000;
        let held = held_until - self.issued[&(region, fence)];
        self.require(held <= u64::from(MAX_HOLD_MS + 5) * MS, now, || {
            format!("{fence:?} holds for {held} µs")
        });
    }

    pub fn on_grant(&mut self, now: Micros, coordinator: u16, grant: &Grant) {
        let Grant { region, epoch: Epoch(epoch), holder, holder_boot } = *grant;
        let promised = self.promises.entry((region, epoch, holder, holder_boot)).or_default();
        if promised.insert(coordinator) && promised.len() == self.majority {
            self.tally.epochs += 1;
            let earlier = self.leases.insert((region, epoch), (holder, holder_boot));
            self.require(earlier.is_none(), now, || {
                format!("epoch {epoch} of region {region} was issued twice")
            });
        }
    }

    pub fn on_issued(&mut self, now: Micros, head: &CommandHead, plan: &Plan) {
        self.issued.entry((head.region, head.fence)).or_insert(now);
        if head.estimate_mhz == NO_ESTIMATE {
            self.tally.voteless_commands += 1;
            let is_fresh = self.slow_meters_read.get(&head.region).is_some_and(|at| now < at + SLOW_FRESH);
            self.require(is_fresh && head.response == 0, now, || format!("no reading bears out {head:?}"));
        }
        let calm = [now, now.saturating_sub(ALLOWED)].iter().all(|at| plan.frequency_mhz(*at) == 50_000);
        if calm && head.response != 0 {
            self.tally.misled_commands += 1;
            self.require(self.heard.is_misled(head.region, now), now, || {
                format!("a false activation: {head:?}")
            });
        }
    }

    /// Checks what an aggregator shows of a feeder's window while faults are in force.
    pub fn on_shown(&mut self, now: Micros, shown: &Aggregate, feeders: &[u32]) {
        let twice = self.of_window(shown.id, shown.window()).filter(|it| it.copies.doubled).count() as u64;
        let enrolled = u64::from(feeders[usize::from(shown.id)]);
        let is_short = |eighths: u64| eighths * 10 < 8 * enrolled * 9;
        let doubled = self.of_window(shown.id, shown.window()).filter(|it| it.copies.doubled);
        let mut eighths = Vec::from_iter(doubled.map(|it| u64::from(it.row.interval.eighths())));
        eighths.sort_unstable();
        // An early revision may count any of those readings.
        let counted = shown.revision as usize;
        let [least, most] = [eighths.iter().take(counted).sum(), eighths.iter().rev().take(counted).sum()]
            .map(|sum: u64| sum.min(8 * shown.devices));
        let truthful = shown.revision <= twice
            && shown.enrolled == enrolled
            && shown.coverage <= shown.devices as f64 / enrolled as f64
            && [least, most].map(is_short).contains(&shown.partial);
        self.require(truthful, now, || format!("{twice} readings are on two disks, but it shows {shown:?}"));
        let highest = self.shown.entry((shown.id, shown.window())).or_default();
        *highest = shown.revision.max(*highest);
    }

    /// Checks every gateway's log, and returns the totals of their union.
    pub fn on_stored(&mut self, now: Micros, logs: &[Vec<Block>]) -> BTreeMap<(FeederId, Window), Totals> {
        let mut copies: BTreeMap<(Position, Row), u8> = BTreeMap::new();
        for (gateway, blocks) in logs.iter().enumerate() {
            for (position, row) in blocks.iter().flat_map(rows_of) {
                let genuine = self.sampled(position, row).is_some();
                self.require(genuine, now, || format!("gateway {gateway} invented {row:?}"));
                let holders = copies.entry((position, row)).or_default();
                let once = *holders & 1 << gateway == 0;
                *holders |= 1 << gateway;
                self.require(once, now, || format!("gateway {gateway} holds {position:?} twice"));
            }
        }
        let mut totals: BTreeMap<(FeederId, Window), Totals> = BTreeMap::new();
        let (mut short, mut devices) = (None, BTreeMap::<_, Vec<Row>>::new());
        for (&position @ (feeder, window, seat, _), all) in &self.readings {
            for sampled in all {
                let holders = copies.get(&(position, sampled.row)).copied().unwrap_or(0);
                if (sampled.acked || holders != 0) && holders.count_ones() < 2 {
                    short = Some((position, sampled.acked, holders));
                }
                if holders != 0 {
                    devices.entry((feeder, window, seat)).or_default().push(sampled.row);
                }
            }
        }
        for ((feeder, window, _), rows) in devices {
            let clash = |(a, b): (&Row, &Row)| a.slot() == b.slot() || a.interval != b.interval;
            let conflicts = u32::from(rows.iter().zip(&rows[1..]).any(clash));
            let sums = Totals::sum(rows.iter().map(|row| Counter::one(row.interval, &row.values)));
            *totals.entry((feeder, window)).or_default() += Totals { devices: 1, conflicts, ..sums };
            self.tally.conflicts += u64::from(conflicts);
        }
        self.require(short.is_none(), now, || {
            format!("a copy is missing (reading, acked, holders): {short:?}")
        });
        let stored = |key| totals.get(key).map_or(0, |totals: &Totals| u64::from(totals.readings));
        let retracted = self.shown.iter().find(|(key, shown)| **shown > stored(*key)).map(|(key, _)| *key);
        self.require(retracted.is_none(), now, || {
            format!("more was published than is stored: {retracted:?}")
        });
        totals
    }
}

/// The leases of one region that devices have obeyed: each epoch's holder, and its first application.
pub type Reigns = BTreeMap<u64, (NodeId, Micros)>;
