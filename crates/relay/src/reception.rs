//! All that devices send to a relay, but for their votes. Above all, it answers hellos.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;
use std::hint::black_box;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::census::CensusMessage;
use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::member::Report;
use nordlicht_core::{ClusterMap, ClusterTime, Message, Mono, NodeId, Outbox, Role, Roster};
use nordlicht_wire::{
    DeviceId, FeederId, FeederRegion, Hello, HelloHead, Key, KeyList, Kind, ListedServer, MasterKeys, Place,
    RegionId, Rejected, Reminder, Seat, ServerList, Vote, Welcome, frames,
};
use rustc_hash::FxHashMap;

use crate::Found;
use crate::census::Census;
use crate::counters::Counters;
use crate::detours::Detours;
use crate::directory::Directory;
use crate::dismissals::Dismissals;
use crate::dispatch::Update;
use crate::electorate::{Constituency, Electorate};
use crate::held::HeldDevices;
use crate::hello_limiter::HelloLimiter;
use crate::histories::Histories;
use crate::key_list::OwnList;
use crate::lookups::Lookups;
use crate::misses::Misses;
use crate::round_trips::RoundTrips;
use crate::subscriptions::{Greeting, LIFETIME, Subscriptions};
use crate::teller::{Heard, Misdirected};

/// How often it looks for subscriptions that have run out.
const REVIEW: Duration = Duration::from_secs(1);
/// Commands wait while the dispatch takes so many.
const UPDATES_AT_ONCE: usize = 4096;
/// How often it tells the controllers of its concentrators, for a [successor](crate::handover).
const DEPOSIT: Duration = Duration::from_secs(2);
/// Hellos of devices that are not enrolled, or have ended keys, leave no state, so they can be replayed. This bounds the answers.
const REFUSALS_PER_S: u32 = 10_000;

/// The seats of other relays' feeders for which it remembers hellos. Beyond these, it answers and forgets.
const MAX_GUEST_SEATS: u32 = 1 << 20;

/// More would push each other out of the cache.
const PREFETCHED_HELLOS: usize = 1024;

/// Gateways, then relays.
type Addresses = ([SocketAddr; 2], [SocketAddr; 2]);

/// A feeder from which a hello has come lately.
#[derive(Default)]
struct Feeder {
    addresses: Option<Addresses>,
    subscriptions: Subscriptions,
    greeted: Mono,
    /// What it counts towards [`MAX_GUEST_SEATS`].
    guest_seats: u32,
}

impl Feeder {
    fn follow(&mut self, me: NodeId, id: FeederId, map: &ClusterMap) {
        self.subscriptions.set_relays(me.index, map.placement(id).map_or(&[], |placed| &placed.relays));
        self.addresses = addresses(id, map);
    }
}

fn listed_servers(map: &ClusterMap) -> impl Iterator<Item = ListedServer> {
    let servers = map.nodes.iter().filter(|(id, _)| matches!(id.role, Role::Gateway | Role::Relay));
    servers
        .filter_map(|(id, it)| Some(ListedServer { address: it.public?, is_relay: id.role == Role::Relay }))
}

fn addresses(feeder: FeederId, map: &ClusterMap) -> Option<Addresses> {
    map.gateway_addresses(feeder).zip(map.relay_addresses(feeder))
}

/// Asks a device to greet.
fn prompt(device: DeviceId, key: &Key, unique: &mut u128) -> [u8; Welcome::LEN] {
    *unique += 1;
    Welcome { device, ..Welcome::default() }.seal(key, *unique)
}

#[derive(Default)]
struct Region {
    /// Those in `Reception::feeders`.
    feeders: Vec<FeederId>,
    next_deposit: Mono,
}

pub struct Reception {
    me: NodeId,
    boot: u64,
    key: MasterKeys,
    /// For devices that hold an older one.
    pub(crate) key_list: OwnList,
    roster: Arc<Roster>,
    map: Option<Arc<ClusterMap>>,
    directory: Directory,
    census: Census,
    detours: Detours,
    dismissals: Dismissals,
    lookups: Lookups<(Hello, SocketAddr, (Key, u32))>,
    feeders: FxHashMap<FeederId, Feeder>,
    guest_seats: u32,
    regions: Vec<Region>,
    next_review: Mono,
    updates: VecDeque<Update>,
    /// By partner, over all feeders. One feeder may have no hello for seconds.
    misses: FxHashMap<u16, Misses>,
    electorate: Arc<Electorate>,
    /// The driver drains this, for [`crate::Teller::on_datagram`].
    pub votes: Misdirected,
    /// The next welcome's nonce.
    unique: u128,
    /// The current second, and the refusals sent in it.
    refusals: (u64, u32),
    counters: Counters,
    round_trips: RoundTrips,
    hello_limiter: HelloLimiter,
    held: HeldDevices,
    histories: Histories,
}

impl Reception {
    pub fn new(me: NodeId, boot: u64, key: impl Into<MasterKeys>) -> Self {
        Self {
            me,
            boot,
            key: key.into(),
            key_list: OwnList::default(),
            roster: Arc::default(),
            map: None,
            detours: Detours::default(),
            dismissals: Dismissals::default(),
            directory: Directory::default(),
            census: Census::new(me, boot),
            lookups: Lookups::new(me),
            feeders: FxHashMap::default(),
            guest_seats: 0,
            regions: Vec::new(),
            next_review: Mono(0),
            updates: VecDeque::new(),
            misses: FxHashMap::default(),
            electorate: Arc::default(),
            votes: Misdirected::default(),
            unique: u128::from(boot) << 16,
            refusals: (0, 0),
            counters: Counters::default(),
            round_trips: RoundTrips::default(),
            hello_limiter: HelloLimiter::default(),
            held: HeldDevices::default(),
            histories: Histories::default(),
        }
    }

    /// Cheap if neither has changed. Until the first call, every frame is ignored.
    pub fn configure(&mut self, map: &Arc<ClusterMap>, roster: &Arc<Roster>) {
        if self.map.as_ref().is_some_and(|old| Arc::ptr_eq(old, map)) && Arc::ptr_eq(&self.roster, roster) {
            return;
        }
        if !Arc::ptr_eq(&self.roster, roster) {
            self.directory.on_new_roster();
            let was_backups = self.map.as_ref().is_some_and(|old| old.settings.restored_to.is_some());
            self.dismissals.on_roster(&self.roster, roster, was_backups);
        }
        (self.map, self.roster) = (Some(Arc::clone(map)), Arc::clone(roster));
        self.census.configure(map, roster);
        self.electorate = Arc::new(self.electorate.succeeded(self.me, map, roster));
        self.regions.resize_with(self.electorate.regions.len(), Region::default);
        self.next_review = Mono(0);
        for (&id, feeder) in &mut self.feeders {
            feeder.follow(self.me, id, map);
        }
    }

    /// For [`crate::Teller::configure`].
    pub fn electorate(&self) -> &Arc<Electorate> {
        &self.electorate
    }

    /// Says whether more datagrams wait behind those that come next.
    pub fn on_batch(&mut self, now: Mono, more_waiting: bool) {
        self.hello_limiter.on_batch(now, more_waiting);
    }

    /// Starts loading what these datagrams will need. Each frame waits for memory several times, unless many wait at once.
    pub fn prefetch<'a>(&self, now: Mono, datagrams: impl Iterator<Item = &'a [u8]>) {
        if self.hello_limiter.is_pressed(now) {
            return;
        }
        let hellos = datagrams.flat_map(|datagram| datagram.chunks(Hello::LEN).flat_map(Hello::peek));
        let greeting = Vec::from_iter(hellos.map(|it| it.device).take(PREFETCHED_HELLOS));
        let seats = Vec::from_iter(greeting.iter().filter_map(|device| self.directory.last_seat(*device)));
        seats
            .iter()
            .for_each(|it| _ = black_box(self.roster.table(it.feeder).map(|table| table.device(it.index))));
        for seat in seats {
            self.feeders.get(&seat.feeder).inspect(|feeder| feeder.subscriptions.prefetch(seat.index));
            self.census.prefetch(seat);
        }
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
        let Some(map) = &self.map else { return };
        if let Some(question) = ServerList::parse_question(datagram) {
            return reply(&question.answer(listed_servers(map)));
        }
        let mut sheds = None;
        for frame in frames(datagram) {
            let outcome = frame.and_then(|(kind, frame)| match kind {
                Kind::Hello if Reminder::peek(frame).is_ok() => self.on_reminder(now, from, frame),
                _ if self.is_replaced(now) => Ok(()),
                // Only the first is looked at, which shows whose concentrator is alive.
                Kind::Hello if sheds == Some(true) => {
                    self.counters.shed_hellos += 1;
                    Ok(())
                }
                Kind::Hello => {
                    let sheds = *sheds.get_or_insert_with(|| !self.hello_limiter.admits(now));
                    self.on_hello(now, time, (from, frame), sheds, &mut reply)
                }
                Kind::Vote => {
                    self.votes.keep(now, (from, age, frame));
                    Ok(())
                }
                Kind::FeederRegion => FeederRegion::parse(frame).map(|FeederRegion { feeder, region }| {
                    if let (None, Some(roll)) = (region, self.roster.roll(feeder)) {
                        reply(&FeederRegion { feeder, region: Some(roll.region) }.frame());
                    }
                }),
                _ => Err(Rejected::Malformed),
            });
            self.counters.note(outcome);
        }
    }

    /// Takes what the teller has for it. `reply` gets each frame, and where it goes.
    pub fn on_heard(
        &mut self,
        now: Mono,
        time: ClusterTime,
        Heard { voters, others, counters }: Heard,
        mut reply: impl FnMut(SocketAddr, &[u8]),
    ) {
        self.counters += counters;
        voters.into_iter().for_each(|(seat, device)| self.census.on_vote(now, seat, device));
        for arrival in others.arrivals(now) {
            self.on_datagram(now, time, arrival, |frame| reply(arrival.0, frame));
        }
    }

    /// All that needs no cluster time. After a blackout that comes from the devices, which need their keys to tell it.
    pub fn on_datagram_without_time(&mut self, now: Mono, datagram: &[u8], mut reply: impl FnMut(&[u8])) {
        for (_, hello) in frames(datagram).flatten().filter(|(kind, _)| *kind == Kind::Hello) {
            self.counters.malformed += u64::from(self.answers_ended_keys(now, hello, &mut reply).is_err());
        }
    }

    /// Takes the version with which its own cluster warns former relays.
    pub fn on_own_restore(&mut self, version: u64) {
        self.histories.own_restore = version;
    }

    /// Whether its cluster has been restored elsewhere. No command may then be passed on.
    pub fn is_replaced(&self, now: Mono) -> bool {
        self.histories.is_replaced(now)
    }

    /// Answers the hello that waited for this. `reply` gets each frame, and where it goes.
    pub fn on_found(
        &mut self,
        now: Mono,
        time: ClusterTime,
        (device, seat): Found,
        mut reply: impl FnMut(SocketAddr, &[u8]),
    ) {
        if let Some((arrived, (hello, from, key_and_lot))) = self.lookups.take(device) {
            // The device takes the time for that in the middle of its round trip.
            let time = ClusterTime(time.0.saturating_sub(now.since(arrived).as_micros() as u64 / 2));
            seat.into_iter().for_each(|seat| self.directory.note(device, seat, &self.roster));
            self.welcome(now, time, (hello, from), key_and_lot, seat, &mut |frame| reply(from, frame));
        }
    }

    /// Prompts revoked devices to greet. `send` gets each frame, and where it goes. Call it in each round.
    pub fn dismiss(&mut self, now: Mono, mut send: impl FnMut(SocketAddr, &[u8])) {
        for (device, seat) in self.dismissals.take_due(now) {
            let Some(feeder) = self.feeders.get(&seat.feeder) else { continue };
            for master in self.key.next.iter().chain([&self.key.current]) {
                let prompt = prompt(device, &master.device_key(device), &mut self.unique);
                feeder.subscriptions.ways_to(now, seat.index).for_each(|to| send(to, &prompt));
            }
        }
    }

    /// A gateway's word on which seat a device needs.
    pub fn on_detour(&mut self, now: Mono, (device, seat): Found) {
        // No coordinator may be there to tell it.
        seat.into_iter().for_each(|seat| self.directory.hear_of(device, seat, &self.roster));
        self.detours.set(now, device, seat);
    }

    pub fn on_census(&mut self, now: Mono, from: NodeId, message: CensusMessage, out: &mut Outbox) {
        self.census.on_message(now, from, message, out);
        // So no coordinator is asked about a device that has greeted the other relay.
        self.census
            .take_newcomers()
            .for_each(|(device, seat)| self.directory.hear_of(device, seat, &self.roster));
    }

    /// Call it after each round of datagrams.
    pub fn tick(&mut self, now: Mono, out: &mut Outbox) {
        self.census.tick(now, out);
        self.round_trips.age(now);
        self.directory.sweep(&self.roster);
        if let Some(map) = &self.map {
            self.lookups.ask(now, map, out);
            self.histories.tell(now, map, out);
        }
        self.deposit(now, out);
    }

    /// Tells one region's controllers where its concentrators listen, if that is due.
    fn deposit(&mut self, now: Mono, out: &mut Outbox) {
        let mut regions = (0..=RegionId::MAX).zip(&mut self.regions);
        let Some((id, region)) = regions.find(|(_, it)| now >= it.next_deposit) else { return };
        region.next_deposit = now + DEPOSIT;
        let all = region.feeders.iter().flat_map(|id| self.feeders[id].subscriptions.concentrators(now));
        for part in ControlMessage::listeners(id, &Vec::from_iter(all)) {
            let controllers = &self.electorate.regions[usize::from(id)].controllers;
            controllers.iter().for_each(|to| out.send(*to, Message::Control(part.clone())));
        }
    }

    /// The next changes to the listeners, for [`super::Dispatch::update`]. Call it after each round.
    pub fn updates(&mut self, now: Mono) -> Vec<Update> {
        if now >= self.next_review {
            self.next_review = now + REVIEW;
            for region in &mut self.regions {
                region.feeders.retain(|id| {
                    let feeder = self.feeders.get_mut(id).expect("a region lists only feeders that are held");
                    let stays = self.roster.table(*id).is_some() || now.since(feeder.greeted) < LIFETIME;
                    feeder.subscriptions.review(if stays { now } else { now + LIFETIME }, &mut self.updates);
                    if !stays {
                        self.guest_seats -= feeder.guest_seats;
                        self.feeders.remove(id);
                    }
                    stays
                });
            }
        }
        self.updates.drain(..self.updates.len().min(UPDATES_AT_ONCE)).collect()
    }

    pub fn add_counters(&self, now: Mono, report: &mut Report) {
        self.counters.add_to(report);
        report.counters.insert("relay_refused_claims".into(), self.census.disbelieved);
        match self.round_trips.p99_ms() {
            Some(ms) => report.gauges.insert("loop_downlink_seconds".into(), f64::from(ms) / 2000.0),
            None => report.gauges.remove("loop_downlink_seconds"),
        };
        report.gauges.insert("relay_tickets".into(), self.census.seats() as f64);
        let oversized = self.census.oversized();
        let devices = oversized.iter().map(|(_, it)| f64::from(it.devices)).fold(0.0, |sum, it| sum + it);
        report.gauges.insert("relay_oversized_devices".into(), devices);
        report.is_starting = self.census.is_copying();
        *report.reached = self.census.reached();
        report.reached.obstacles.0.oversized = oversized;
        report.reached.held = self.held.report(now);
        report.reached.frames = self.counters.hellos + self.counters.shed_hellos + self.counters.votes;
        // Devices miss the answers to hellos that it sheds, and another relay would shed them too.
        report.reached.unreached.retain(|_| !self.hello_limiter.is_pressed(now));
    }

    fn on_hello(
        &mut self,
        now: Mono,
        time: ClusterTime,
        (from, frame): (SocketAddr, &[u8]),
        mut sheds: bool,
        reply: &mut impl FnMut(&[u8]),
    ) -> Result<(), Rejected> {
        let HelloHead { device, bundled, .. } = Hello::peek(frame)?;
        let seat = self.directory.seat(device, &self.roster);
        if self.hello_limiter.is_pressed(now)
            && let Some(seat) = seat
            && let Some(Feeder { subscriptions, .. }) = self.feeders.get_mut(&seat.feeder)
        {
            if bundled {
                subscriptions.on_bundle(now, from);
            } else if subscriptions.would_desert(seat.index, from) {
                // A welcome would make it a listener of its own, which costs as much as all of its neighbours.
                sheds |= subscriptions.hears_concentrator(now);
                if sheds {
                    let (hello, _) = self.key.open(device, |key| Hello::open(frame, key))?;
                    subscriptions.on_shed_hello(now, seat.index, &hello, from);
                }
            }
        }
        if sheds {
            self.counters.shed_hellos += 1;
            return Ok(());
        }
        if self.answers_ended_keys(now, frame, reply)? {
            return Ok(());
        }
        let (hello, (key, lot)) = self.key.open(device, |key| Hello::open(frame, key))?;
        match seat {
            Some(seat) => self.welcome(now, time, (hello, from), (key, lot), Some(seat), reply),
            None if self.lookups.add(now, hello.device, (hello, from, (key, lot))) => {
                self.counters.lookups += 1
            }
            None => self.counters.shed_hellos += 1,
        }
        Ok(())
    }

    /// A device that has slept through a rotation can prove nothing. The list is no secret, and gives it its keys.
    /// False if the hello is not of such a device.
    fn answers_ended_keys(
        &mut self,
        now: Mono,
        hello: &[u8],
        reply: &mut impl FnMut(&[u8]),
    ) -> Result<bool, Rejected> {
        let have_ended = KeyList::generation(Hello::peek_key_list(hello)?) < self.key.generation;
        self.counters.old_key_hellos += u64::from(have_ended);
        if let Some(list) = self.key_list.list.filter(|_| have_ended && self.may_answer_stranger(now)) {
            reply(&list.frame(Hello::peek(hello)?.device));
        }
        Ok(have_ended)
    }

    fn on_reminder(&mut self, now: Mono, from: SocketAddr, frame: &[u8]) -> Result<(), Rejected> {
        let Some(device) = Reminder::peek(frame)? else {
            return self
                .map
                .iter()
                .try_for_each(|map| self.histories.on_restored(now, (from, frame), &self.key, map));
        };
        let (Reminder { version, .. }, _) = self.key.open(device, |key| Reminder::open(frame, key))?;
        if self.directory.seat(device, &self.roster).is_some() {
            self.histories.on_device(now, device, version);
        }
        Ok(())
    }

    fn may_answer_stranger(&mut self, now: Mono) -> bool {
        let second = now.0 / 1_000_000;
        self.refusals =
            (second, if self.refusals.0 == second { self.refusals.1.saturating_add(1) } else { 1 });
        self.refusals.1 <= REFUSALS_PER_S
    }

    /// Answers a genuine hello.
    fn welcome(
        &mut self,
        now: Mono,
        time: ClusterTime,
        (hello, from): (Hello, SocketAddr),
        (key, lot): (Key, u32),
        seat: Option<Seat>,
        reply: &mut impl FnMut(&[u8]),
    ) {
        let place = if let Some(seat) = seat {
            // A feeder that this relay doesn't know yet gets no answer: "not enrolled" would be wrong.
            let (Some(map), Some(roll)) = (&self.map, self.roster.roll(seat.feeder)) else { return };
            let region = &mut self.regions[usize::from(roll.region)];
            let guest_seats = if roll.table().is_some() { 0 } else { roll.seats() };
            let (addresses, mut subscriptions) = match self.feeders.entry(seat.feeder) {
                Entry::Vacant(_) if self.guest_seats + guest_seats > MAX_GUEST_SEATS => {
                    (addresses(seat.feeder, map), None)
                }
                entry => {
                    let feeder = entry.or_insert_with(|| {
                        let subscriptions = Subscriptions::new(seat.feeder, roll.region);
                        let mut feeder = Feeder { subscriptions, guest_seats, ..Feeder::default() };
                        feeder.follow(self.me, seat.feeder, map);
                        region.feeders.push(seat.feeder);
                        self.guest_seats += guest_seats;
                        feeder
                    });
                    feeder.greeted = now;
                    (feeder.addresses, Some(&mut feeder.subscriptions))
                }
            };
            let Some((gateways, relays)) = addresses else { return };
            if let Some(subscriptions) = &mut subscriptions {
                match subscriptions.on_hello(now, (seat.index, &hello, from), &mut self.updates) {
                    Greeting::Replayed => return self.counters.replayed += 1,
                    Greeting::ChangedTrust => self.next_review = now,
                    Greeting::Refreshed => {}
                }
                if let Some((partner, has_missed)) = subscriptions.word_on_partner(&hello) {
                    let misses = self.misses.entry(partner).or_default();
                    self.updates
                        .extend(misses.note(has_missed).then(|| Update::Doubted(partner, misses.are_many())));
                }
            }
            self.counters.hellos += 1;
            self.held.on_hello(now, seat, hello.held_by);
            self.round_trips.add(hello.round_trip_ms);
            let Constituency { panel, invitations, .. } = &self.electorate.regions[usize::from(roll.region)];
            let rank = invitations.rank(now, seat, panel.rank(lot, time));
            let may_rest = subscriptions.as_ref().is_some_and(|it| it.may_rest(seat.index, &hello));
            let ticket = self.census.on_hello(now, seat, &hello, may_rest && rank >= Vote::NOMINAL_QUOTA);
            if let Some(subscriptions) = subscriptions {
                subscriptions.on_welcome(
                    now,
                    (seat.index, &hello),
                    ticket.map(|it| it.life_s),
                    &mut self.updates,
                );
            }
            Some(Place { seat, feeder: seat.feeder, region: roll.region, rank, gateways, relays, ticket })
        } else {
            self.counters.not_enrolled += 1;
            self.census.on_stranger(now, &hello);
            if !self.may_answer_stranger(now) {
                return;
            }
            None
        };
        let Hello { device, boot, counter, .. } = hello;
        let welcome = Welcome {
            device,
            boot,
            counter,
            relay_boot: self.boot,
            relay_clock: now,
            cluster_time: time,
            version: self.map.as_ref().map_or(0, |map| map.version),
            place: self.map.as_ref().and_then(|map| self.detours.apply(now, device, place, map)),
        };
        self.unique += 1;
        self.hello_limiter.on_welcome(now);
        reply(&welcome.seal(&key, self.unique));
        let Some(Place { seat, .. }) = place else { return };
        let new_list = self.key_list.to_hand_out().filter(|list| list.number() > hello.key_list);
        if self.census.chooses_witness(now, seat, &hello, new_list.is_none()) {
            reply(&prompt(device, &key, &mut self.unique));
        }
        if let Some(list) = new_list {
            self.counters.old_key_hellos += 1;
            reply(&list.frame(device));
        }
    }
}
