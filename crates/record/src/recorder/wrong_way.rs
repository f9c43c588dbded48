//! Holds the frequency order that each device acts on against the true frequency of its own feeder.

use std::ops::RangeInclusive;

use rustc_hash::FxHashMap;

use super::Watched;
use crate::devices::WrongWay;
use crate::{MILLISECOND, Micros, Part};

/// One device, as of `since`.
#[derive(Clone, Copy)]
struct Acting {
    since: Micros,
    /// When its present stretch of acting the wrong way began, or [`RIGHT`].
    wrong_from: Micros,
    /// The place in its zone's bounds of those in force at `since`.
    bounds: u32,
    order: i16,
    zone: u16,
    settling_ms: u32,
    honest: bool,
}

const RIGHT: Micros = Micros::MAX;

pub struct WrongWays {
    devices: Vec<Acting>,
    /// By zone: the orders that are not the wrong way, from when.
    bounds: Vec<Vec<(Micros, RangeInclusive<i16>)>>,
    /// By `settling_ms` and length: the first such stretch with its device, and how many there were.
    stretches: FxHashMap<(u32, Micros), (Micros, usize, u64)>,
    /// Devices stop sampling then, so nothing later counts.
    pub end: Micros,
}

impl WrongWays {
    pub fn new(devices: &[Watched], zones: usize) -> Self {
        let acting = |&Watched { zone, settling_ms, .. }: &Watched| Acting {
            since: 0,
            wrong_from: RIGHT,
            bounds: 0,
            order: 0,
            zone,
            settling_ms,
            honest: true,
        };
        Self {
            devices: devices.iter().map(acting).collect(),
            bounds: vec![vec![(Micros::MIN, i16::MIN..=i16::MAX)]; zones],
            stretches: FxHashMap::default(),
            end: Micros::MAX,
        }
    }

    pub fn zone(&self, device: usize) -> usize {
        self.devices[device].zone.into()
    }

    pub fn allow(&mut self, zone: usize, at: Micros, orders: RangeInclusive<i16>) {
        if self.bounds[zone].last().is_none_or(|last| last.1 != orders) {
            self.bounds[zone].push((at, orders));
        }
    }

    #[inline]
    pub fn acts(&mut self, device: usize, at: Micros, order: i16) {
        self.catch_up(device, at);
        self.devices[device].order = order;
    }

    pub fn set_honest(&mut self, device: usize, at: Micros, honest: bool) {
        self.catch_up(device, at);
        self.devices[device].honest = honest;
    }

    /// Goes through the time from the device's last change to `now`.
    #[inline]
    fn catch_up(&mut self, device: usize, now: Micros) {
        let acting = &mut self.devices[device];
        let (now, bounds) = (now.min(self.end).max(acting.since), &self.bounds[usize::from(acting.zone)]);
        let first = acting.bounds as usize;
        for (place, (from, allowed)) in (first..).zip(&bounds[first..]).take_while(|row| row.1.0 <= now) {
            let (at, wrong) = (acting.since.max(*from), acting.honest && !allowed.contains(&acting.order));
            if wrong {
                acting.wrong_from = acting.wrong_from.min(at);
            } else if acting.wrong_from != RIGHT {
                let from = std::mem::replace(&mut acting.wrong_from, RIGHT);
                let key = (acting.settling_ms, (at - from + MILLISECOND - 1) / MILLISECOND * MILLISECOND);
                self.stretches.entry(key).or_insert((from, device, 0)).2 += 1;
            }
            acting.bounds = place as u32;
        }
        acting.since = now;
    }

    pub fn finish(mut self, part: &mut Part, watches: &[super::Watch]) {
        for device in 0..self.devices.len() {
            self.acts(device, part.summary.ended_us, 0);
            self.catch_up(device, part.summary.ended_us);
        }
        let row = |((settling_ms, lasted_us), (from_us, device, times)): (_, (_, usize, _))| {
            let seat = watches[device].seat;
            WrongWay { settling_ms, lasted_us, times, from_us, feeder: seat.feeder, seat: seat.index }
        };
        part.wrong_ways = self.stretches.into_iter().map(row).filter(|row| row.lasted_us > 0).collect();
        part.wrong_ways.sort_unstable_by_key(|row| (row.settling_ms, row.lasted_us));
    }
}
