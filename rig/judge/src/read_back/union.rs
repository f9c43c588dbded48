//! The union of all gateways' rows for one feeder and span, and who holds each reading.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_record::devices::Listed;
use nordlicht_record::servers::{Copy, Stored};
use nordlicht_record::{Entry, Micros, Run, Tally};
use nordlicht_store::{Row, Span};
use nordlicht_wire::{FeederId, Interval, SeatId, Values};
use rustc_hash::FxHashMap;

use crate::health::{gateway_outages, gateways_gone};

const SLOTS: usize = 8;

/// One row of a reading in one gateway's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Holder {
    pub gateway: u16,
    pub synced: Option<Micros>,
}

#[derive(Clone, Copy, Default)]
struct Held {
    /// An index into `holdings`, where 0 is nobody.
    holding: u32,
    offset_ms: u8,
    interval: Interval,
    values: Values,
}

impl Held {
    fn is(&self, row: &Row) -> bool {
        (self.offset_ms, self.interval, self.values) == (row.offset_ms, row.interval, row.values)
    }
}

#[derive(Default)]
pub struct Union {
    /// The gateways that the scenario halted for good.
    gone: Vec<u16>,
    /// When each gateway with a damaged disk was killed.
    damaged: Vec<(u16, Micros)>,
    sites: u16,
    feeder: FeederId,
    first_window: u64,
    /// By window and slot, then by seat.
    planes: Vec<Vec<Held>>,
    /// The readings of one block have the same holders, so each list is kept once.
    holdings: Vec<Vec<Holder>>,
    /// By plane and seat: further readings of a slot, which differ from its first.
    conflicts: BTreeMap<(usize, SeatId), Vec<Held>>,
}

impl Union {
    pub fn new(run: &Run) -> Self {
        let gone = gateways_gone(run).map(|(gateway, _)| gateway).collect();
        let damaged = gateway_outages(run).filter(|it| it.damaged).map(|it| (it.gateway, it.from)).collect();
        Self { gone, damaged, sites: run.sites, ..Self::default() }
    }

    /// Empties it, and keeps its memory.
    pub fn restart(&mut self, feeder: FeederId, span: Span) {
        (self.feeder, self.first_window) = (feeder, span.windows().start.0);
        self.planes.resize(Span::WINDOWS as usize * SLOTS, Vec::new());
        self.planes.iter_mut().for_each(Vec::clear);
        self.holdings = vec![Vec::new()];
        self.conflicts.clear();
    }

    pub fn add(&mut self, rows: &[Row], holders: Vec<Holder>) {
        let holding = self.holdings.len() as u32;
        self.holdings.push(holders);
        let mut joined = FxHashMap::default();
        let seats = rows.iter().map(|row| row.seat as usize + 1).max().unwrap_or(0);
        for row in rows {
            let index = (row.window.0 - self.first_window) as usize * SLOTS + usize::from(row.slot());
            let plane = &mut self.planes[index];
            if plane.len() < seats {
                plane.resize(seats, Held::default());
            }
            let mut held = &mut plane[row.seat as usize];
            if held.holding != 0 && !held.is(row) {
                let others = self.conflicts.entry((index, row.seat)).or_default();
                let at = others.iter().position(|other| other.is(row)).unwrap_or(others.len());
                others.resize(others.len().max(at + 1), Held::default());
                held = &mut others[at];
            }
            if held.holding == 0 {
                *held =
                    Held { holding, offset_ms: row.offset_ms, interval: row.interval, values: row.values };
                continue;
            }
            held.holding = *joined.entry(held.holding).or_insert_with(|| {
                let both = [held.holding, holding].map(|index| self.holdings[index as usize].as_slice());
                self.holdings.push(both.concat());
                self.holdings.len() as u32 - 1
            });
        }
    }

    pub fn windows(&self) -> Vec<Stored> {
        let mut uses = vec![0; self.holdings.len()];
        let windows = self
            .planes
            .chunks(SLOTS)
            .enumerate()
            .map(|(index, planes)| self.window(index, planes, &mut uses));
        windows.filter(|stored| stored.readings > 0).collect()
    }

    /// `uses` is scratch space, with a zero for each holding.
    fn window(&self, index: usize, planes: &[Vec<Held>], uses: &mut [u64]) -> Stored {
        let mut tally = Tally::default();
        let mut present = vec![false; planes.iter().map(Vec::len).max().unwrap_or(0)];
        let (mut conflicts, mut eighths) = (0, 0);
        for (slot, plane) in (0..).zip(planes) {
            let at = index * SLOTS + usize::from(slot);
            let others = self.conflicts.range((at, 0)..(at + 1, 0));
            let others = others.flat_map(|(&(_, seat), others)| others.iter().map(move |held| (seat, held)));
            conflicts += others.clone().count() as u64;
            for (seat, held) in (0..).zip(plane).filter(|(_, held)| held.holding != 0).chain(others) {
                tally += Tally::of(&Entry { seat, slot, interval: held.interval, values: held.values });
                present[seat as usize] = true;
                eighths += u64::from(held.interval.eighths());
                uses[held.holding as usize] += 1;
            }
        }
        let devices = present.iter().filter(|present| **present).count() as u64;
        let mut stored = Stored {
            feeder: self.feeder,
            window: self.first_window + index as u64,
            readings: tally.readings,
            watt_eighths: tally.watt_eighths,
            frequency_sum_mhz: tally.frequency_sum_mhz,
            checksum: tally.checksum,
            devices,
            uncovered: (8 * devices).saturating_sub(eighths),
            conflicts,
            ..Stored::default()
        };
        let mut all_gateways = BTreeSet::new();
        for (holders, readings) in self.holdings.iter().zip(uses.iter_mut().map(std::mem::take)) {
            if readings == 0 {
                continue;
            }
            let mut gateways = holders.clone();
            gateways.sort_by_key(|holder| (holder.gateway, holder.synced.unwrap_or(Micros::MAX)));
            gateways.dedup_by_key(|holder| holder.gateway);
            let mut times: Vec<_> = gateways.iter().filter_map(|holder| holder.synced).collect();
            times.sort_unstable();
            stored.repeats += readings * (holders.len() - gateways.len()) as u64;
            stored.single += readings * u64::from(gateways.len() == 1);
            let running =
                || gateways.iter().map(|holder| holder.gateway).filter(|it| !self.gone.contains(it));
            let mut sites = running().map(|gateway| gateway % self.sites.max(1));
            let in_one_site = self.sites > 1 && sites.next().is_some_and(|first| sites.all(|it| it == first));
            match running().count() {
                _ if gateways.len() == 1 => {}
                0 => stored.unreadable += readings,
                1 => stored.unrestored += readings,
                _ => stored.one_site += readings * u64::from(in_one_site),
            }
            // Those that a damaged disk got back are copies too, though they may be one of two.
            let refilled = gateways.iter().filter(|holder| {
                let between = |at| times.first().is_some_and(|first| *first < at) && holder.synced > Some(at);
                self.damaged.iter().any(|&(gateway, at)| gateway == holder.gateway && between(at))
            });
            let in_logs = gateways.iter().filter(|holder| holder.synced != Some(0)).count();
            stored.copied += readings * refilled.count().max(in_logs.saturating_sub(2)) as u64;
            stored.unsynced += readings * u64::from(gateways.len() > 1 && times.len() < 2);
            stored.synced_us = stored.synced_us.max(times.get(1).copied());
            all_gateways.extend(gateways.iter().map(|holder| holder.gateway));
        }
        stored.gateways = all_gateways.iter().map(u16::to_string).collect::<Vec<_>>().join(" ");
        stored
    }

    pub fn copies(
        &self,
        &Listed { feeder, window, seat, slot, .. }: &Listed,
    ) -> impl Iterator<Item = Copy> + use<'_> {
        let index = (window - self.first_window) as usize * SLOTS + usize::from(slot);
        let first = self.planes.get(index).and_then(|plane| plane.get(seat as usize));
        let all = first.into_iter().chain(self.conflicts.get(&(index, seat)).into_iter().flatten());
        let holders =
            all.flat_map(|held| self.holdings[held.holding as usize].iter().map(move |it| (held, it)));
        holders.map(move |(held, holder)| Copy {
            feeder,
            window,
            seat,
            slot,
            interval_ms: held.interval.ms(),
            power_w: held.values.power_w,
            frequency_mhz: held.values.frequency_mhz,
            state: held.values.state.0,
            gateway: holder.gateway,
            synced_us: holder.synced,
        })
    }
}
