//! Knows what really happened, and checks the promises against it.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use nordlicht_api::reply::Aggregate;
use nordlicht_core::catalogue::Catalogue;
use nordlicht_core::totals::Counter;
use nordlicht_core::{NodeId, Totals};
use nordlicht_device::{DeviceTime, Event, Order};
use nordlicht_lease::Grant;
use nordlicht_store::{Block, Row};
use nordlicht_wire::{
    CommandHead, DeviceId, Epoch, FeederId, Fence, MAX_HOLD_MS, Reading, Refusal, RegionId, SeatId, Window,
};

use crate::constants::REGIONS;
use crate::copies::Copies;
use crate::heard::{ALLOWED, Heard};
use crate::plan::Plan;
use crate::reached::Reached;
use crate::twin::FIRST_TWIN;
use crate::{MS, Micros};

type Identity = (FeederId, Window, SeatId, u8);

/// How much a run did, which shows that its checks had something to check.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    pub acked: u64,
    pub history: Reached,
    pub applied: u64,
    pub epochs: u64,
    /// Readings that were refused because an earlier boot or a twin had their slot.
    pub rivals: u64,
    /// Slots that got two readings.
    pub contested: u64,
    /// The copies of those slots that had to be of one of the two.
    pub decided: u64,
    /// Totals that were published when their windows were old enough to be final, and those that no word had foretold.
    pub late_totals: u64,
    pub unforetold_totals: u64,
    /// From a lone fault to the first applied command of the last region to change hands, or 0.
    pub takeover_us: u64,
    /// The longest that a device with an honest meter acted the wrong way.
    pub wrong_way_us: u64,
    /// The longest time from a timed step until 99% of a region's devices had made half of its change.
    pub edge_us: u64,
    /// Activations on a calm grid, while stuck meters were most of those heard.
    pub misled_commands: u64,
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
    pub majority: usize,
    /// See [`Plan::loses_time`] and [`Plan::misdates`].
    pub loses_time: bool,
    pub misdates: bool,
    /// See [`Plan::may_contest`].
    pub may_contest: bool,
    /// See [`Plan::fails_in_turn`]. An unacked reading then has no excuse for reaching a second disk first.
    pub fails_in_turn: bool,
    /// The homes that have twins, and their readings that those have yet to match.
    pub twinned: BTreeMap<DeviceId, Vec<Reading>>,
    /// When each seat was first refused a slot, since the last blackout. Until then gateways can't know of its twin.
    pub found_out: BTreeMap<(FeederId, SeatId), u64>,
    /// The time of the newest reading. Such times are the devices', which may have leapt.
    sampled_until_ms: u64,
    pub heard: Heard,
    pub reigns: BTreeMap<RegionId, Reigns>,
    readings: BTreeMap<Identity, Sampled>,
    /// The other readings for a slot. One of them gets the slot only while no disk has the first.
    rivals: BTreeMap<Identity, Vec<Sampled>>,
    /// The slots that a rival has got all the same.
    contested: BTreeSet<Identity>,
    promises: BTreeMap<(RegionId, u64, NodeId, u64), BTreeSet<u16>>,
    /// Each epoch that a majority has granted, and to whom.
    leases: BTreeMap<(RegionId, u64), (NodeId, u64)>,
    issued: BTreeMap<(RegionId, Fence), Micros>,
    highest: BTreeMap<DeviceId, Fence>,
    /// The highest revision that any aggregator has shown.
    shown: BTreeMap<(FeederId, Window), u64>,
}

fn row_of(reading: &Reading) -> (Identity, Row) {
    let Reading { head, values } = *reading;
    let (window, seat) = (head.window(), head.seat.index);
    let row = Row { window, seat, offset_ms: head.offset_ms(), interval: head.interval, values };
    ((head.seat.feeder, window, seat, head.slot()), row)
}

fn rows_of(block: &Block) -> impl Iterator<Item = (Identity, Row)> {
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
        for (identity, row) in rows_of(block) {
            self.on_written(identity, row);
            let genuine = self.entitled(identity, row);
            let genuine = genuine.map(|sampled| sampled.copies.gain(now, gateway)).is_some();
            let first = self.readings.get(&identity).copied();
            self.require(genuine, now, || {
                format!("gateway {gateway} has saved {row:?} in the slot of {first:?}")
            });
        }
    }

    fn on_written(&mut self, identity @ (feeder, _, seat, _): Identity, row: Row) {
        let is_unknown_twin = !self.twinned.is_empty()
            && self.found_out.get(&(feeder, seat)).is_none_or(|at| row.time_ms() <= *at);
        let Some(first) = self.readings.get_mut(&identity).filter(|it| it.row != row) else { return };
        let Some(rival) = self.rivals.get_mut(&identity).into_iter().flatten().find(|it| it.row == row)
        else {
            return;
        };
        // Nobody can know of a reading that is only with a gateway that is away.
        let is_unseen = self.misdates && !first.acked && !first.copies.doubled;
        if !first.acked && !first.copies.exist() {
            std::mem::swap(first, rival);
        } else if (self.may_contest || is_unknown_twin || is_unseen) && self.contested.insert(identity) {
            self.tally.contested += 1;
        }
    }

    /// The reading, if it has got its slot.
    fn entitled(&mut self, identity: Identity, row: Row) -> Option<&mut Sampled> {
        let rivals = self.rivals.get_mut(&identity).filter(|_| self.contested.contains(&identity));
        self.readings
            .get_mut(&identity)
            .into_iter()
            .chain(rivals.into_iter().flatten())
            .find(|it| it.row == row)
    }

    /// How many of a window's slots had been acked by then.
    pub fn acked_by(&self, at: Micros, feeder: FeederId, window: Window) -> u64 {
        let all = self.readings.range((feeder, window, 0, 0)..(feeder, window.plus(1), 0, 0));
        all.filter(|(_, sampled)| sampled.acked_at < at).count() as u64
    }

    pub fn is_contested(&self, feeder: FeederId, window: Window) -> bool {
        self.contested.range((feeder, window, 0, 0)..(feeder, window.plus(1), 0, 0)).next().is_some()
    }

    /// The gateway holds these blocks and no others. A power cut may have kept writes that were never fsynced.
    pub fn on_disk(&mut self, now: Micros, gateway: u16, blocks: &[Block], unnoticed_until: Micros) {
        let held: BTreeMap<Identity, Row> = blocks.iter().flat_map(rows_of).collect();
        held.iter().for_each(|(identity, row)| self.on_written(*identity, *row));
        let mut gone = None;
        let rivals =
            self.rivals.iter_mut().flat_map(|(identity, all)| all.iter_mut().map(move |it| (identity, it)));
        for (identity, sampled) in self.readings.iter_mut().chain(rivals) {
            if held.get(identity) == Some(&sampled.row) {
                sampled.copies.gain(now, gateway);
            } else {
                sampled.copies.lose(gateway, unnoticed_until);
            }
            let is_gone = sampled.acked && !sampled.copies.exist() && !self.contested.contains(identity);
            gone = gone.or(is_gone.then_some(*identity));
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
        let has_twin = self.twinned.contains_key(&(device % FIRST_TWIN));
        match event {
            Event::Sampled(reading) => {
                self.sampled_until_ms = self.sampled_until_ms.max(reading.head.time_ms);
                self.twinned.entry(device).and_modify(|unmatched| unmatched.push(reading));
                let (identity, row) = row_of(&reading);
                if let Entry::Vacant(slot) = self.readings.entry(identity) {
                    slot.insert(Sampled::new(row));
                } else {
                    self.rivals.entry(identity).or_default().push(Sampled::new(row));
                    // No server can know of a reading that its device took with it when it lost power.
                    let unknown = self.loses_time && !self.readings[&identity].copies.exist();
                    self.require(self.misdates || unknown || device >= FIRST_TWIN, now, || {
                        format!("a slot was used twice: {reading:?}")
                    });
                }
            }
            Event::Acked(reading) => {
                self.tally.acked += 1;
                let (identity, row) = row_of(&reading);
                let Some(sampled) = self.entitled(identity, row) else {
                    let saved = self.readings[&identity].row;
                    return self.require(false, now, || {
                        format!("{reading:?} was acked, but its slot has {saved:?}")
                    });
                };
                (sampled.acked, sampled.acked_at) = (true, sampled.acked_at.min(now));
                let copies = sampled.copies;
                self.require(copies.doubled && copies.exist(), now, || {
                    format!("acked with {copies:?}: {reading:?}")
                });
            }
            Event::Refused(reading, Refusal::Invalid) if self.misdates || has_twin => {
                self.tally.rivals += 1;
                let (identity, row) = row_of(&reading);
                self.found_out.entry((feeder, row.seat)).or_insert(self.sampled_until_ms);
                let taken = self.readings[&identity].row != row || self.contested.contains(&identity);
                self.require(taken, now, || format!("{reading:?} was refused its own slot"));
            }
            Event::Refused(_, Refusal::TooOld | Refusal::FutureDated) if self.misdates => {}
            Event::Applied(order) => self.on_applied(now, device, feeder % REGIONS, clock, &order),
            Event::Refused(..) | Event::Rejected(_) => self.require(false, now, || format!("{event:?}")),
            Event::Forgotten(_) | Event::Checked(_) | Event::Ignored(_) => {}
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
        let readings =
            self.readings.range((shown.id, shown.window(), 0, 0)..(shown.id, shown.window().plus(1), 0, 0));
        let twice = readings
            .filter(|(id, sampled)| sampled.copies.doubled || self.contested.contains(id))
            .count() as u64;
        let enrolled = u64::from(feeders[usize::from(shown.id)]);
        let truthful = shown.revision <= twice
            && shown.enrolled == enrolled
            && shown.coverage <= shown.devices as f64 / enrolled as f64
            && shown.partial == (shown.devices * 10 < enrolled * 9);
        self.require(truthful, now, || format!("{twice} readings are on two disks, but it shows {shown:?}"));
        let highest = self.shown.entry((shown.id, shown.window())).or_default();
        *highest = shown.revision.max(*highest);
    }

    /// Checks every gateway's log, and returns the totals of their union.
    pub fn on_stored(&mut self, now: Micros, logs: &[Vec<Block>]) -> BTreeMap<(FeederId, Window), Totals> {
        let mut copies: BTreeMap<Identity, u8> = BTreeMap::new();
        for (gateway, blocks) in logs.iter().enumerate() {
            for (identity, row) in blocks.iter().flat_map(rows_of) {
                let genuine = self.entitled(identity, row).is_some();
                self.require(genuine, now, || format!("gateway {gateway} invented {row:?}"));
                let holders = copies.entry(identity).or_default();
                let once = *holders & 1 << gateway == 0;
                *holders |= 1 << gateway;
                self.require(once, now, || format!("gateway {gateway} holds {identity:?} twice"));
            }
        }
        let mut totals: BTreeMap<(FeederId, Window), Totals> = BTreeMap::new();
        let (mut last_device, mut short) = (None, None);
        for (&identity @ (feeder, window, seat, _), sampled) in &self.readings {
            let holders = copies.get(&identity).copied().unwrap_or(0);
            if (sampled.acked || holders != 0) && holders.count_ones() < 2 {
                short = Some((identity, sampled.acked, holders));
            }
            if holders != 0 {
                let totals = totals.entry((feeder, window)).or_default();
                *totals += Totals { devices: 0, ..Counter::one(sampled.row.interval, &sampled.row.values) };
                totals.devices +=
                    u32::from(last_device.replace((feeder, window, seat)) != Some((feeder, window, seat)));
            }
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

    /// What is kept of a slot is its acked reading, if no rival was acked or on two disks, unless two gateways are away.
    /// Before sealing, that is what the feeder's owner and copy have.
    pub fn on_kept(
        &mut self,
        now: Micros,
        logs: &[Vec<Block>],
        is_kept: impl Fn(usize, FeederId, Window) -> bool,
    ) {
        for (gateway, blocks) in logs.iter().enumerate() {
            let rows = blocks.iter().flat_map(rows_of).filter(|(it, _)| self.contested.contains(it));
            for (identity, row) in Vec::from_iter(rows.filter(|(it, _)| is_kept(gateway, it.0, it.1))) {
                let all = self.rivals[&identity].iter().chain([&self.readings[&identity]]);
                let has_claim = |it: &&Sampled| it.acked || it.copies.doubled && !self.fails_in_turn;
                if let [only] = Vec::from_iter(all.filter(has_claim).copied())[..]
                    && only.acked
                    && !self.may_contest
                {
                    self.tally.decided += 1;
                    self.require(row == only.row, now, || {
                        format!("gateway {gateway} keeps {row:?} for {only:?}")
                    });
                }
            }
        }
    }

    /// A loss must name each slot of which readers may be given another reading than was acked, or either of two.
    pub fn on_losses(&mut self, now: Micros, logs: &[Vec<Block>], catalogue: &Catalogue) {
        let mut stored = BTreeMap::<Identity, Vec<Row>>::new();
        for (identity, row) in
            logs.iter().flatten().flat_map(rows_of).filter(|it| self.contested.contains(&it.0))
        {
            stored.entry(identity).or_default().push(row);
        }
        let unnamed = stored.into_iter().find(|(identity @ (feeder, window, ..), rows)| {
            let acked = self.rivals[identity].iter().chain([&self.readings[identity]]).filter(|it| it.acked);
            acked.map(|it| &it.row).chain(rows).any(|row| *row != rows[0])
                && !catalogue.names_contest(*feeder, &(*window..window.plus(1)))
        });
        self.require(unnamed.is_none(), now, || format!("no loss names the two readings of {unnamed:?}"));
        let mut named =
            catalogue.losses.iter().flat_map(|loss| loss.feeders.iter().map(move |it| (*it, loss)));
        let needless = named.find(|(feeder, loss)| {
            !self.contested.iter().any(|(of, window, ..)| of == feeder && loss.windows.contains(window))
        });
        self.require(needless.is_none(), now, || format!("no slot has two readings in {needless:?}"));
    }
}

/// The leases of one region that devices have obeyed: each epoch's holder, and its first application.
pub type Reigns = BTreeMap<u64, (NodeId, Micros)>;
