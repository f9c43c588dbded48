//! Three relays and a controller count devices that claim, lapse and reboot, while messages are lost and relays fail.

#[path = "census/readers.rs"]
mod readers;

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::belief::Stores;
use nordlicht_core::message::census::{CensusMessage, Cover, Oversized, Return};
use nordlicht_core::products::{Booking, Product, Quarter, Schedules};
use nordlicht_core::safeguards::Safeguards;
use nordlicht_core::settings::Droop;
use nordlicht_core::{
    ClusterMap, Lane, Message, Mono, NodeId, NodeInfo, NodeState, Outbox, Placement, Role, Roster, Settings,
    census,
};
use nordlicht_relay::census::Census;
use nordlicht_wire::{Claim, Counted, Hello, MAX_COUNTED, Seat, Ticket, Wait, Window};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

const STEP_MS: u64 = 20;
const SIZES: [u32; 3] = [12, 12, 12];

/// It follows the protocol's rules for tickets, and keeps every one, which is the worst case.
struct Device {
    seat: Seat,
    hello: Hello,
    is_on: bool,
    /// Each with its end, and the least that was claimed since.
    tickets: Vec<(Ticket, Mono, u32)>,
    next_hello: Mono,
}

struct World {
    now: Mono,
    rng: SmallRng,
    map: ClusterMap,
    roster: Roster,
    relays: [Option<Census>; 3],
    controller: census::Census,
    devices: Vec<Device>,
    mail: BTreeMap<Mono, Vec<(NodeId, NodeId, CensusMessage)>>,
    /// The share of messages and welcomes that are lost, and their longest delay.
    loss: f64,
    delay_ms: u64,
    relays_are_apart: bool,
    /// The relays drop what a relay of 0.5.1 doesn't know.
    lacks_excerpts: bool,
    /// Whether the controller passes their messages on. One of 0.5.0 doesn't.
    forwards: bool,
    /// What each relay last said of the energy up.
    stores: [Stores; 3],
    /// No stream gets to it or from it.
    without_streams: Option<NodeId>,
    /// Its welcomes reach nobody.
    mute: Option<u16>,
    /// What it sends to the controller, and to other relays, takes so many milliseconds longer.
    slow: (u16, [u64; 2]),
    /// Whether a device gets long tickets.
    rests: fn(u32) -> bool,
}

impl World {
    fn new(seed: u64, sizes: &[u32]) -> Self {
        let info = NodeInfo {
            peer: ([127, 0, 0, 1], 1).into(),
            public: None,
            site: String::new(),
            state: NodeState::Up,
        };
        let pairs = [[0, 1], [1, 2], [0, 1]].into_iter().cycle().take(sizes.len());
        let map = ClusterMap {
            version: 1,
            nodes: [(Role::Controller.node(0), info)].into(),
            placements: pairs.map(|relays| Placement { epoch: 1, owner: 0, copy: 1, relays }).collect(),
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        let roster = Roster::numbered(sizes, 1);
        let device = |device| Device {
            seat: roster.seat(device).unwrap(),
            hello: Hello {
                device,
                boot: 1,
                claim: Claim { up_w: 1000, ..Claim::default() },
                ..Hello::default()
            },
            is_on: true,
            tickets: Vec::new(),
            next_hello: Mono(0),
        };
        let mut world = Self {
            now: Mono(0),
            rng: SmallRng::seed_from_u64(seed),
            devices: (0..sizes.iter().sum()).map(device).collect(),
            map,
            roster,
            relays: Default::default(),
            controller: Default::default(),
            mail: BTreeMap::new(),
            loss: 0.0,
            delay_ms: 0,
            relays_are_apart: false,
            lacks_excerpts: false,
            forwards: false,
            stores: Default::default(),
            without_streams: None,
            mute: None,
            slow: (0, [0; 2]),
            rests: |_| false,
        };
        (0..3).for_each(|relay| world.start(relay));
        world
    }

    fn start(&mut self, relay: u16) {
        let mut census = Census::new(Role::Relay.node(relay), self.rng.random());
        census.configure(&self.map, &self.roster);
        self.relays[usize::from(relay)] = Some(census);
    }

    fn configure(&mut self) {
        self.relays.iter_mut().flatten().for_each(|relay| relay.configure(&self.map, &self.roster));
    }

    /// Of the first feeder. The relays have yet to learn of it.
    fn end_seats(&mut self, seats: &[(u32, bool)]) {
        let table = self.roster.table(0).unwrap();
        let table = table.changed(table.ids_with(&[]), seats, Window(9));
        self.roster.set_table(0, Some(table.into()));
    }

    fn greet(&mut self, index: usize) {
        let (device, now) = (&mut self.devices[index], self.now);
        device.hello.counter += 1;
        device.tickets.retain(|(_, until, _)| now < *until);
        device.tickets.iter_mut().for_each(|(.., up_w)| *up_w = device.hello.claim.up_w.min(*up_w));
        let rank = (device.hello.counter as usize + index) % 2;
        let relay = self.map.placements[usize::from(device.seat.feeder)].relays[rank];
        let ticket = self.relays[usize::from(relay)]
            .as_mut()
            .and_then(|it| it.on_hello(now, device.seat, &device.hello, (self.rests)(device.hello.device)));
        let ticket = ticket.filter(|_| self.mute != Some(relay) && !self.rng.random_bool(self.loss));
        device.hello.missed[rank] = ticket.is_none();
        let life = Duration::from_secs(ticket.map_or(0, |it| it.life_s.into()));
        device.tickets.extend(ticket.map(|it| (it, now + life, device.hello.claim.up_w)));
        let is_well = device.hello.missed == [false; 2];
        device.next_hello = now + if is_well { life / 3 } else { Duration::from_millis(800) };
    }

    fn post(&mut self, from: NodeId, out: Outbox) {
        for (to, message) in out.0 {
            assert!(
                message.lane() == Lane::Bulk
                    || postcard::to_stdvec(&message).unwrap().len() <= Lane::URGENT_BYTES
            );
            if message.lane() == Lane::Bulk && self.without_streams.is_some_and(|it| it == from || it == to) {
                continue;
            }
            let Message::Census(message) = message else { panic!("{message:?}") };
            if let CensusMessage::Stores { stores, .. } = &message {
                self.stores[usize::from(from.index)] = stores[0];
                continue;
            }
            if !self.forwards && matches!(message, CensusMessage::Via { .. })
                || self.lacks_excerpts && matches!(message, CensusMessage::Read { .. })
            {
                continue;
            }
            if !(self.rng.random_bool(self.loss) || self.relays_are_apart && to.role == from.role) {
                let slow_ms =
                    u64::from(from.index == self.slow.0) * self.slow.1[usize::from(to.role == Role::Relay)];
                let delay = Duration::from_millis(slow_ms + self.rng.random_range(0..=self.delay_ms));
                self.mail.entry(self.now + delay).or_default().push((from, to, message));
            }
        }
    }

    /// For each feeder, what its devices may push with and what the controller has counted. The first is never more.
    fn step(&mut self) -> Vec<(i64, i64)> {
        self.now = self.now + Duration::from_millis(STEP_MS);
        for index in 0..self.devices.len() {
            if self.devices[index].is_on && self.now >= self.devices[index].next_hello {
                self.greet(index);
            }
        }
        for index in 0..3 {
            let mut out = Outbox::default();
            self.relays[usize::from(index)].iter_mut().for_each(|relay| relay.tick(self.now, &mut out));
            self.post(Role::Relay.node(index), out);
        }
        let later = self.mail.split_off(&self.now);
        for (from, to, message) in std::mem::replace(&mut self.mail, later).into_values().flatten() {
            let mut out = Outbox::default();
            match (message, &mut self.relays[usize::from(to.index)]) {
                (CensusMessage::Returns { feeders, .. }, _) => {
                    self.controller.on_returns(self.now, from.index, feeders.iter())
                }
                (CensusMessage::Via { relay, message }, _) if to.role == Role::Controller => {
                    let via = CensusMessage::Via { relay: from.index, message };
                    out.send(Role::Relay.node(relay), Message::Census(via));
                }
                (message, Some(relay)) => relay.on_message(self.now, from, message, &mut out),
                (_, None) => {}
            }
            self.post(to, out);
        }
        self.controller.settle(self.now);
        self.controller.on_command();
        let feeders = 0..self.map.placements.len() as u16;
        let mut watts = Vec::from_iter(feeders.map(|feeder| (0, self.controller.of(feeder).total().up_w)));
        for device in &self.devices {
            let counts = |it: &Ticket| {
                self.controller
                    .counted()
                    .iter()
                    .take(MAX_COUNTED)
                    .any(|by| by.roll == it.roll && by.up_to >= it.number)
            };
            let good = device.tickets.iter().filter(|(it, until, _)| self.now < *until && counts(it));
            watts[usize::from(device.seat.feeder)].0 += good.map(|it| i64::from(it.2)).max().unwrap_or(0);
        }
        assert!(watts.iter().all(|(pushes, counted)| pushes <= counted), "at {:?}: {watts:?}", self.now);
        watts
    }

    fn run(&mut self, ms: u64) -> Vec<(i64, i64)> {
        (0..ms / STEP_MS).map(|_| self.step()).last().unwrap()
    }

    /// All the while, every device may push, and counts exactly once.
    #[track_caller]
    fn holds(&mut self, ms: u64) {
        for _ in 0..ms / STEP_MS {
            assert_eq!(self.step(), [(12_000, 12_000); 3], "at {:?}", self.now);
        }
    }
}

#[test]
fn nothing_dips_or_counts_twice_through_restarts_a_death_a_replacement_and_lost_messages() {
    for is_tight in [false, true] {
        let mut world = World::new(1, &SIZES);
        world.map.settings.feeder_limits_w.extend((0..3).filter(|_| is_tight).map(|feeder| (feeder, 5000)));
        world.configure();
        world.run(400);
        world.holds(25_000);
        for relay in [0, 1, 2, 1, 0] {
            world.relays[usize::from(relay)] = None;
            world.holds(500);
            world.start(relay);
            world.holds(500);
        }
        world.relays[0] = None;
        world.holds(3000);
        (world.map.placements[0].relays, world.map.placements[2].relays) = ([2, 1], [2, 1]);
        world.configure();
        world.holds(80_000);
        world.loss = 0.05;
        world.holds(30_000);
    }
}

#[test]
fn nor_does_it_while_relays_are_upgraded_or_put_back() {
    let mut world = World { lacks_excerpts: true, ..World::new(1, &SIZES) };
    world.run(400);
    for relay in [0, 1, 2, 1, 0] {
        world.holds(25_000);
        world.start(relay);
        world.holds(500);
        world.lacks_excerpts ^= true;
    }
}

/// A device that greets in every window keeps no ticket older than the newest that was counted.
#[test]
fn no_count_goes_back_whatever_befalls_one_relay() {
    for seed in 0..240 {
        let mut world = World::new(seed, &SIZES);
        world.delay_ms = [0, 30, 150][seed as usize / 8 % 3];
        let (relay, fault) = (world.rng.random_range(0..3), seed % 8);
        let (from, steps) = (world.rng.random_range(150..200), world.rng.random_range(5..200));
        let (mut paused, mut named) = (None, Vec::<Counted>::new());
        for step in 0..from + steps + 150 {
            let (it, ms) = (&mut world.relays[usize::from(relay)], world.rng.random_range(20..2500));
            match fault {
                0..=2 if step == from => paused = it.take(),
                0 if step == from + steps => *it = paused.take(),
                1 if step == from + steps => world.start(relay),
                3..=5 if step == from => {
                    world.slow = (relay, [[ms, 0], [0, ms], [ms; 2]][fault as usize - 3])
                }
                6 if step == from => world.relays_are_apart = true,
                7 if step == from => world.start(relay),
                3..=6 if step == from + steps => (world.slow.1, world.relays_are_apart) = ([0; 2], false),
                _ => {}
            }
            (step % 9..36).step_by(9).for_each(|index| world.greet(index));
            let watts = world.step();
            let counted = world.controller.counted();
            let stays = |old: &Counted| counted.iter().any(|it| it.roll == old.roll && it.up_to >= old.up_to);
            assert!(named.iter().all(stays), "seed {seed}, step {step}: {named:?} became {counted:?}");
            named = counted.to_vec();
            // Only a slow or cut link between the relays is a cause to count anybody twice.
            let is_exact = watts == [(12_000, 12_000); 3];
            assert!(
                is_exact || step < from || (4..=6).contains(&fault),
                "seed {seed}, step {step}: {watts:?}"
            );
        }
    }
}

#[test]
fn no_device_stops_pushing_if_a_relay_goes_before_the_other_has_copied_from_it() {
    let mut world = World::new(9, &SIZES);
    let all_push =
        |world: &mut World, steps| (0..steps).all(|_| world.step().iter().all(|it| it.0 == 12_000));
    world.run(25_000);
    world.start(0);
    world.relays[1] = None;
    assert!(all_push(&mut world, 50));
    world.start(1);
    assert!(all_push(&mut world, 3100));
    world.holds(1000);
}

#[test]
fn lost_registers_count_for_half_of_a_tickets_life() {
    for (is_tight, ms) in [(false, 30_200), (true, 4700)] {
        let mut world = World::new(10, &SIZES);
        world.map.settings.feeder_limits_w.extend((0..3).filter(|_| is_tight).map(|feeder| (feeder, 5000)));
        world.configure();
        world.run(60_300);
        (0..3).for_each(|relay| world.start(relay));
        for _ in 0..ms / STEP_MS {
            assert!(world.step().iter().all(|it| it.0 == 12_000));
            assert!((0..3).all(|feeder| (11..=12).contains(&world.controller.once(feeder).seats)));
        }
        world.holds(60_000);
    }
}

#[test]
fn a_device_that_joins_does_so_once_by_the_time_that_it_is_counted() {
    let mut world = World::new(11, &SIZES);
    world.run(1000);
    for times in 1..4 {
        world.devices[0].hello.is_joining = true;
        world.devices[0].tickets.clear();
        (0..3).for_each(|_| world.greet(0));
        world.devices[0].hello.is_joining = false;
        assert!((0..20).any(|_| world.step()[0].0 == 12_000));
        assert_eq!(world.controller.once(0).joined.up_w, 1000 * times);
        world.holds(2500);
        assert_eq!(world.controller.once(0).joined.up_w, 1000 * times);
    }
}

#[test]
fn a_claim_beyond_belief_gets_no_ticket_until_the_rating_allows_for_it() {
    let mut world = World::new(14, &SIZES);
    world.devices[0].hello.claim.up_w = 2_000_000;
    world.devices[12].hello.claim.baseline_w = -400_000;
    assert_eq!(world.run(1000), [(11_000, 11_000), (11_000, 11_000), (12_000, 12_000)]);
    world.map.settings.feeder_limits_w.insert(0, 1_000_000);
    world.configure();
    assert_eq!(world.run(1500)[0], (11_000, 11_000));
    world.map.settings.safeguards = Safeguards::rated([(0, 2_000_000)].into());
    world.configure();
    assert_eq!(world.run(1500)[0], (2_011_000, 2_011_000));
}

#[test]
fn one_vast_store_adds_little_to_the_usable_energy() {
    let mut world = World::new(15, &SIZES);
    world.devices.iter_mut().for_each(|it| it.hello.claim.up_wh = 100);
    world.devices[0].hello.claim.up_wh = 1_000_000;
    world.run(1000);
    assert_eq!((world.stores[0].usable(0.5) * 1_002_300.0) as i64, 2584);
    assert_eq!(world.stores[2].usable(0.5), 1.0);
}

#[test]
fn waits_are_summed_by_headroom_and_taken_out_again() {
    let mut world = World::new(12, &SIZES);
    for (wait, expected) in [(Wait::One, (2000, 850)), (Wait::None, (0, 0))] {
        for (index, delay_ms) in [700, 3000].into_iter().enumerate() {
            let claim = &mut world.devices[index].hello.claim;
            (claim.wait, claim.delay_ms) = (wait, delay_ms);
            world.greet(index);
        }
        world.run(500);
        assert_eq!(
            world.controller.once(0).waiting().map(|(wait, it)| (it.up_w + it.down_w, wait.as_millis())),
            [(0, 0), expected, (0, 0)]
        );
    }
}

#[test]
fn a_controller_that_starts_counts_all_by_one_round_of_returns_though_a_relay_is_dead() {
    let mut world = World::new(2, &SIZES);
    world.run(25_000);
    world.relays[1] = None;
    world.run(1000);
    world.controller = Default::default();
    world.run(120);
    world.holds(5000);
}

#[test]
fn relays_that_cannot_hear_each_other_keep_every_device_counted_and_agree_again_afterwards() {
    let mut world = World::new(3, &SIZES);
    world.run(1000);
    world.relays_are_apart = true;
    assert!((0..5000).all(|_| world.step().iter().all(|(pushes, _)| *pushes == 12_000)));
    world.relays_are_apart = false;
    world.run(400);
    world.holds(5000);
}

#[test]
fn they_count_every_device_once_if_both_reach_the_controller() {
    let mut world = World { forwards: true, delay_ms: 30, ..World::new(3, &SIZES) };
    world.map.settings.feeder_limits_w.insert(0, 5000);
    world.configure();
    world.run(1000);
    world.relays_are_apart = true;
    world.holds(70_000);
    world.start(0);
    world.holds(10_000);
}

#[test]
fn so_they_do_if_only_datagrams_get_through() {
    for size in [12, 1500] {
        let mut world = World { forwards: true, ..World::new(3, &[size; 3]) };
        world.map.settings.feeder_limits_w.insert(0, 5000);
        world.configure();
        world.devices.iter_mut().for_each(|it| it.next_hello = Mono(u64::from(it.seat.index) * 2000));
        world.run(4000);
        world.without_streams = Some(Role::Relay.node(0));
        let all_w = 1000 * i64::from(size);
        assert!((0..1500).all(|_| world.step() == [(all_w, all_w); 3]), "at {:?}", world.now);
    }
}

/// The last holder was lost with relay 0, after it had had another return of that.
#[test]
fn a_successor_names_all_that_the_last_holder_can_have_named() {
    let (mut successor, now) = (census::Census::default(), Mono(1_250_000));
    for (came, relay, up_to) in [(Mono(1_000_000), 0, 5), (now, 1, 9)] {
        let covers = [Cover { roll: 1, feeders: 1, up_to, life_ms: 60_000 }][..].into();
        successor.on_returns(came, relay, [Return { register: relay.into(), covers, ..Return::default() }]);
    }
    successor.settle(now);
    assert_eq!(successor.counted(), [Counted { roll: 1, up_to: 5 }]);
    successor.on_takeover();
    successor.settle(now);
    assert_eq!(successor.counted(), [Counted { roll: 1, up_to: 9 }]);
}

#[test]
fn a_replaced_relay_that_is_heard_again_makes_no_device_count_twice() {
    let mut world = World::new(16, &SIZES);
    world.run(19_000);
    // It is cut off from the other servers, and not from the devices.
    let mut cut_off = world.relays[0].take().unwrap();
    for device in &mut world.devices {
        device.hello.counter += 2;
        cut_off.on_hello(world.now, device.seat, &device.hello, false);
    }
    (world.map.placements[0].relays, world.map.placements[2].relays) = ([2, 1], [2, 1]);
    world.configure();
    world.controller.place((0..).zip(world.map.placements.iter().map(|it| it.relays)));
    world.holds(5000);
    world.relays[0] = Some(cut_off);
    world.holds(3000);
    world.configure();
    world.holds(60_000);
}

#[test]
fn a_standby_keeps_a_silent_relays_return_only_for_tickets_that_a_command_has_named() {
    for is_told in [false, true] {
        let (mut standby, second) = (census::Census::default(), |it: u64| Mono(it * 1_000_000));
        let of_roll = |roll| {
            let covers = [Cover { roll, feeders: 1, up_to: 9, life_ms: 60_000 }][..].into();
            [Return { register: roll, covers, ..Return::default() }]
        };
        for (now, relay, roll) in [(second(1), 0, 1), (second(2), 0, 1), (second(3), 1, 2)] {
            standby.on_returns(now, relay, of_roll(roll));
            standby.on_named(is_told.then_some((1, 9)));
            standby.settle(now);
        }
        assert_eq!(standby.kept(second(3)).count(), usize::from(is_told));
    }
}

#[test]
fn room_comes_back_at_once_with_a_claim_of_nothing_and_soon_after_a_silence_where_it_is_short() {
    let mut world = World::new(4, &SIZES);
    world.map.settings.feeder_limits_w.insert(0, 5000);
    world.configure();
    world.run(1000);
    world.devices[30].hello.claim.up_w = 0;
    world.greet(30);
    [0, 12].into_iter().for_each(|index| world.devices[index].is_on = false);
    let mut counted = |ms| Vec::from_iter(world.run(ms).into_iter().map(|(_, counted)| counted / 1000));
    assert_eq!([400, 10_000, 51_000].map(&mut counted), [[12, 12, 11], [11, 12, 11], [11, 11, 11]]);
}

#[test]
fn a_dead_device_leaves_the_count_as_soon_where_watts_are_sold() {
    let mut world = World::new(4, &SIZES);
    let (quarters, product) = (Quarter(0)..Quarter(1), Product::FcrN);
    let booking = Booking { region: 0, product, quarters, watts: 5000, trigger: None, droop: None };
    world.map.settings.schedules = Schedules::default().with(Quarter(0), &[booking]).unwrap();
    world.configure();
    world.run(1000);
    world.devices[0].is_on = false;
    assert_eq!(world.run(10_400)[0], (11_000, 11_000));
}

#[test]
fn a_relay_with_an_old_roster_counts_no_device_that_the_other_has_welcomed_elsewhere() {
    let mut world = World::new(7, &SIZES);
    world.run(1000);
    world.end_seats(&[(0, true)]);
    world.relays[1].as_mut().unwrap().configure(&world.map, &world.roster);
    let mut moved = world.devices.remove(0);
    for _ in 0..3 {
        for (relay, seat) in [(1, Seat { feeder: 1, index: 12 }), (0, moved.seat)] {
            moved.hello.counter += 1;
            world.relays[relay].as_mut().unwrap().on_hello(world.now, seat, &moved.hello, false);
        }
        assert_eq!(world.run(500)[0], (11_000, 11_000));
        world.run(20_000);
    }
}

#[test]
fn a_moved_device_counts_on_its_old_feeder_until_it_greets_and_a_revoked_one_until_its_ticket_ends() {
    let mut world = World::new(7, &SIZES);
    world.run(1000);
    world.end_seats(&[(0, true), (1, true)]);
    world.configure();
    world.devices[1].next_hello = Mono(u64::MAX);
    world.holds(1000);
    // Relay 1 has both feeders, and relay 0, whose returns the controller uses, must learn of it.
    let device = &mut world.devices[0];
    (device.seat, device.tickets, device.hello.counter) = (Seat { feeder: 1, index: 12 }, Vec::new(), 9);
    world.greet(0);
    assert_eq!(world.run(400), [(11_000, 11_000), (13_000, 13_000), (12_000, 12_000)]);
    assert_eq!(world.controller.of(0).seats, 11);
    assert_eq!(world.run(60_000)[0], (10_000, 10_000));
}

#[test]
fn a_revoked_device_that_is_turned_away_counts_until_it_says_that_commands_pass_it_over() {
    let mut world = World::new(7, &SIZES);
    world.run(1000);
    world.end_seats(&[(0, false)]);
    world.configure();
    let mut hello = world.devices.remove(0).hello;
    for (is_joining, counted_w) in [(false, 12_000), (true, 11_000), (false, 11_000)] {
        (hello.counter, hello.is_joining) = (hello.counter + 2, is_joining);
        world.relays[1].as_mut().unwrap().on_stranger(world.now, &hello);
        assert_eq!(world.run(400)[0].1, counted_w);
    }
}

/// Its first device has been moved, and has greeted once. The welcome was lost, so it has its old tickets.
fn after_a_lost_welcome() -> (World, impl FnMut(&mut World, [bool; 2])) {
    let mut world = World::new(7, &SIZES);
    world.run(1000);
    world.end_seats(&[(0, true)]);
    world.configure();
    let mut hello = world.devices.remove(0).hello;
    let mut greet = move |world: &mut World, missed| {
        (hello.counter, hello.missed) = (hello.counter + 2, missed);
        world.relays[1].as_mut().unwrap().on_hello(world.now, Seat { feeder: 1, index: 12 }, &hello, false);
    };
    greet(&mut world, [false; 2]);
    (world, greet)
}

#[test]
fn a_moved_device_counts_on_its_old_feeder_while_it_says_that_no_welcome_comes() {
    let (mut world, mut greet) = after_a_lost_welcome();
    for (missed, counted_w) in [([true; 2], 12_000), ([true; 2], 12_000), ([true, false], 11_000)] {
        greet(&mut world, missed);
        assert_eq!(world.run(400)[0].1, counted_w);
        world.run(3000);
    }
}

/// No relay can tell whether its welcome has arrived. If not, the device pushes on by its old ticket. If so, a dispatch that
/// counted on the device twice would fall short.
#[test]
fn a_moved_device_bounds_its_old_feeders_push_until_its_ticket_ends_and_is_sold_only_once() {
    for has_arrived in [false, true] {
        let mut world = after_a_lost_welcome().0;
        for step in 0..3100 {
            let pushes_w = world.step()[0].0 + 1000 * i64::from(!has_arrived && world.now < Mono(60_000_000));
            assert!(pushes_w <= world.controller.most(0).up_w, "at {:?}", world.now);
            let sold_w: i64 = (0..3).map(|feeder| world.controller.once(feeder).total().up_w).sum();
            assert!(sold_w == 36_000 || !(20..2900).contains(&step), "{sold_w} W at {:?}", world.now);
            // Each relay learns it from the other.
            if step == 100 || step == 200 {
                world.start(step / 200);
            }
        }
        assert_eq!(world.controller.most(0).up_w, 11_000);
    }
}

#[test]
fn a_moved_device_frees_its_room_as_soon_as_it_shows_that_it_has_dropped_its_tickets() {
    let seat = Seat { feeder: 1, index: 12 };
    let hello =
        |counter, missed, is_joining| Hello { boot: 1, counter, missed, is_joining, ..Hello::default() };
    // It is joining, or says that the welcome has come, or votes from its new seat.
    for proof in [Some(hello(11, [true; 2], true)), Some(hello(11, [false; 2], false)), None] {
        let mut world = after_a_lost_welcome().0;
        let mut most_after = |hello: Option<Hello>| {
            let relay = world.relays[1].as_mut().unwrap();
            match hello {
                Some(hello) => _ = relay.on_hello(world.now, seat, &hello, false),
                None => relay.on_vote(world.now, seat, 0),
            }
            world.run(400);
            world.controller.most(0).up_w
        };
        assert_eq!(most_after(Some(hello(9, [false, true], false))), 12_000);
        assert_eq!(most_after(proof), 11_000, "{proof:?}");
        assert_eq!(most_after(Some(hello(13, [true; 2], false))), 11_000);
    }
}

#[test]
fn the_demand_of_silent_devices_is_told_for_ten_minutes_through_restarts_unless_their_seats_end() {
    let mut world = World::new(17, &SIZES);
    for (index, baseline_w) in [(0, 700), (1, -500), (2, 40), (3, 3)] {
        world.devices[index].hello.claim.baseline_w = baseline_w;
    }
    world.run(1000);
    world.devices[..4].iter_mut().for_each(|it| it.is_on = false);
    let lapsed_after = |world: &mut World, ms| {
        world.run(ms);
        world.controller.once(0).lapsed_w
    };
    assert_eq!(lapsed_after(&mut world, 58_000), [0, 0]);
    assert_eq!(lapsed_after(&mut world, 3000), [743, 500]);
    for relay in [0, 1] {
        world.start(relay);
        assert_eq!(lapsed_after(&mut world, 70_000), [743, 500]);
    }
    world.end_seats(&[(2, false)]);
    world.configure();
    world.devices[3].is_on = true;
    assert_eq!(lapsed_after(&mut world, 1500), [700, 500]);
    assert_eq!(lapsed_after(&mut world, 395_000), [700, 500]);
    assert_eq!(lapsed_after(&mut world, 3000), [0, 0]);
}

/// An inverter of 300 W that states milliwatts sends the same hello as a park of 300 kW.
#[test]
fn a_device_over_its_feeders_rating_is_named_and_is_in_no_sum_that_calls_for_relief() {
    let mut world = World::new(18, &SIZES);
    let claim = &mut world.devices[3].hello.claim;
    (claim.baseline_w, claim.down_w) = (-300_000, 300_000);
    world.run(1000);
    let named = Oversized { devices: 1, example: 3, demand_w: [0, 300_000] };
    let claims = world.controller.once(0);
    assert_eq!((claims.oversized, claims.seats, claims.baseline_w, claims.lapsed_w), (named, 11, 0, [0; 2]));
    assert!(world.devices[3].tickets.is_empty());
    assert_eq!(world.relays[0].as_ref().unwrap().oversized(), [(0, named)]);

    world.map.settings.safeguards = Safeguards::rated([(0, 300_000)].into());
    world.configure();
    world.run(1500);
    let claims = world.controller.once(0);
    assert_eq!((claims.oversized.devices, claims.baseline_w, claims.total().down_w), (0, -300_000, 300_000));

    // Its ticket outlasts its rating.
    world.map.settings.safeguards = Safeguards::rated([].into());
    world.configure();
    world.devices.remove(3);
    world.run(500);
    assert_eq!((world.controller.once(0).oversized, world.controller.most(0).down_w), (named, 300_000));
}

#[test]
fn many_feeders_stay_counted_while_they_change_relays_one_by_one() {
    change_relays_one_by_one(|_| false, 83_000);
}

#[test]
fn so_they_do_if_most_devices_have_long_tickets() {
    change_relays_one_by_one(|device| device >= 120 || device % 12 >= 6, 166_000);
}

fn change_relays_one_by_one(rests: fn(u32) -> bool, between_hellos_us: u64) {
    let mut world = World { rests, ..World::new(8, &[2; 120]) };
    world.devices.iter_mut().zip(0..).for_each(|(it, index)| it.next_hello = Mono(index * between_hellos_us));
    world.run(45_000);
    // Each step begins a roll on every relay, so there are more than a command can name.
    for feeder in (0..60).step_by(3) {
        (world.map.placements[feeder].relays, world.map.placements[feeder + 1].relays) = ([2, 1], [0, 2]);
        world.configure();
        (2 * feeder..2 * feeder + 6).for_each(|index| world.greet(index));
        assert!((0..10).all(|_| world.step() == [(2000, 2000); 120]), "at {:?}", world.now);
    }
    assert!(world.controller.counted().len() > MAX_COUNTED);
    assert!((0..3500).all(|_| world.step() == [(2000, 2000); 120]), "at {:?}", world.now);
}

#[test]
fn feeders_that_are_enrolled_one_by_one_leave_the_others_few_rolls() {
    let mut world = World::new(13, &[2; 150]);
    let (placements, mut devices) = (world.map.placements.split_off(3), world.devices.split_off(6));
    world.configure();
    for placement in placements {
        world.map.placements.push(placement);
        world.devices.extend(devices.drain(..2));
        world.configure();
        world.greet(0);
        world.run(500);
        assert!(world.controller.rolls_of(0).count() <= 4, "at {:?}", world.now);
    }
    assert_eq!(world.run(110_000), [(2000, 2000); 150]);
    assert_eq!(world.controller.counted().len(), 3);
}

#[test]
fn a_relay_copies_a_feeder_of_more_seats_than_one_answer_holds() {
    let mut world = World::new(5, &[20_000]);
    world.run(600);
    world.start(0);
    world.run(600);
    world.relays[1] = None;
    assert_eq!(world.run(600), [(20_000_000, 20_000_000)]);
}

#[test]
fn a_relay_learns_that_its_devices_do_not_hear_it_but_not_from_a_restart() {
    let mut world = World::new(6, &SIZES);
    let unreached = |world: &World, relay: usize| world.relays[relay].as_ref().unwrap().reached().unreached;
    world.run(19_000);
    world.relays[0] = None;
    world.run(25_000);
    world.start(0);
    assert!((0..1500).all(|_| !world.step().is_empty() && unreached(&world, 0).is_empty()));
    world.mute = Some(0);
    world.holds(50_000);
    assert_eq!([0, 1].map(|relay| unreached(&world, relay)), [vec![0, 2], vec![]]);
    world.mute = None;
    world.holds(9000);
    assert!(unreached(&world, 0).is_empty());
}

/// Everything fails, and then mends. A second later all devices greet, and 3 s after that all push.
fn after_any_faults(seed: u64, forwards: bool) -> World {
    let mut world = World { forwards, ..World::new(seed, &SIZES) };
    world.map.settings.feeder_limits_w.insert(seed as u16 % 4, 5000);
    for _ in 0..150 {
        let (relay, index) = (world.rng.random_range(0..3), world.rng.random_range(0..36));
        match world.rng.random_range(0..12) {
            0 => world.relays[usize::from(relay)] = None,
            1 | 2 => world.start(relay),
            3 => {
                world.map.placements[index % 3].relays = [relay, world.rng.random_range(0..3)];
                // The others have the old map for now.
                world.relays[index / 12].iter_mut().for_each(|it| it.configure(&world.map, &world.roster));
            }
            4 => {
                world.configure();
                let placed = (0..).zip(world.map.placements.iter().map(|it| it.relays));
                world.controller.place(placed.filter(|_| forwards));
            }
            5 => world.controller = Default::default(),
            6 => {
                (world.loss, world.delay_ms) = (world.rng.random_range(0.0..0.6), 20 << relay << (index % 5))
            }
            7 => world.relays_are_apart = relay == 0,
            8 => {
                let device = &mut world.devices[index];
                (device.is_on, device.tickets) = (!device.is_on, Vec::new());
                (device.hello.boot, device.hello.counter) = (device.hello.boot + 1, 0);
            }
            _ => {
                for index in
                    (index % 4..36).step_by(4).filter(|it| world.devices[*it].is_on).collect::<Vec<_>>()
                {
                    world.devices[index].hello.claim.up_w = world.rng.random_range(0..9000);
                    world.greet(index);
                }
            }
        }
        let ms = world.rng.random_range(STEP_MS..600);
        world.run(ms);
    }
    (world.loss, world.delay_ms, world.relays_are_apart) = (0.0, 0, false);
    world.map.placements.iter_mut().for_each(|it| it.relays = [0, 1]);
    (0..3)
        .filter(|it| world.relays[usize::from(*it)].is_none())
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|it| world.start(it));
    world.configure();
    world.controller.place((0..3).map(|feeder| (feeder, [0, 1])).filter(|_| forwards));
    world.run(1000);
    for index in 0..36 {
        (world.devices[index].is_on, world.devices[index].hello.claim.up_w) = (true, 1000);
        world.greet(index);
    }
    assert!(world.run(3000).iter().all(|(pushes, _)| *pushes == 12_000));
    world
}

#[test]
fn no_device_can_push_uncounted_whatever_fails_and_all_count_once_afterwards() {
    for seed in 0..60 {
        let mut world = after_any_faults(seed, false);
        // Registers that were lost count on for half of a ticket's life.
        world.run(27_000);
        world.holds(1000);
    }
}

#[test]
fn nor_can_one_under_a_controller_that_forwards_claims_and_goes_by_an_old_map() {
    for seed in 60..100 {
        let mut world = after_any_faults(seed, true);
        // A lost register's last return may have been on its way for 1.3 s, and so may the copies that it had.
        world.run(30_000);
        world.holds(1000);
    }
}

#[test]
#[ignore = "known issue"]
fn known_lost_registers_count_twice() {
    let is_exact = |seed: &u64| {
        let mut world = after_any_faults(*seed, false);
        (0..1000 / STEP_MS).all(|_| world.step() == [(12_000, 12_000); 3])
    };
    let exact = (0..60).filter(is_exact).count();
    assert!(exact >= 22, "it has got worse: {exact} runs");
    assert!(
        exact == 60,
        "known issue: 4 s after the faults, devices count just once in only {exact} runs of 60"
    );
}
