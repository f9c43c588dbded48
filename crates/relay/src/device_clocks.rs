//! The time by the devices' clocks, which alone run through a power cut of all servers.
//!
//! While a relay has no sure cluster time, it reads it off their votes, and tells the coordinators.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::member::ClockReport;
use nordlicht_core::message::member::Waiting;
use nordlicht_core::witnesses::quorum;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Outbox, Roster, Witnesses};
use nordlicht_wire::{DeviceId, Hello, HelloHead, Kind, MasterKeys, Seat, Vote, frames, phase_ms};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::Found;
use crate::lookups::Lookups;

/// One vote a seat, so that a few stolen keys can't outshout the fleet.
const MAX_VOTES: usize = 1024;
/// The median of fewer could be one device's.
const FEW: usize = 3;
const LISTEN: Duration = Duration::from_millis(50);
/// How long a few devices wait for enough others. They are too few to overrule the wall clocks.
const WAIT_FOR_MORE_DEVICES: Duration = Duration::from_secs(5);
/// Those that have waited longest greet least often, so many are heard.
const MAX_REBOOTED: usize = 1 << 16;
/// One in this many may claim to have waited for longer than the blackout lasted, and be ignored.
const OUTLIERS_ONE_IN: usize = 100;
const BOOT_STEP_MS: i64 = 20;
/// Datagrams can't be checked before the roster has come, so the newest wait for it. Some devices greet only once in
/// this time.
const KEPT_FOR: Duration = Duration::from_secs(1);
const MAX_KEPT_BYTES: usize = 2 << 20;

pub struct DeviceClocks {
    key: MasterKeys,
    unread: VecDeque<(Mono, Box<[u8]>)>,
    unread_bytes: usize,
    /// Each device's sample time minus this node's clock.
    offsets_us: FxHashMap<Seat, i64>,
    first_vote: Option<Mono>,
    /// Devices that have had no welcome since their boot, and so have no time.
    rebooted: FxHashSet<DeviceId>,
    /// How many of them booted when, in [`BOOT_STEP_MS`] of this node's clock.
    boots: BTreeMap<i64, usize>,
    /// Some of them, each with its uptime minus this node's clock.
    witnesses: Arc<Witnesses>,
    first_hello: Option<Mono>,
    /// Genuine hellos, each with the uptime that it claims, if any.
    lookups: Lookups<Option<u64>>,
}

impl DeviceClocks {
    pub fn new(me: NodeId, key: impl Into<MasterKeys>) -> Self {
        let key = key.into();
        Self {
            key,
            unread: VecDeque::new(),
            unread_bytes: 0,
            offsets_us: FxHashMap::default(),
            first_vote: None,
            rebooted: FxHashSet::default(),
            boots: BTreeMap::new(),
            witnesses: Arc::default(),
            first_hello: None,
            lookups: Lookups::new(me),
        }
    }

    pub fn on_datagram(&mut self, now: Mono, datagram: &[u8]) {
        self.unread_bytes += room(datagram);
        self.unread.push_back((now, datagram.into()));
        while let Some((_, old)) = self
            .unread
            .pop_front_if(|(at, _)| self.unread_bytes > MAX_KEPT_BYTES || now.since(*at) > KEPT_FOR)
        {
            self.unread_bytes -= room(&old);
        }
    }

    /// Asks for the seats of the devices whose hellos [`Self::clock_report`] has read. Most may be other relays'.
    pub fn ask(&mut self, now: Mono, map: &ClusterMap, out: &mut Outbox) {
        self.lookups.ask(now, map, out);
    }

    pub fn on_found(&mut self, (device, seat): Found) {
        let Some(((arrived, waited_ms), seat)) = self.lookups.take(device).zip(seat) else { return };
        if let Some(waited_ms) = waited_ms
            && self.rebooted.insert(device)
        {
            let boot_ms = (arrived.0 / 1000).cast_signed() - waited_ms.cast_signed();
            *self.boots.entry(boot_ms.div_euclid(BOOT_STEP_MS)).or_default() += 1;
            Arc::make_mut(&mut self.witnesses).note(seat, -boot_ms);
        }
        self.first_hello = Some(self.first_hello.map_or(arrived, |first| first.min(arrived)));
    }

    /// The median time, late by the usual delay of a link. None until enough devices have spoken.
    pub fn clock_report(&mut self, now: Mono, roster: &Roster) -> Option<ClockReport> {
        self.read(now, roster);
        let enough = quorum(roster);
        if self.offsets_us.len() < enough {
            let (many, heard_for) = (self.rebooted.len() >= enough, now.since(self.first_hello?));
            let time = self.median(now).filter(|_| self.offsets_us.len() >= FEW);
            return match self.longest_wait(now).filter(|_| many) {
                Some(uptime) => {
                    Some(ClockReport::Rebooted(Waiting { uptime, heard_for, time }, self.witnesses.clone()))
                }
                None => (many || heard_for >= WAIT_FOR_MORE_DEVICES).then_some(ClockReport::NoTime),
            };
        }
        self.median(now).map(ClockReport::Time)
    }

    fn median(&self, now: Mono) -> Option<ClusterTime> {
        self.first_vote.filter(|first| now.since(*first) >= LISTEN)?;
        let mut offsets: Vec<i64> = self.offsets_us.values().copied().collect();
        let median = *offsets.select_nth_unstable(self.offsets_us.len() / 2).1;
        Some(ClusterTime(now.0.wrapping_add_signed(median)))
    }

    fn read(&mut self, now: Mono, roster: &Roster) {
        self.unread_bytes = 0;
        for (at, datagram) in std::mem::take(&mut self.unread) {
            for (kind, frame) in frames(&datagram).flatten().filter(|_| now.since(at) <= KEPT_FOR) {
                match kind {
                    Kind::Vote if self.offsets_us.len() < MAX_VOTES => self.on_vote(at, roster, frame),
                    Kind::Hello if self.rebooted.len() < MAX_REBOOTED => self.on_hello(at, frame),
                    _ => {}
                }
            }
        }
    }

    /// The uptime of the rebooted devices that came first, outliers aside.
    fn longest_wait(&self, now: Mono) -> Option<Duration> {
        let (outliers, mut earlier) = (self.rebooted.len().div_ceil(OUTLIERS_ONE_IN), 0);
        let (boot, _) = self.boots.iter().find(|(_, count)| {
            earlier += **count;
            earlier > outliers
        })?;
        Some(Duration::from_millis((now.0 / 1000).saturating_add_signed(-boot * BOOT_STEP_MS)))
    }

    fn on_vote(&mut self, now: Mono, roster: &Roster, frame: &[u8]) {
        if let Ok(seat) = Vote::peek(frame)
            && let Some(device) = roster.table(seat.feeder).and_then(|table| table.holder(seat.index))
            && let Ok((vote, _)) = self.key.open(device, |key| Vote::open(frame, key))
        {
            let time_ms = vote.window.start_ms() + u64::from(phase_ms(seat));
            self.offsets_us.insert(seat, (time_ms * 1000).wrapping_sub(now.0).cast_signed());
            self.first_vote.get_or_insert(now);
        }
    }

    fn on_hello(&mut self, now: Mono, frame: &[u8]) {
        if let Ok(HelloHead { device, .. }) = Hello::peek(frame)
            && !self.rebooted.contains(&device)
            && let Ok((hello, _)) = self.key.open(device, |key| Hello::open(frame, key))
            && (hello.waited_ms().is_some() || self.first_hello.is_none())
        {
            self.lookups.add(now, device, hello.waited_ms());
        }
    }
}

fn room(datagram: &[u8]) -> usize {
    datagram.len() + size_of::<(Mono, Box<[u8]>)>()
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::Window;

    use nordlicht_wire::MasterKey;

    use super::*;

    const ME: NodeId = nordlicht_core::Role::Relay.node(0);

    /// Reads what has come, and has a coordinator's answer for every device.
    fn look_up(device_clocks: &mut DeviceClocks, now: Mono, roster: &Roster) {
        device_clocks.clock_report(now, roster);
        (0..300).for_each(|device| device_clocks.on_found((device, roster.seat(device))));
    }

    #[test]
    fn neither_a_loud_few_nor_a_wrong_key_moves_the_time() {
        let (key, roster) = (MasterKey([1; 32]), Roster::numbered(&[200], 1));
        let mut device_clocks = DeviceClocks::new(ME, key.clone());
        let vote = |device_clocks: &mut DeviceClocks, index, time_ms, key: &MasterKey| {
            let (seat, window) = (Seat { feeder: 0, index }, Window::of_ms(time_ms));
            let vote = Vote {
                seat,
                boot: 1,
                counter: 1,
                is_news: false,
                rests: false,
                window,
                frequency_mhz: 50_000,
            };
            device_clocks
                .on_datagram(Mono(u64::from(phase_ms(seat)) * 1000), &vote.seal(&key.device_key(index)));
        };
        (0..500).for_each(|repeat| vote(&mut device_clocks, repeat % 10, 9_000_000, &key));
        (50..200).for_each(|index| vote(&mut device_clocks, index, 9_000_000, &MasterKey([2; 32])));
        assert_eq!(device_clocks.clock_report(Mono(260_000), &roster), None);
        (10..40).for_each(|index| vote(&mut device_clocks, index, 5000, &key));
        assert_eq!(
            device_clocks.clock_report(Mono(260_000), &roster),
            Some(ClockReport::Time(ClusterTime(5_260_000)))
        );
    }

    #[test]
    fn the_longest_wait_is_that_of_a_group_and_not_of_a_loud_few() {
        let (key, roster) = (MasterKey([1; 32]), Roster::numbered(&[200], 1));
        let mut device_clocks = DeviceClocks::new(ME, key.clone());
        for (devices, uptime_ms) in [(0..2, 900_000), (0..2, 950_000), (2..10, 8000), (10..200, 400)] {
            for device in devices {
                let counter = Hello::counter_after(uptime_ms) + device % 2;
                let hello = Hello { device, boot: 1, counter, ..Hello::default() };
                device_clocks.on_datagram(Mono(1_000_000), &hello.seal(&key.device_key(device)));
            }
        }
        look_up(&mut device_clocks, Mono(1_000_000), &roster);
        let waiting =
            Waiting { uptime: Duration::from_secs(9), heard_for: Duration::from_secs(1), time: None };
        let Some(ClockReport::Rebooted(told, witnesses)) =
            device_clocks.clock_report(Mono(2_000_000), &roster)
        else {
            panic!()
        };
        assert_eq!(told, waiting);
        let leads_ms = [0, 2, 199].map(|index| witnesses.get(Seat { feeder: 0, index }));
        assert_eq!(leads_ms, [899_000, 7000, -600].map(Some));
    }

    #[test]
    fn devices_have_no_time_if_many_have_rebooted_or_few_are_heard_for_long() {
        let (key, roster) = (MasterKey([1; 32]), Roster::numbered(&[200], 1));
        let clock_report = |devices: std::ops::Range<u32>, round_trip_ms, sealer: &MasterKey, now_s: u64| {
            let mut device_clocks = DeviceClocks::new(ME, key.clone());
            for device in devices {
                let hello = Hello { device, boot: 1, counter: 1, round_trip_ms, ..Hello::default() };
                device_clocks.on_datagram(Mono(0), &hello.seal(&sealer.device_key(device)));
            }
            look_up(&mut device_clocks, Mono(0), &roster);
            device_clocks.clock_report(Mono(now_s * 1_000_000), &roster)
        };
        let witnesses = Arc::new((0..25).map(|index| (Seat { feeder: 0, index }, 0)).collect());
        assert_eq!(
            clock_report(0..25, 0, &key, 0),
            Some(ClockReport::Rebooted(Waiting::default(), witnesses))
        );
        assert_eq!([clock_report(0..24, 0, &key, 4), clock_report(0..200, 9, &key, 4)], [None, None]);
        assert_eq!(clock_report(0..1, 9, &key, 5), Some(ClockReport::NoTime));
        assert_eq!(
            [clock_report(0..25, 0, &MasterKey([2; 32]), 9), clock_report(200..225, 0, &key, 9)],
            [None, None]
        );
    }
}
