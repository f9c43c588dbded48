//! A shard on a clock of the test's own, with one socket that plays a relay and a gateway.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::Path;
use std::sync::Arc;

use nordlicht_record::Part;
use nordlicht_record::devices::Answer;
use nordlicht_runtime::{DeviceSocket, RecvBatch};
use nordlicht_scenario::{DeviceEffect, Scenario};
use nordlicht_wire::*;

use super::{Instruction, Shard};
use crate::clock::TEST_US;
use crate::layout::Piece;
use crate::network::Verifier;
use crate::plan::{Keys, Plan};
use crate::protocol::{Fault, Order};

const START_US: u64 = 1_000_000_000;
const CLUSTER_US: u64 = 1_800_000_000_000_000;
const RELAY_BOOT: u64 = 9;
const CLUSTER: &str =
    "[cluster]\ngateways = 2\naggregators = 1\ncontrollers = 1\nrelays = 1\ncoordinators = 1";

#[derive(Default)]
struct Feeder {
    concentrator: Option<SocketAddr>,
    unacked: Vec<Reading>,
}

pub struct Stage {
    pub shard: Shard,
    /// Its second part gets what is marked as of lower effort.
    socket: DeviceSocket,
    arrived: Option<RecvBatch>,
    signing: SigningKey,
    /// By device: its telemetry and control keys.
    keys: Vec<[Key; 2]>,
    feeders: Vec<Feeder>,
    now_us: u64,
    /// What commands ask from now on.
    pub response: i16,
    pub command_every_ms: u64,
    pub summons: Summons,
    pub votes: Vec<(u64, Vec<u8>)>,
    /// When each hello came, and from whom.
    pub hellos: Vec<(u64, DeviceId)>,
    /// The sum of the prints of the readings that have come, by the millisecond.
    pub prints: BTreeMap<u64, u32>,
    /// If it is set: by feeder, seat and sample time, how often a single reading has come without the mark, and with it.
    pub copies: Option<BTreeMap<(FeederId, u32, u64), [u32; 2]>>,
}

impl Stage {
    /// `fleet` has the lines of a scenario's `[fleet]`, and what follows them.
    pub fn new(fleet: &str) -> Self {
        TEST_US.set(Some(START_US));
        let text = format!("seed = 3\nduration_s = 60\n{CLUSTER}\n[fleet]\nregions = 1\n{fleet}");
        let scenario = Scenario::parse(&text, Path::new("stage.toml")).unwrap();
        let socket = DeviceSocket::bind(([127, 0, 0, 1], 0).into()).unwrap().with_spare_part().unwrap();
        let signing = SigningKey::from_bytes(&[3; 32]);
        let plan = Plan {
            feeders: scenario.fleet.feeder_ids().collect(),
            scenario,
            endless: false,
            index: 0,
            host: String::new(),
            max_threads: 1,
            spare_cores: Vec::new(),
            boots_per_s: None,
            relays: vec![socket.local_addr()],
            keys: Keys { masters: vec![[[1; 32], [2; 32]]], ..Keys::default() },
            flash: Default::default(),
            record: Some(Default::default()),
        };
        let fleet = &plan.scenario.fleet;
        let pieces = Vec::from_iter(
            fleet.feeder_ids().map(|feeder| Piece { feeder, devices: fleet.devices_on(feeder) }),
        );
        let keys = (0..fleet.devices).map(|device| plan.keys.of_device(fleet.id(device), 0)).collect();
        let verifier = Arc::new(Verifier::new(signing.verifying_key()));
        let mut shard = Shard::new(Arc::new(plan), 0, &pieces, 1, verifier, 1000).unwrap();
        shard.schedule_boots();
        let feeders = pieces.iter().map(|_| Feeder::default()).collect();
        Self {
            shard,
            socket,
            arrived: Some(RecvBatch::new(16)),
            signing,
            keys,
            feeders,
            now_us: START_US,
            response: 0,
            command_every_ms: 320,
            summons: Summons { quota: Vote::RESTING_QUOTA, estimate_mhz: 50_000 },
            votes: Vec::new(),
            hellos: Vec::new(),
            prints: BTreeMap::new(),
            copies: None,
        }
    }

    pub fn order(&mut self, order: Order) {
        self.shard.obey(self.now_us, Instruction { order: Arc::new(order), boot: None });
    }

    pub fn start(&mut self) {
        self.order(Order::Start { zero_us: self.now_us });
    }

    pub fn strike(&mut self, id: u32, devices: std::ops::Range<u32>, effect: DeviceEffect) {
        self.order(Order::Begin {
            id,
            fault: Fault::Devices { devices: [devices].into_iter().collect(), effect },
        });
    }

    pub fn run_ms(&mut self, ms: u64) {
        for _ in 0..ms {
            self.now_us += 1000;
            TEST_US.set(Some(self.now_us));
            self.shard.tick(self.now_us, 1000, &mut Vec::new());
            let mut is_new = true;
            while self.shard.work(std::mem::take(&mut is_new)) | self.receive() {}
            self.send();
        }
    }

    pub fn finish(mut self) -> Part {
        self.shard.finish_homes(self.now_us);
        self.shard.world.recorder.unwrap().into_part(self.now_us)
    }

    /// Says whether anything came.
    #[inline(never)]
    fn receive(&mut self) -> bool {
        let (mut arrived, mut has_come) = (self.arrived.take().unwrap(), false);
        for part in 0..2 {
            self.socket.recv_part(part, &mut arrived);
            has_come |= !arrived.is_empty();
            for (from, datagram) in arrived.iter() {
                for (kind, frame) in frames(datagram).flatten() {
                    match kind {
                        Kind::Hello => self.welcome(frame, from),
                        Kind::Reading | Kind::Batch => self.take_readings(kind, frame, part),
                        Kind::Vote => self.votes.push((self.now_us, frame.to_vec())),
                        _ => {}
                    }
                }
            }
        }
        self.arrived = Some(arrived);
        has_come
    }

    fn take_readings(&mut self, kind: Kind, frame: &[u8], part: usize) {
        let seat = kind.seat(frame).unwrap();
        if let (Some(copies), Kind::Reading) = (&mut self.copies, kind) {
            let time_ms = Reading::head_of(frame.as_array().unwrap()).time_ms;
            copies.entry((seat.feeder, seat.index, time_ms)).or_default()[part] += 1;
        }
        let key = &self.keys[self.shard.plan.scenario.fleet.device(seat) as usize][0];
        let take = |reading: Reading| {
            let prints = self.prints.entry(self.now_us).or_default();
            *prints = prints.wrapping_add(reading.print());
            self.feeders[usize::from(seat.feeder)].unacked.push(reading);
        };
        match kind {
            Kind::Batch => Batch::open(frame, key).unwrap().readings().for_each(take),
            _ => std::iter::once(Reading::open(frame, key).unwrap()).for_each(take),
        }
    }

    fn welcome(&mut self, frame: &[u8], from: SocketAddr) {
        let device = Hello::peek(frame).unwrap().device;
        self.hellos.push((self.now_us, device));
        let (key, seat) = (self.keys[device as usize][1], self.shard.plan.scenario.fleet.seat(device));
        let (Hello { boot, counter, bundled, .. }, own) =
            (Hello::open(frame, &key).unwrap(), [self.socket.local_addr(); 2]);
        if bundled {
            self.feeders[usize::from(seat.feeder)].concentrator = Some(from);
        }
        let (ticket, rank) =
            (Some(Ticket { roll: 1, number: counter, life_s: 120 }), (device % 1000).min(255) as u8);
        let place = Place { seat, feeder: seat.feeder, region: 0, rank, gateways: own, relays: own, ticket };
        let welcome = Welcome {
            device,
            boot,
            counter,
            relay_boot: RELAY_BOOT,
            relay_clock: Mono(self.now_us),
            cluster_time: ClusterTime(CLUSTER_US + self.now_us),
            version: 1,
            place: Some(place),
        };
        assert!(self.socket.send_to(from, &welcome.seal(&key, self.now_us.into())));
    }

    /// Commands go to all feeders. Each gets its acks every 800 ms.
    #[inline(never)]
    fn send(&mut self) {
        let ms = self.now_us / 1000;
        if ms.is_multiple_of(self.command_every_ms) {
            let head = CommandHead {
                last_feeder: u16::MAX,
                fence: Fence { epoch: Epoch(1), seq: ms },
                frequency_mhz: 50_000u16.wrapping_add_signed(-self.response / 5),
                response: self.response,
                classes: 15,
                quota: self.summons.quota,
                estimate_mhz: self.summons.estimate_mhz,
                hold_ms: 2000,
                accept_us: 200_000,
                ..CommandHead::default()
            };
            let anchors =
                [1, 2, 3, RELAY_BOOT].map(|clock| Anchor { clock, issued: Mono(self.now_us), slack_us: 500 });
            let (counted, mut buffer) = ([Counted { roll: 1, up_to: u32::MAX }], [0; MAX_DATAGRAM]);
            let command = Command::sign(&head, &anchors, &[], &counted, &self.signing, &mut buffer);
            self.feeders
                .iter()
                .filter_map(|feeder| feeder.concentrator)
                .for_each(|to| assert!(self.socket.send_to(to, command)));
        }
        for (_, feeder) in
            (0..).zip(&mut self.feeders).filter(|(number, _)| (ms + 37 * number).is_multiple_of(800))
        {
            let mut saved = std::mem::take(&mut feeder.unacked);
            saved.sort_by_key(|it| (it.head.seat.phase(), it.head.time_ms));
            let mut acks = Vec::<Ack>::new();
            for Reading { head, values } in saved {
                let print = values.print(head.time_ms, head.interval);
                match acks.last_mut().filter(|ack| ack.seat == head.seat && head.window() < ack.end()) {
                    Some(ack) if ack.covers(head.window(), head.slot()) => {}
                    Some(ack) => {
                        ack.slots |= 1 << (8 * (head.window().0 - ack.first.0) + u64::from(head.slot()));
                        ack.fingerprint = ack.fingerprint.wrapping_add(print);
                    }
                    None => acks.push(Ack::of(&head, print, Verdict::Saved, Credit::whole(2))),
                }
            }
            let key = |ack: &Ack| &self.keys[self.shard.plan.scenario.fleet.device(ack.seat) as usize][0];
            for some in acks.chunks(MAX_DATAGRAM / Ack::LEN) {
                let datagram = Vec::from_iter(some.iter().flat_map(|ack| ack.seal(key(ack), ms)));
                assert!(self.socket.send_to(feeder.concentrator.unwrap(), &datagram));
            }
        }
    }
}

#[test]
fn the_short_way_of_plain_visits_changes_no_reading_and_nothing_in_the_record() {
    [1300, 1500, 2100].into_iter().for_each(|after_ms| compare_both_ways(after_ms, 450));
}

/// All devices then greet at once, and their concentrators hold back those that come last.
#[test]
fn the_short_way_changes_no_reading_after_a_stall_that_silences_commands() {
    (1100..2200).step_by(200).for_each(|after_ms| compare_both_ways(after_ms, 800));
}

/// The shard first stalls so long after the devices' acks are back.
fn compare_both_ways(after_ms: u64, stall_ms: u64) {
    let [full, short] = [true, false].map(|wakes_all_fully| {
        let mut stage = Stage::new("devices = 200\nfeeders = 2\nlinks = \"ideal\"\nbattery_wh = 40\n[[grid]]\nat = 1.0\nuntil = 2.5\nhz = 49.8");
        stage.shard.world.wakes_all_fully = wakes_all_fully;
        stage.run_ms(2500);
        stage.start();
        stage.strike(1, 50..150, DeviceEffect::Rate { interval: Interval::Ms50 });
        stage.strike(2, 100..200, DeviceEffect::Overload { factor: 1.2 });
        stage.strike(3, 20..30, DeviceEffect::Stuck { hz: 50.1 });
        stage.strike(4, 30..60, DeviceEffect::DropAcks);
        stage.run_ms(1000);
        // The devices follow that, and overrule it once the frequency is back.
        stage.response = 1000;
        stage.run_ms(2000);
        stage.order(Order::End { id: 4 });
        stage.order(Order::End { id: 1 });
        stage.run_ms(after_ms);
        // The shard stalls for over two windows, twice. The first time, acks are then missed while reports are due.
        stage.now_us += 1000 * stall_ms;
        stage.run_ms(2200);
        stage.now_us += 450_000;
        stage.run_ms(1500);
        (std::mem::take(&mut stage.prints), stage.finish())
    });
    let Part { summary, windows, readings, .. } = &short.1;
    assert!(summary.acked > 8000 && summary.applied > 3000 && !readings.is_empty(), "{summary:?}");
    assert!(windows.iter().any(|window| window.batteries_full_up > 0));
    assert!(full.0 == short.0, "the gateway got other readings, or at other times");
    let rows = |part: &Part| {
        let mut rows = Vec::from_iter(format!("{part:?}").split(['{', '}']).map(String::from));
        rows.sort();
        rows
    };
    assert_eq!(rows(&full.1).into_iter().zip(rows(&short.1)).find(|(full, short)| full != short), None);
}

#[test]
fn stamped_commands_give_the_record_of_commands_on_the_real_clock() {
    let [at_once, stamped] = [true, false].map(|is_watched| {
        let mut stage = Stage::new(
            "devices = 200\nfeeders = 2\nlinks = \"ideal\"\n[[grid]]\nat = 0.3\nuntil = 1.0\nhz = 49.5",
        );
        stage.shard.world.grid.has_island = is_watched;
        stage.run_ms(2500);
        stage.start();
        stage.run_ms(330);
        stage.response = 1000;
        stage.run_ms(420);
        // Its command is still waiting for most devices.
        stage.strike(1, 0..50, DeviceEffect::Hold);
        stage.run_ms(280);
        stage.response = 0;
        stage.run_ms(400);
        stage.order(Order::End { id: 1 });
        stage.run_ms(2500);
        let mut part = stage.finish();
        part.commands.iter_mut().for_each(|command| command.last_followed_us = 0);
        part.events.sort_by_key(|event| (event.feeder, event.seat));
        part
    });
    let answers =
        stamped.responses.iter().filter(|row| row.feeder.is_none() && row.answer == Answer::Applied);
    assert_eq!(answers.map(|row| row.devices).sum::<u64>(), 200 + 150);
    assert_eq!((at_once.responses, at_once.shifts), (stamped.responses, stamped.shifts));
    assert_eq!((at_once.commands, at_once.events), (stamped.commands, stamped.events));
}

#[test]
fn voters_that_nap_between_their_votes_send_the_same_votes_at_the_same_times() {
    let [awake, napping] = [true, false].map(|keeps_voters_awake| {
        let mut stage = Stage::new(
            "devices = 20\nfeeders = 1\nlinks = \"ideal\"\n[[grid]]\nat = 1.03\nuntil = 2.5\nhz = 49.8",
        );
        stage.shard.world.keeps_voters_awake = keeps_voters_awake;
        stage.run_ms(2500);
        stage.start();
        let mut naps = 0;
        for step in 0..200 {
            match step {
                30 => stage.summons.estimate_mhz = 49_800,
                // From here on it creeps away from the truth.
                55..90 => stage.summons.estimate_mhz = 50_000 + (step - 55) / 2,
                100 => stage.summons.estimate_mhz = 49_950,
                110 => stage.summons.estimate_mhz = 50_000,
                125 => stage.strike(1, 4..9, DeviceEffect::Stuck { hz: 50.1 }),
                135 => stage.strike(2, 7..14, DeviceEffect::Rate { interval: Interval::Ms50 }),
                180 => stage.summons.quota = Vote::NOMINAL_QUOTA,
                _ => {}
            }
            stage.run_ms(50);
            naps += (0..20).filter(|&home| stage.shard.world.network.naps.has(home)).count();
        }
        stage.votes.sort();
        (stage.votes, naps)
    });
    assert!(napping.1 > awake.1 + 800, "{} naps against {}", napping.1, awake.1);
    assert_eq!(awake.0.len(), napping.0.len());
    assert_eq!(awake.0.iter().zip(&napping.0).find(|(awake, napping)| awake != napping), None);
}

#[test]
fn readings_that_wait_outside_their_homes_are_acked_as_they_were_sampled() {
    let mut stage = Stage::new("devices = 60\nfeeders = 1");
    stage.run_ms(2500);
    stage.start();
    stage.strike(1, 20..60, DeviceEffect::Rate { interval: Interval::Ms25 });
    stage.strike(2, 10..30, DeviceEffect::DropAcks);
    stage.run_ms(2500);
    stage.order(Order::End { id: 2 });
    stage.run_ms(2000);
    stage.order(Order::StopSampling);
    stage.run_ms(30_000);
    let windows = stage.finish().windows;
    assert!(windows.iter().map(|row| row.sampled).sum::<i64>() > 7000);
    for row in windows {
        assert_eq!((row.sampled, row.sampled_checksum), (row.acked, row.acked_checksum), "{row:?}");
    }
}

#[test]
fn no_reading_of_a_fast_device_misses_its_bundle_in_a_punctual_shard() {
    let mut stage = Stage::new("devices = 1500\nfeeders = 1");
    stage.run_ms(3000);
    stage.strike(1, 0..1500, DeviceEffect::Rate { interval: Interval::Ms50 });
    stage.strike(2, 0..1500, DeviceEffect::Overload { factor: 1.2 });
    stage.start();
    stage.run_ms(3000);
    let delays = stage.finish().delays;
    let count = |from_us| {
        let lags = delays.iter().filter(|row| row.wait == nordlicht_record::devices::Wait::Lag);
        lags.filter(|row| row.up_to_us >= from_us).map(|row| row.count).sum::<u64>()
    };
    assert!(100 * count(5000) < count(0), "{} of {} were 5 ms late", count(5000), count(0));
}
