use std::collections::BTreeSet;
use std::time::Duration;

use nordlicht_core::message::census::{Claims, Cover, Return};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::digest::Vote;
use nordlicht_core::message::lease::Stamp;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::products::{Booking, Product, Quarter};
use nordlicht_core::roster::Roll;
use nordlicht_core::settings::{Droop, Manual};
use nordlicht_core::{Lane, Placement, Roster, Settings};
use nordlicht_wire::{Seat, Window, phase_ms};

use super::*;

const FEEDERS: u16 = 300;
const START_MS: u64 = 1_000_000;

/// A region that holds its lease, with 300 feeders of 10 meters.
struct Bench {
    ms: u64,
    map: ClusterMap,
    relay_count: u16,
    clocks: Clocks,
    region: Region,
    by_phase: Vec<Vec<Seat>>,
}

impl Bench {
    fn new(relay_count: u16) -> Self {
        let placement = |feeder| Placement {
            epoch: 1,
            owner: 0,
            copy: 1,
            relays: [feeder % relay_count, (feeder + 1) % relay_count],
        };
        let map = ClusterMap {
            version: 1,
            nodes: Default::default(),
            placements: (0..FEEDERS).map(placement).collect(),
            owners: Vec::new(),
            roster_version: 1,
            settings: Settings::new(1, Droop::default()),
        };
        let mut region = Region::new(0);
        region.configure(Mono(0), &Roster::numbered(&[10; FEEDERS as usize], 1), &map);
        let mut by_phase = vec![Vec::new(); 200];
        for seat in (0..FEEDERS).flat_map(|feeder| (0..10).map(move |index| Seat { feeder, index })) {
            by_phase[usize::from(phase_ms(seat))].push(seat);
        }
        Self { by_phase, ms: START_MS, map, relay_count, clocks: Clocks::default(), region }
    }

    /// Runs with every meter at `deviation_mhz`, or silent. Returns the commands, with the relay of each.
    fn run(&mut self, duration_ms: u64, deviation_mhz: Option<i16>) -> Vec<(u16, Bytes)> {
        let (key, mut out) = (SigningKey::from_bytes(&[1; 32]), Outbox::default());
        for _ in 0..duration_ms {
            self.ms += 1;
            let (now, time) = (Mono(self.ms * 1000), ClusterTime(self.ms * 1000));
            for relay in 0..self.relay_count {
                self.clocks.on_answer(
                    now,
                    Role::Relay.node(relay),
                    now,
                    Stamp { boot: relay.into(), clock: now },
                );
            }
            let sampled = ClusterTime(time.0 - 5000);
            for &seat in &self.by_phase[(sampled.ms() % 200) as usize] {
                if let Some(frequency_mhz) = deviation_mhz.map(|mhz| 50_000_u16.wrapping_add_signed(mhz)) {
                    let vote = Vote {
                        seat,
                        rank: 0,
                        rests: false,
                        window: sampled.window(),
                        frequency_mhz,
                        arrived: time,
                    };
                    self.region.estimator.on_vote(time, &vote);
                }
            }
            (0..self.relay_count).for_each(|relay| self.region.estimator.on_report(relay, time));
            self.region.estimator.update(time);
            let context = Context {
                now,
                time,
                map: &self.map,
                relays: &Relays::default(),
                clocks: &self.clocks,
                key: &key,
            };
            self.region.follow(&context);
            self.region.command(
                &context,
                Lease { epoch: Epoch(4), until: now + Duration::from_millis(380) },
                &mut Logbook::default(),
                &mut out,
            );
        }
        let commands = out.0.into_iter().map(|(relay, message)| {
            assert!(postcard::to_stdvec(&message).unwrap().len() <= Lane::URGENT_BYTES);
            let Message::Control(ControlMessage::Command { signed, .. }) = message else {
                panic!("not a command")
            };
            (relay.index, signed)
        });
        commands.collect()
    }

    /// The (activation, classes) of the last command in this time, at 49.7 Hz.
    fn order_within(&mut self, duration_ms: u64) -> (i16, u8) {
        let head = Command::parse(&self.run(duration_ms, Some(-300)).last().unwrap().1).unwrap().head;
        (head.activation(), head.classes)
    }
}

#[test]
fn a_relay_may_count_on_its_partners_and_on_those_that_have_just_left() {
    let mut bench = Bench::new(5);
    let counted_on = |bench: &Bench| Vec::from_iter((0..5).filter(|&it| bench.region.may_count_on(0, it)));
    assert_eq!(counted_on(&bench), [1, 4]);
    bench
        .map
        .placements
        .iter_mut()
        .flat_map(|it| &mut it.relays)
        .filter(|it| **it == 1)
        .for_each(|it| *it = 3);
    bench.region.configure(Mono(1), &Roster::numbered(&[10; FEEDERS as usize], 1), &bench.map);
    assert_eq!(counted_on(&bench), [1, 3, 4]);
}

#[test]
fn operators_override_the_law_at_once() {
    let mut bench = Bench::new(2);
    assert_eq!(bench.order_within(300), (1000, 15));
    let until = ClusterTime((bench.ms + 500) * 1000);
    bench.map.settings.regions[0].manual = Some(Manual { activation: -400, until });
    assert_eq!(bench.order_within(1), (-400, 15));
    bench.map.settings.emergency_stop = true;
    assert_eq!(bench.order_within(1), (0, 0));
    bench.map.settings.emergency_stop = false;
    assert_eq!(bench.order_within(497), (-400, 15));
    assert_eq!(bench.order_within(1), (1000, 15));
    bench.map.settings.regions[0].armed = false;
    assert_eq!(bench.order_within(1), (0, 0));
}

#[test]
fn a_command_says_which_part_answers_which_frequency() {
    let mut bench = Bench::new(2);
    let parts = |bench: &mut Bench, mhz| {
        let head = Command::parse(&bench.run(400, Some(mhz)).last().unwrap().1).unwrap().head;
        (head.frequency_mhz, head.response, head.offset)
    };
    assert_eq!([-110, 300].map(|mhz| parts(&mut bench, mhz)), [(49_890, 500, 0), (50_200, -1000, 0)]);
    bench.map.settings.regions[0].manual = Some(Manual { activation: 400, until: ClusterTime(u64::MAX) });
    assert_eq!(parts(&mut bench, 300), (50_000, 0, 400));
}

#[test]
fn after_a_revocation_commands_recall_the_devices_until_each_has_had_its_turn() {
    let mut bench = Bench::new(2);
    let recalls = |bench: &mut Bench| {
        let (_, signed) = bench.run(400, Some(0)).pop().unwrap();
        Command::parse(&signed).unwrap().counted().any(|it| it == Counted::RECALL)
    };
    assert!(!recalls(&mut bench));
    let mut rolls = Roster::numbered(&[10; FEEDERS as usize], 1).feeders().to_vec();
    let table = rolls[7].table().unwrap();
    rolls[7] = Roll::new(0, table.changed(table.ids_with(&[]), &[(3, false)], Window(9)));
    let roster = Roster::new(2, rolls);
    for (after_ms, expected) in [(0, true), (40_000, true), (3000, false)] {
        bench.ms += after_ms;
        bench.region.configure(Mono(bench.ms * 1000), &roster, &bench.map);
        assert_eq!(recalls(&mut bench), expected);
    }
}

#[test]
fn renewals_stop_without_fresh_readings() {
    let mut bench = Bench::new(2);
    assert!(bench.run(100, None).is_empty());
    bench.run(500, Some(-300));
    assert_eq!(bench.run(3150, Some(-300)).len(), 2 * 10);
    bench.run(270, None);
    assert!(bench.run(3000, None).is_empty());
}

#[test]
fn many_limits_are_split_over_commands_that_reach_each_feeder_once() {
    for relay_count in [2, 16, 40] {
        let mut bench = Bench::new(relay_count);
        for feeder in 0..FEEDERS {
            let time = ClusterTime(START_MS * 1000);
            let load = Load { feeder, time, devices: 10, power_w: 100_000, ..Load::default() };
            bench.region.steering.on_load(Mono(START_MS * 1000), load.time, &load);
        }
        let sent = bench.run(240, Some(0));
        for feeder in 0..FEEDERS {
            for relay in bench.map.placements[usize::from(feeder)].relays {
                let commands = sent
                    .iter()
                    .filter(|(to, _)| *to == relay)
                    .map(|(_, signed)| Command::parse(signed).unwrap());
                let [command] =
                    commands.filter(|command| command.addresses(0, feeder)).collect::<Vec<_>>()[..]
                else {
                    panic!("feeder {feeder} did not get one command through relay {relay}");
                };
                assert_eq!(command.order_for(feeder), 1000);
                assert!(command.anchors().any(|anchor| anchor.clock == u64::from(relay)) || relay >= 16);
            }
        }
    }
}

/// The first command after feeder 0, which may draw 9.7 kW, has got so many devices of 5 kW with tickets up to `up_to`.
fn command_for(bench: &mut Bench, seats: u32, up_to: u32) -> Bytes {
    let mut claims = Claims { seats, ..Claims::default() };
    claims.headroom[0] = Headroom { up_w: 0, down_w: 5000 * i64::from(seats) };
    let covers = vec![Cover { roll: 7, feeders: 1, up_to, life_ms: 9000 }].into();
    bench.region.steering.on_returns(
        Mono(bench.ms * 1000),
        0,
        vec![Return { register: 1, round: 100, feeder: 0, claims: claims.into(), covers }],
    );
    bench.run(160, Some(300)).pop().unwrap().1
}

#[test]
fn a_command_counts_exactly_the_tickets_for_which_its_push_is_sized() {
    let mut bench = Bench::new(2);
    bench.map.settings.feeder_limits_w.insert(0, 10_000);
    bench.region.configure(Mono(0), &Roster::numbered(&[10; FEEDERS as usize], 1), &bench.map);
    bench.run(500, Some(300));
    let mut seen = BTreeSet::new();
    for seats in [2, 2, 5, 10, 10, 10] {
        let signed = command_for(&mut bench, seats, seats);
        let command = Command::parse(&signed).unwrap();
        seen.extend(command.counted().map(|it| (it.up_to, command.order_for(0))));
    }
    assert!(seen.iter().all(|&(seats, order)| order == -1940 / seats as i16) && seen.len() > 1, "{seen:?}");
}

impl Bench {
    /// With 10 MW each way, and these kilowatts sold in the quarter that begins a second from now.
    fn selling(products: &[(Product, i64)]) -> Self {
        let mut bench = Self { ms: 2 * Quarter::MS - 1000, ..Self::new(2) };
        let book = |&(product, kw): &(Product, i64)| Booking {
            region: 0,
            product,
            quarters: Quarter(2)..Quarter(3),
            watts: 1000 * kw,
            trigger: None,
            droop: None,
        };
        let settings = &mut bench.map.settings;
        settings.schedules =
            settings.schedules.clone().with(Quarter(1), &Vec::from_iter(products.iter().map(book))).unwrap();
        settings.feeder_limits_w.insert(0, 20_000_000);
        bench.region.configure(Mono(0), &Roster::numbered(&[10; FEEDERS as usize], 1), &bench.map);
        bench.claim(0, |_| ());
        bench
    }

    /// Feeder 0 has batteries of 10 MW, but for the edit.
    fn claim(&mut self, round: u32, edit: fn(&mut Claims)) {
        let mut claims = Claims { seats: 10, ..Claims::default() };
        claims.headroom[0] = Headroom { up_w: 10_000_000, down_w: 10_000_000 };
        edit(&mut claims);
        let covers = vec![Cover { roll: 7, feeders: 1, up_to: 10, life_ms: 60_000 }];
        let returns =
            vec![Return { register: 1, round, feeder: 0, claims: claims.into(), covers: covers.into() }];
        self.region.steering.on_returns(Mono(self.ms * 1000), 0, returns);
    }

    /// The milliseconds at this deviation until a command has this response, for a frequency within 25 mHz.
    fn ms_until(&mut self, deviation_mhz: i16, response: i16) -> Option<u64> {
        let is_it = |(_, signed): &(u16, Bytes)| {
            let head = Command::parse(signed).unwrap().head;
            head.response == response
                && head.frequency_mhz.abs_diff(50_000_u16.wrapping_add_signed(deviation_mhz)) < 25
        };
        (1..2000).find(|_| self.run(1, Some(deviation_mhz)).iter().any(is_it))
    }
}

#[test]
fn a_schedule_begins_on_its_quarter_and_a_small_product_is_answered_as_soon_as_a_large_one() {
    let mut bench = Bench::selling(&[(Product::FcrN, 200)]);
    bench.run(900, Some(-50));
    assert_eq!(bench.ms_until(-50, 10), Some(100));
    for (deviation_mhz, response) in [(-70, 14), (-50, 10), (-70, 14)] {
        bench.run(700, Some(-120 - deviation_mhz));
        assert!(bench.ms_until(deviation_mhz, response).is_some_and(|ms| ms <= 30));
    }
}

#[test]
fn held_ffr_is_signed_anew_as_the_frequency_recovers_and_a_successor_goes_on_with_it() {
    let [mut holder, mut successor] = [(); 2].map(|()| Bench::selling(&[(Product::Ffr, 3000)]));
    holder.run(1500, Some(0));
    for deviation_mhz in [-300, -200, -100, 0] {
        assert!(holder.ms_until(deviation_mhz, 300).is_some_and(|ms| ms <= 30), "{deviation_mhz}");
        holder.run(500, Some(deviation_mhz));
    }
    successor.run(holder.ms - successor.ms, Some(0));
    let (now, time) = (Mono(holder.ms * 1000), ClusterTime(holder.ms * 1000));
    let told = holder.region.steering.decide(now, time, Some(Asked { response: 300, offset: 0, share: 0 }));
    successor.region.on_told(now, time, &told, holder.region.activations);
    assert!(successor.ms_until(0, 300).is_some_and(|ms| ms <= 30));
}

#[test]
fn batteries_that_wait_before_they_act_count_for_energy_and_not_for_ffr() {
    let mut bench = Bench::selling(&[(Product::Ffr, 4000)]);
    bench.claim(1, |claims| {
        let waiting = nordlicht_wire::Claim { wait: nordlicht_wire::Wait::One, ..Default::default() };
        claims.add_waiting(&waiting, Headroom { up_w: 2_000_000, down_w: 2_000_000 });
        (claims.stored, claims.energy_up_wh) = (claims.headroom[0], 5_000_000);
    });
    bench.run(1500, Some(0));
    assert!(bench.ms_until(-300, 500).is_some());
    assert_eq!(bench.region.capacity.1.endurance_min(10_000_000), 30.0);
}

#[test]
fn a_change_late_in_a_handover_waits_for_the_renewal_but_only_briefly() {
    let mut region = Region::new(0);
    let mut waits = |ms: u64, until_ms: u64, is_handing_over| {
        region.is_handing_over = is_handing_over;
        region.awaits_renewal(Mono(ms * 1000), Lease { epoch: Epoch(1), until: Mono(until_ms * 1000) })
    };
    assert!(!waits(900, 950, false) && !waits(990, 1200, true));
    assert!(waits(1150, 1200, true) && waits(1154, 1200, false));
    assert!(!waits(1156, 1370, false) && !waits(1165, 1200, true));
}

#[test]
fn ffr_that_too_few_of_those_now_counted_have_fired_must_fire_again() {
    for (first, holds) in [(3, false), (15, false), (16, true)] {
        let mut region = Region::new(0);
        region.estimator.configure(&[(0, 60, [0, 1])]);
        region.on_counted(first);
        region.activations.ffr = Ffr::Fired(ClusterTime(1));
        (first..=60).for_each(|devices| region.on_counted(devices));
        assert_eq!(matches!(region.activations.ffr, Ffr::Fired(_)), holds, "{first}");
    }
}

#[test]
fn a_held_command_says_what_the_other_products_ask() {
    let mut bench = Bench::selling(&[(Product::Ffr, 3000), (Product::FcrN, 2000)]);
    bench.run(1500, Some(0));
    for (deviation_mhz, unheld) in [(-40, 0), (-300, 200), (-40, 80), (30, -60)] {
        let (_, signed) = bench.run(800, Some(deviation_mhz)).pop().unwrap();
        assert_eq!(Command::parse(&signed).unwrap().unheld_for(0), [unheld; 2], "{deviation_mhz}");
    }
}
