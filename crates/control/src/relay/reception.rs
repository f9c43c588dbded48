//! Everything that comes up to a relay from devices: hellos and votes.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Listener};
use nordlicht_core::message::digest;
use nordlicht_core::message::member::Report;
use nordlicht_core::{ClusterMap, ClusterTime, Homes, Message, Mono, NodeId, Outbox, Roster};
use nordlicht_wire::{
    FeederId, Hello, KeyList, Kind, MasterKey, Place, RegionId, Rejected, Seat, Values, Vote, Welcome,
    Window, frames,
};
use rustc_hash::FxHashSet;

use super::hello_limiter::HelloLimiter;
use super::subscriptions::{Greeting, Subscriptions};
use crate::digester::Digester;
use crate::panel::{Panel, region_sizes};

/// How often a region's deliveries are listed anew, for expiry and for links that changed their speed.
const RELIST: Duration = Duration::from_secs(1);
/// Hellos of devices that are not enrolled leave no state, so they can be replayed. This bounds the answers.
const REFUSALS_PER_S: u32 = 10_000;

#[derive(Default)]
struct Feeder {
    region: RegionId,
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
    votes: u64,
    malformed: u64,
    forged: u64,
    replayed: u64,
    not_enrolled: u64,
    stray_votes: u64,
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
    map_version: Option<u64>,
    feeders: Vec<Feeder>,
    regions: Vec<Region>,
    /// The seats that have voted in each window that can be fresh. Few are due, so it stays in the cache.
    voted: [(Window, FxHashSet<Seat>); 3],
    digester: Digester,
    digest_due: Mono,
    /// The next welcome's nonce.
    unique: u128,
    /// The current second, and the refusals sent in it.
    refusals: (u64, u32),
    counters: Counters,
    round_trips: RoundTrips,
    hello_limiter: HelloLimiter,
}

impl Reception {
    pub fn new(me: NodeId, boot: u64, key: MasterKey) -> Self {
        Self {
            me,
            boot,
            key,
            key_list: None,
            roster: Arc::default(),
            map_version: None,
            feeders: Vec::new(),
            regions: Vec::new(),
            voted: Default::default(),
            digester: Digester::default(),
            digest_due: Mono(0),
            unique: u128::from(boot) << 16,
            refusals: (0, 0),
            counters: Counters::default(),
            round_trips: RoundTrips([0; 256]),
            hello_limiter: HelloLimiter::default(),
        }
    }

    /// Cheap if neither has changed. Until the first call, every frame is ignored.
    pub fn configure(&mut self, map: &ClusterMap, roster: &Arc<Roster>) {
        if self.map_version.replace(map.version) == Some(map.version) && self.roster.version == roster.version
        {
            return;
        }
        self.roster = Arc::clone(roster);
        let sizes = region_sizes(roster);
        let (homes, ids) = (Homes::of(map), (0..=RegionId::MAX).take(sizes.len()));
        let mut serves = vec![false; sizes.len()];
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
            feeder.subscriptions.set_rank((0..2).find(|&rank| mine[usize::from(rank)]));
            feeder.addresses = map.gateway_addresses(id).zip(map.relay_addresses(id));
            self.regions[usize::from(roll.region)].feeders.push(id);
            serves[usize::from(roll.region)] |= mine.contains(&true);
        }
        self.digester.configure(&ids.map(|region| homes.controllers(region)).collect::<Vec<_>>());
        self.digester.serve(&serves);
    }

    /// Says whether more datagrams wait behind those that come next.
    pub fn on_batch(&mut self, now: Mono, more_waiting: bool) {
        self.hello_limiter.on_batch(now, more_waiting);
    }

    /// `now` must be read after the datagram arrived, which was `age` ago. `reply` gets each frame that goes back to
    /// `from`.
    pub fn on_datagram(
        &mut self,
        now: Mono,
        time: ClusterTime,
        (from, age, datagram): (SocketAddr, Duration, &[u8]),
        mut reply: impl FnMut(&[u8]),
    ) {
        let Some(version) = self.map_version else { return };
        let sheds = !self.hello_limiter.admits(now);
        for frame in frames(datagram) {
            let outcome = frame.and_then(|(kind, frame)| match kind {
                Kind::Hello if sheds => {
                    self.counters.shed_hellos += 1;
                    Ok(())
                }
                Kind::Hello => self.on_hello(now, time, version, from, frame, &mut reply),
                Kind::Vote => self.on_vote(ClusterTime(time.0.saturating_sub(age.as_micros() as u64)), frame),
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
        self.digester.tick(time, |to, digest| out.send(to, Message::Control(ControlMessage::Digest(digest))));
        self.digest_due = now + self.digester.due_in(time);
    }

    /// How soon the next digest is due, unless that has passed.
    pub fn urgency(&self, now: Mono) -> Option<Duration> {
        (now < self.digest_due + Duration::from_millis(1)).then(|| self.digest_due.since(now))
    }

    /// A region's new list of deliveries, most urgent first, if one is due. Pass it to [`super::Dispatch`].
    pub fn relist(&mut self, now: Mono) -> Option<(RegionId, Arc<[Listener]>)> {
        let (id, region) = (0..=RegionId::MAX).zip(&mut self.regions).find(|(_, region)| {
            // Listing holds up votes, so a long list is made less often.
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
            votes,
            malformed,
            forged,
            replayed,
            not_enrolled,
            stray_votes,
        } = self.counters;
        let counters = [
            ("relay_hellos", hellos),
            ("relay_shed_hellos", shed_hellos),
            ("relay_hellos_with_old_keys", old_key_hellos),
            ("relay_hellos_with_fixed_key", fixed_key_hellos),
            ("relay_votes", votes),
            ("relay_refused_malformed", malformed),
            ("relay_refused_forged", forged),
            ("relay_refused_replayed", replayed),
            ("relay_refused_not_enrolled", not_enrolled),
            ("relay_refused_stray_votes", stray_votes),
            ("votes_dropped", self.digester.dropped),
        ];
        report.counters.extend(counters.map(|(name, count)| (name.into(), count)));
        if let Some(ms) = self.round_trips.p99_ms() {
            report.gauges.insert("loop_downlink_seconds".into(), f64::from(ms) / 2000.0);
        }
        let listeners: usize = self.regions.iter().map(|region| region.listed).sum();
        let outdated: u32 = self.feeders.iter().map(|feeder| feeder.subscriptions.outdated()).sum();
        report.gauges.insert("devices_with_old_firmware".into(), outdated.into());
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
                rank: region.panel.rank(lot, time),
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
        self.hello_limiter.on_welcome(now);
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

    fn on_vote(&mut self, arrived: ClusterTime, frame: &[u8]) -> Result<(), Rejected> {
        let seat = Vote::peek(frame)?;
        let run = self.roster.roll(seat.feeder).and_then(|roll| roll.run(seat.index));
        let Some(run) = run.filter(|run| run.covers(arrived.window())) else {
            self.counters.not_enrolled += 1;
            return Ok(());
        };
        let region = self.feeders[usize::from(seat.feeder)].region;
        let (key, lot) = self.key.key_and_lot(run.first_device + (seat.index - run.first_seat));
        let Vote { window, frequency_mhz, is_news, .. } = Vote::open(frame, &key)?;
        if !Values::FREQUENCY_MHZ.contains(&frequency_mhz) {
            return Err(Rejected::Malformed);
        }
        // A meter that voted unasked would count for more than the others, so controllers are told its rank.
        let rank = self.regions[usize::from(region)].panel.rank(lot, arrived);
        if rank == u8::MAX || !digest::Vote::is_fresh(seat, window, arrived) {
            self.counters.stray_votes += 1;
            return Ok(());
        }
        let (held, voted) = &mut self.voted[(window.0 % 3) as usize];
        if std::mem::replace(held, window) != window {
            voted.clear();
        }
        if voted.insert(seat) {
            self.counters.votes += 1;
            self.digester.vote(region, digest::Vote { seat, rank, window, frequency_mhz, arrived }, is_news);
        } else {
            self.counters.replayed += 1;
        }
        Ok(())
    }
}
