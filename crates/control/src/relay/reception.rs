//! Everything that comes up to a relay from devices: hellos and sentinels.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::member::Report;
use nordlicht_core::{ClusterMap, ClusterTime, Mono, NodeId, Outbox, RELAY_PARTING, Roster};
use nordlicht_wire::{
    FeederId, Hello, KeyList, Kind, MasterKey, Place, RegionId, Rejected, Seat, Sentinel, Turns, Values,
    WINDOW_MS, Welcome, Window, frames,
};
use rustc_hash::FxHashSet;

use super::doorman::Doorman;
use super::subscriptions::{Delivery, Greeting, Subscriptions};
use crate::digester::{Cadence, Digester};
use crate::panel::Panel;
use crate::votes::{is_fresh, region_sizes};

/// How often a region's deliveries are listed anew, for expiry and for links that changed their speed.
const RELIST: Duration = Duration::from_secs(1);
/// Hellos of devices that are not enrolled leave no state, so they can be replayed. This bounds the answers.
const REFUSALS_PER_S: u32 = 10_000;
const PARTING_WINDOWS: u64 = RELAY_PARTING.as_millis() as u64 / WINDOW_MS;

#[derive(Default)]
struct Feeder {
    region: RegionId,
    /// For even and odd seats: the first window whose sentinels don't come here.
    sentinels_until: [Window; 2],
    /// Gateways, then relays.
    addresses: Option<([SocketAddr; 2], [SocketAddr; 2])>,
    subscriptions: Subscriptions,
}

#[derive(Default)]
struct Region {
    feeders: Vec<FeederId>,
    panel: Panel,
    listed_at: Mono,
    listed: usize,
    changed: bool,
}

#[derive(Default)]
struct Counters {
    hellos: u64,
    shed_hellos: u64,
    old_key_hellos: u64,
    fixed_key_hellos: u64,
    sentinels: u64,
    malformed: u64,
    forged: u64,
    replayed: u64,
    not_enrolled: u64,
    stray_sentinels: u64,
}

/// How many recent hellos stated each round trip, in milliseconds.
struct RoundTrips([u16; 256]);

impl RoundTrips {
    fn add(&mut self, ms: u8) {
        self.0[usize::from(ms)] += 1;
        if self.0[usize::from(ms)] == u16::MAX {
            self.0.iter_mut().for_each(|count| *count /= 2);
        }
    }

    /// A round trip of 0 is unknown.
    fn p99_ms(&self) -> Option<u8> {
        let mut beyond = self.0[1..].iter().map(|&count| i64::from(count)).sum::<i64>() / 100;
        (1..=u8::MAX).rev().find(|&ms| {
            beyond -= i64::from(self.0[usize::from(ms)]);
            beyond < 0
        })
    }
}

pub struct Reception {
    me: NodeId,
    boot: u64,
    key: MasterKey,
    /// For devices that hold an older one.
    pub key_list: Option<KeyList>,
    roster: Arc<Roster>,
    turns: Turns,
    map_version: Option<u64>,
    feeders: Vec<Feeder>,
    regions: Vec<Region>,
    /// The seats that have voted in each window that can be fresh. Few are due, so it stays in the cache.
    voted: [(Window, FxHashSet<Seat>); 3],
    digester: Digester,
    /// The next welcome's nonce.
    unique: u128,
    /// The current second, and the refusals sent in it.
    refusals: (u64, u32),
    counters: Counters,
    round_trips: RoundTrips,
    doorman: Doorman,
    /// As of the last tick.
    window: Window,
}

impl Reception {
    pub fn new(me: NodeId, boot: u64, key: MasterKey) -> Self {
        Self {
            me,
            boot,
            key,
            key_list: None,
            roster: Arc::default(),
            turns: Turns::default(),
            map_version: None,
            feeders: Vec::new(),
            regions: Vec::new(),
            voted: Default::default(),
            digester: Digester::new(Cadence::RELAY),
            unique: u128::from(boot) << 16,
            refusals: (0, 0),
            counters: Counters::default(),
            round_trips: RoundTrips([0; 256]),
            doorman: Doorman::default(),
            window: Window(0),
        }
    }

    /// Cheap if neither has changed. Until the first call, every frame is ignored.
    pub fn configure(&mut self, map: &ClusterMap, roster: &Arc<Roster>) {
        if self.map_version.replace(map.version) == Some(map.version) && self.roster.version == roster.version
        {
            return;
        }
        (self.roster, self.turns) = (Arc::clone(roster), roster.turns());
        let sizes = region_sizes(roster);
        self.digester.configure(map, sizes.len());
        self.regions.resize_with(sizes.len(), Region::default);
        for (region, panel) in self.regions.iter_mut().zip(sizes.into_iter().map(Panel::of)) {
            region.panel = panel;
            region.feeders.clear();
            region.changed = true;
        }
        self.feeders.resize_with(roster.feeders().len(), Feeder::default);
        for (id, (feeder, roll)) in (0..=FeederId::MAX).zip(self.feeders.iter_mut().zip(roster.feeders())) {
            let mine = map
                .placement(id)
                .map_or([false; 2], |placed| placed.relays.map(|relay| relay == self.me.index));
            feeder.region = roll.region;
            for (until, mine) in feeder.sentinels_until.iter_mut().zip(mine) {
                *until = if mine { Window::NEVER } else { self.window.plus(PARTING_WINDOWS).min(*until) };
            }
            feeder.subscriptions.set_rank((0..2).find(|&rank| mine[usize::from(rank)]));
            feeder.addresses = map.gateway_addresses(id).zip(map.relay_addresses(id));
            self.regions[usize::from(roll.region)].feeders.push(id);
        }
    }

    /// Says whether more datagrams wait behind those that come next.
    pub fn on_batch(&mut self, now: Mono, more_waiting: bool) {
        self.doorman.on_batch(now, more_waiting);
    }

    /// `now` must be read after the datagram arrived. `reply` gets each frame that goes back to `from`.
    pub fn on_datagram(
        &mut self,
        now: Mono,
        time: ClusterTime,
        from: SocketAddr,
        datagram: &[u8],
        mut reply: impl FnMut(&[u8]),
    ) {
        let Some(version) = self.map_version else { return };
        let sheds = !self.doorman.admits(now);
        for frame in frames(datagram) {
            let outcome = frame.and_then(|(kind, frame)| match kind {
                Kind::Hello if sheds => {
                    self.counters.shed_hellos += 1;
                    Ok(())
                }
                Kind::Hello => self.on_hello(now, time, version, from, frame, &mut reply),
                Kind::Sentinel => self.on_sentinel(time, frame),
                _ => Err(Rejected::Malformed),
            });
            match outcome {
                Ok(()) => {}
                Err(Rejected::Malformed) => self.counters.malformed += 1,
                Err(Rejected::Forged) => self.counters.forged += 1,
            }
        }
    }

    /// Sends the digest that is due. Call it after each batch of datagrams.
    pub fn tick(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        self.window = time.window();
        self.digester.tick(now, time, out);
    }

    /// While sentinels show a step: how soon more datagrams should be taken.
    pub fn urgency(&self, now: Mono) -> Option<Duration> {
        self.digester.urgency(now)
    }

    /// A region's new list of deliveries, most urgent first, if one is due. Pass it to [`super::Dispatch`].
    pub fn relist(&mut self, now: Mono) -> Option<(RegionId, Arc<[Delivery]>)> {
        let (id, region) = (0..=RegionId::MAX).zip(&mut self.regions).find(|(_, region)| {
            // Listing holds up sentinels, so a long list is made less often.
            let pause = Duration::from_millis(10) + Duration::from_micros(2) * region.listed as u32;
            now.since(region.listed_at) >= if region.changed { pause } else { RELIST + pause }
        })?;
        let mut deliveries = Vec::with_capacity(region.listed);
        for &id in &region.feeders {
            self.feeders[usize::from(id)].subscriptions.deliveries(now, id, &mut deliveries);
        }
        deliveries.sort_by_key(|delivery| std::cmp::Reverse(delivery.urgency));
        (region.listed_at, region.listed, region.changed) = (now, deliveries.len(), false);
        Some((id, deliveries.into()))
    }

    pub fn add_counters(&self, report: &mut Report) {
        let Counters {
            hellos,
            shed_hellos,
            old_key_hellos,
            fixed_key_hellos,
            sentinels,
            malformed,
            forged,
            replayed,
            not_enrolled,
            stray_sentinels,
        } = self.counters;
        let counters = [
            ("relay_hellos", hellos),
            ("relay_shed_hellos", shed_hellos),
            ("relay_hellos_with_old_keys", old_key_hellos),
            ("relay_hellos_with_fixed_key", fixed_key_hellos),
            ("relay_sentinels", sentinels),
            ("relay_refused_malformed", malformed),
            ("relay_refused_forged", forged),
            ("relay_refused_replayed", replayed),
            ("relay_refused_not_enrolled", not_enrolled),
            ("relay_refused_stray_sentinels", stray_sentinels),
            ("votes_dropped", self.digester.dropped),
        ];
        report.counters.extend(counters.map(|(name, count)| (name.into(), count)));
        if let Some(ms) = self.round_trips.p99_ms() {
            report.gauges.insert("loop_downlink_seconds".into(), f64::from(ms) / 2000.0);
        }
        let listeners: usize = self.regions.iter().map(|region| region.listed).sum();
        report.gauges.insert("relay_listeners".into(), listeners as f64);
    }

    fn on_hello(
        &mut self,
        now: Mono,
        time: ClusterTime,
        version: u64,
        from: SocketAddr,
        frame: &[u8],
        reply: &mut impl FnMut(&[u8]),
    ) -> Result<(), Rejected> {
        let (key, lot) = self.key.key_and_lot(Hello::peek(frame)?.device);
        let hello = Hello::open(frame, &key)?;
        let place = if let Some(seat) = self.roster.seat(hello.device) {
            let feeder = &mut self.feeders[usize::from(seat.feeder)];
            let region = &mut self.regions[usize::from(feeder.region)];
            // A feeder that has no gateways yet gets no answer: "not enrolled" would be wrong.
            let Some((gateways, relays)) = feeder.addresses else { return Ok(()) };
            let greeting = feeder.subscriptions.on_hello(now, seat.index, &hello, from);
            if greeting == Greeting::Replayed {
                self.counters.replayed += 1;
                return Ok(());
            }
            region.changed |= greeting == Greeting::Subscribed;
            self.counters.hellos += 1;
            self.round_trips.add(hello.round_trip_ms);
            Some(Place {
                seat,
                region: feeder.region,
                sentinel_every: if region.panel.has(lot, time) { region.panel.every } else { 0 },
                turns: self.turns,
                version,
                gateways,
                relays,
            })
        } else {
            self.counters.not_enrolled += 1;
            let second = now.0 / 1_000_000;
            self.refusals =
                (second, if self.refusals.0 == second { self.refusals.1.saturating_add(1) } else { 1 });
            if self.refusals.1 > REFUSALS_PER_S {
                return Ok(());
            }
            None
        };
        let Hello { device, boot, counter, .. } = hello;
        let welcome = Welcome {
            device,
            boot,
            counter,
            relay_boot: self.boot,
            relay_clock_us: now.0,
            cluster_time_us: time.0,
            place,
        };
        self.unique += 1;
        self.doorman.on_welcome(now);
        reply(&welcome.seal(&key, self.unique));
        if hello.key_list == 0 {
            self.counters.fixed_key_hellos += u64::from(place.is_some());
        } else if let Some(list) =
            self.key_list.filter(|list| place.is_some() && list.number() > hello.key_list)
        {
            self.counters.old_key_hellos += 1;
            reply(&list.frame(device));
        }
        Ok(())
    }

    fn on_sentinel(&mut self, time: ClusterTime, frame: &[u8]) -> Result<(), Rejected> {
        let head = Sentinel::peek(frame)?;
        let (Seat { feeder, index }, window) = (head.seat, head.window());
        let run = self.roster.roll(feeder).and_then(|roll| roll.run(index)).filter(|run| run.covers(window));
        let Some(run) = run else {
            self.counters.not_enrolled += 1;
            return Ok(());
        };
        let feeder = &self.feeders[usize::from(feeder)];
        let panel = self.regions[usize::from(feeder.region)].panel;
        let (key, lot) = self.key.key_and_lot(run.first_device + (index - run.first_seat));
        // A meter that voted unasked, or through both relays, would count for more than the others.
        if !panel.has(lot, time)
            || window >= feeder.sentinels_until[index as usize & 1]
            || !is_fresh(time, &head)
        {
            self.counters.stray_sentinels += 1;
            return Ok(());
        }
        let Sentinel { frequency_mhz, .. } = Sentinel::open(frame, &key)?;
        if !Values::FREQUENCY_MHZ.contains(&frequency_mhz) {
            return Err(Rejected::Malformed);
        }
        let (held, voted) = &mut self.voted[(window.0 % 3) as usize];
        if std::mem::replace(held, window) != window {
            voted.clear();
        }
        if voted.insert(head.seat) {
            self.counters.sentinels += 1;
            let is_alarm = !Sentinel::is_due(head.seat, window, panel.every);
            self.digester.vote(time, feeder.region, &head, frequency_mhz, is_alarm);
        } else {
            self.counters.replayed += 1;
        }
        Ok(())
    }
}
