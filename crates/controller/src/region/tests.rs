use std::time::Duration;

use nordlicht_core::map_update::{Edition, MapId, MapUpdate};
use nordlicht_core::message::control::Load;
use nordlicht_core::message::digest::Vote;
use nordlicht_core::message::lease::Stamp;
use nordlicht_core::roster::Roll;
use nordlicht_core::settings::{Droop, Manual};
use nordlicht_core::{Lane, Placement, Roster};
use nordlicht_wire::{Epoch, Seat, Window, phase_ms};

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
                    let vote = Vote { seat, rank: 0, window: sampled.window(), frequency_mhz, arrived: time };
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
            let load = Load {
                obeying: 100,
                gross_w: 0,
                largest_w: 0,
                feeder,
                time: ClusterTime(START_MS * 1000),
                overruling: 0,
                devices: 10,
                batteries: 3,
                power_w: 100_000,
                ..Load::default()
            };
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

/// For how many devices the push of feeder 0 is sized, after loads of so many.
fn pushed_after(bench: &mut Bench, seconds: u64, heard: u32) -> f32 {
    for _ in 0..10 * seconds {
        let time = ClusterTime(bench.ms * 1000);
        let load = Load { time, devices: heard, batteries: heard, obeying: heard, ..Load::default() };
        bench.region.steering.on_load(Mono(time.0), time, &load);
        bench.run(100, Some(0));
    }
    let (time, asked) =
        (ClusterTime(bench.ms * 1000), Asked { response: -1000, offset: 0, is_dispatch: false });
    let low = bench.region.steering.order(Mono(time.0), time, Some(asked)).limits[0].low;
    bench.region.steering.order(Mono(time.0), time, Some(Asked { response: 0, ..asked }));
    // Each is taken to have 5 kW, and all may draw 9.7.
    (-1940.0 / f32::from(low)).round()
}

/// One file gives feeder 0 five more seats, and ends five seats on each of the feeders in `leaving`, with whether their
/// devices move. Seats 0 to 4 of feeder 0 never run, and the others do. The new ones are heard if they `arrive`.
/// Returns for how many devices its push is sized, 3 s and 8 s later.
fn devices_pushed_after(leaving: &[(u16, bool)], arrive: bool) -> [f32; 2] {
    let mut bench = Bench::new(2);
    bench.map.settings.feeder_limits_w.insert(0, 10_000);
    bench.by_phase.iter_mut().for_each(|seats| seats.retain(|seat| seat.feeder > 0 || seat.index >= 5));
    let before = Roster::numbered(&[10; FEEDERS as usize], 1);
    let change = |feeder: u16| {
        let (table, moved) = (before.table(feeder).unwrap(), leaving.iter().find(|it| it.0 == feeder));
        let first = if arrive { 5 } else { 0 };
        let leaving = Vec::from_iter(moved.iter().flat_map(|it| (first..first + 5).map(|seat| (seat, it.1))));
        let joining = Vec::from_iter((9000..9005).filter(|_| feeder == 0));
        Roll::new(0, table.changed(table.ids_with(&joining), &leaving, Window(1)))
    };
    let after = Roster::new(2, (0..FEEDERS).map(change).collect());
    // As a coordinator tells it.
    let configure = |bench: &mut Bench, roster: &Roster| {
        let (map, roster) = (bench.map.clone().into(), roster.counts(true).into());
        let update = MapUpdate::between(None, &Edition { id: MapId::default(), map, roster }, false);
        let update: MapUpdate = postcard::from_bytes(&postcard::to_stdvec(&update).unwrap()).unwrap();
        bench.region.configure(Mono(bench.ms * 1000), &update.apply(None).unwrap().roster, &bench.map);
    };
    configure(&mut bench, &before);
    assert_eq!(pushed_after(&mut bench, 3, 5), 5.0);
    configure(&mut bench, &after);
    if arrive {
        bench.by_phase.iter_mut().for_each(|seats| seats.retain(|seat| seat.feeder > 0));
        for seat in (10..15).map(|index| Seat { feeder: 0, index }) {
            bench.by_phase[usize::from(phase_ms(seat))].push(seat);
        }
    }
    [3, 5].map(|seconds| pushed_after(&mut bench, seconds, 5))
}

#[test]
fn room_is_kept_for_devices_that_are_moved_in_as_others_leave() {
    for moved_out in [false, true] {
        assert_eq!(devices_pushed_after(&[(0, moved_out), (1, true)], false), [10.0; 2]);
    }
}

#[test]
fn their_votes_end_that_though_no_more_devices_are_heard_than_before() {
    assert_eq!(devices_pushed_after(&[(0, true), (1, true)], true), [5.0; 2]);
}

#[test]
fn room_is_kept_for_new_devices_only_until_those_that_run_would_be_heard() {
    for leaving in [&[][..], &[(1, false)]] {
        assert_eq!(devices_pushed_after(leaving, false), [10.0, 5.0]);
    }
}

#[test]
fn a_push_is_sized_for_all_that_vote_however_few_are_heard() {
    let mut bench = Bench::new(2);
    bench.map.settings.feeder_limits_w.insert(0, 10_000);
    let mut sizes = [10; FEEDERS as usize];
    sizes[0] = 26;
    bench.region.configure(Mono(bench.ms * 1000), &Roster::numbered(&sizes, 1), &bench.map);
    for seat in (10..26).map(|index| Seat { feeder: 0, index }) {
        bench.by_phase[usize::from(phase_ms(seat))].push(seat);
    }
    assert_eq!(pushed_after(&mut bench, 15, 1), 26.0);
}
