//! One device against a scripted relay and gateway.

use std::collections::VecDeque;
use std::net::SocketAddr;

use nordlicht_device::*;
use nordlicht_wire::*;

const TELEMETRY: Key = Key([1; 16]);
const CONTROL: Key = Key([2; 16]);
const SEAT: Seat = Seat { feeder: 4, index: 9 };
/// The relay's clock and cluster time, less the test's.
const RELAY_US: u64 = 77_000_000;
const CLUSTER_US: u64 = 1_800_000_000_000_000;

fn address(port: u16) -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], port))
}

fn signing() -> SigningKey {
    SigningKey::from_bytes(&[3; 32])
}

#[derive(Default)]
struct Wires {
    sent: Vec<(SocketAddr, bool, Vec<u8>)>,
    events: Vec<Event>,
    keys: Option<CommandKeys>,
}

impl Host for Wires {
    fn measure(&mut self) -> Option<Values> {
        Some(Values { power_w: 100, frequency_mhz: 50_000, state: State(0) })
    }

    fn send(&mut self, path: Path<'_>, frame: &[u8]) {
        self.sent.push((*path.server, path.bundled, frame.to_vec()));
    }

    fn is_signed(&mut self, command: &Command<'_>) -> bool {
        match &mut self.keys {
            Some(keys) => keys.is_signed(command),
            None => command.verify(&signing().verifying_key()).is_ok(),
        }
    }

    fn command_keys(&mut self) -> Option<&mut CommandKeys> {
        self.keys.as_mut()
    }

    fn note(&mut self, event: Event) {
        self.events.push(event);
    }
}

struct Bench {
    device: Device<VecDeque<Held>>,
    wires: Wires,
    now: DeviceTime,
    seat: Seat,
    /// Whether hellos are answered: direct, and through the concentrator.
    answers: [bool; 2],
    /// The ports of the relays that welcomes and commands name. A relay's boot is its port.
    relays: [u16; 2],
    /// How long a hello takes to reach its relay, and those that are on their way.
    delay_ms: u64,
    under_way: VecDeque<(DeviceTime, SocketAddr, Hello)>,
    seq: u64,
    sentinel_every: u16,
    turns: Turns,
    /// The ports of relays that shed every hello.
    shedding: Vec<u16>,
}

impl Bench {
    fn boot(boot: u32, now: DeviceTime, has_concentrator: bool) -> Self {
        let relays = [address(1), address(2)];
        let provision =
            Provision { id: 1, telemetry_key: TELEMETRY, control_key: CONTROL, relays, has_concentrator };
        let device = Device::boot(&provision, boot, now, VecDeque::new());
        let (wires, delay_ms, under_way, seq, sentinel_every, turns) = Default::default();
        Self {
            device,
            wires,
            now,
            seat: SEAT,
            answers: [true; 2],
            relays: [1, 2],
            delay_ms,
            under_way,
            seq,
            sentinel_every,
            turns,
            shedding: Vec::new(),
        }
    }

    fn attached() -> Self {
        let mut bench = Self::boot(1, DeviceTime(0), false);
        bench.run_ms(1000);
        bench
    }

    fn run_ms(&mut self, ms: u64) {
        let end = DeviceTime(self.now.0 + ms * 1000);
        while self.device.next_wake() <= end {
            self.answer(self.device.next_wake());
            self.now = self.now.max(self.device.next_wake());
            let before = self.wires.sent.len();
            self.device.wake(self.now, &mut self.wires);
            let sent = self.wires.sent[before..].to_vec();
            for (to, bundled, frame) in sent {
                if let (Ok(hello), true) = (Hello::open(&frame, &CONTROL), self.answers[usize::from(bundled)])
                {
                    self.under_way.push_back((DeviceTime(self.now.0 + self.delay_ms * 1000), to, hello));
                }
            }
            self.answer(self.now);
        }
        self.answer(end);
        self.now = end;
    }

    fn answer(&mut self, until: DeviceTime) {
        while let Some((at, to, hello)) = self.under_way.pop_front_if(|(at, ..)| *at <= until) {
            self.now = self.now.max(at);
            if !self.shedding.contains(&to.port()) {
                self.receive(&self.welcome(to, &hello));
            }
        }
    }

    /// Runs for so many windows, with acks and commands if they `come`, and counts each window's hellos.
    fn hellos(&mut self, windows: usize, [acks_come, commands_come]: [bool; 2]) -> Vec<usize> {
        let window = |_| {
            self.wires.sent.clear();
            if commands_come {
                self.seq += 1;
                self.receive(&self.command(1, self.seq, &signing()));
            }
            for reading in self.device.unacked().filter(|_| acks_come).collect::<Vec<_>>() {
                self.give(Verdict::Saved, &reading);
            }
            self.run_ms(200);
            self.wires.sent.iter().filter(|sent| Hello::peek(&sent.2).is_ok()).count()
        };
        (0..windows).map(window).collect()
    }

    /// A served device behind a concentrator, in a fleet of a million.
    fn served(feeder: u16, index: u32) -> Self {
        Self::served_among(1_000_000, feeder, index)
    }

    fn served_among(devices: u64, feeder: u16, index: u32) -> Self {
        let (seat, turns) = (Seat { feeder, index }, Turns::of_fleet(devices));
        let mut bench = Self { seat, turns, ..Self::boot(1, DeviceTime(0), true) };
        bench.hellos(10, [true; 2]);
        bench
    }

    fn welcome(&self, relay: SocketAddr, hello: &Hello) -> [u8; Welcome::LEN] {
        let (gateways, relays) = ([address(10), address(11)], self.relays.map(address));
        let welcome = Welcome {
            device: 1,
            boot: hello.boot,
            counter: hello.counter,
            relay_boot: relay.port().into(),
            relay_clock_us: self.now.0 + RELAY_US,
            cluster_time_us: self.now.0 + CLUSTER_US,
            place: Some(Place {
                seat: self.seat,
                region: 0,
                sentinel_every: self.sentinel_every,
                turns: self.turns,
                version: 1,
                gateways,
                relays,
            }),
        };
        welcome.seal(&CONTROL, self.now.0.into())
    }

    fn receive(&mut self, datagram: &[u8]) {
        self.device.receive(self.now, datagram, &mut self.wires);
    }

    fn command(&self, epoch: u64, seq: u64, key: &SigningKey) -> Vec<u8> {
        let fence = Fence { epoch, seq };
        let (activation, boost, classes, hold_ms) = (500, 0, 1, u16::MAX);
        let head = CommandHead {
            region: 0,
            first_feeder: 0,
            last_feeder: u16::MAX,
            fence,
            activation,
            boost,
            classes,
            hold_ms,
        };
        let anchors = self.relays.map(|port| Anchor {
            relay_boot: port.into(),
            issued_us: self.now.0 + RELAY_US,
            accept_us: 300_000,
        });
        Command::sign(&head, &anchors, &[], key, &mut [0; MAX_DATAGRAM]).to_vec()
    }

    fn obeys(&mut self, command: &[u8]) -> bool {
        self.receive(command);
        matches!(self.wires.events.last(), Some(Event::Applied(_)))
    }

    fn give(&mut self, verdict: Verdict, reading: &Reading) {
        let (seat, first, slots) = (reading.head.seat, reading.head.window(), 1 << reading.head.slot());
        self.receive(&Ack { seat, verdict, first, slots, credit: 4 }.seal(&TELEMETRY));
    }

    fn readings_sent(&self) -> Vec<(SocketAddr, Reading)> {
        let sent = self.wires.sent.iter();
        sent.filter_map(|(to, _, frame)| Some((*to, Reading::open(frame, &TELEMETRY).ok()?))).collect()
    }

    fn sampled(&self) -> Vec<Reading> {
        let reading = |event: &Event| if let Event::Sampled(reading) = event { Some(*reading) } else { None };
        self.wires.events.iter().filter_map(reading).collect()
    }
}

#[test]
fn applies_only_signed_rising_pairs() {
    let mut bench = Bench::attached();
    assert_eq!(bench.device.order(bench.now), None);
    assert!(!bench.obeys(&bench.command(1, 1, &SigningKey::from_bytes(&[9; 32]))));
    for (epoch, seq, obeyed) in [(1, 5, true), (1, 5, false), (1, 4, false), (2, 0, true), (1, 6, false)] {
        assert_eq!(bench.obeys(&bench.command(epoch, seq, &signing())), obeyed, "({epoch}, {seq})");
    }
}

#[test]
fn delay_shortens_the_hold_and_then_expires_the_command() {
    let mut bench = Bench::attached();
    let (first, second) = (bench.command(1, 1, &signing()), bench.command(1, 2, &signing()));
    bench.run_ms(250);
    assert!(bench.obeys(&first));
    bench.run_ms(50);
    assert!(!bench.obeys(&second));
    bench.run_ms(1680);
    assert!(bench.device.order(bench.now).is_some());
    bench.run_ms(20);
    assert_eq!(bench.device.order(bench.now), None);
}

#[test]
fn a_command_from_before_a_reboot_is_not_applied_after_it() {
    let bench = Bench::attached();
    let old = bench.command(1, 1, &signing());
    let mut bench = Bench::boot(2, DeviceTime(bench.now.0 + 1000), false);
    assert!(!bench.obeys(&old));
    bench.run_ms(10);
    assert!(!bench.obeys(&old));
    assert!(bench.obeys(&bench.command(1, 2, &signing())));
}

#[test]
fn no_slot_is_used_twice_across_rates_and_a_blind_boot() {
    let mut bench = Bench::attached();
    for interval in [Interval::Ms25, Interval::Ms100, Interval::Ms200] {
        bench.device.set_interval(interval);
        bench.run_ms(730);
    }
    let mut readings = bench.sampled();
    let mut bench = Bench { answers: [false; 2], ..Bench::boot(2, bench.now, false) };
    bench.run_ms(3000);
    assert!(bench.sampled().is_empty());
    bench.answers = [true; 2];
    bench.run_ms(2000);
    assert!(bench.sampled().len() >= 18, "the readings taken without the time are kept");
    readings.extend(bench.sampled());
    assert!(readings.iter().map(|it| (it.head.window(), it.head.slot())).is_sorted_by(|a, b| a < b));
}

#[test]
fn resends_the_same_bytes_to_the_gateway_that_a_route_names() {
    let mut bench = Bench::attached();
    bench.run_ms(2000);
    let oldest = bench.sampled()[0];
    assert!(
        bench
            .wires
            .sent
            .iter()
            .any(|(to, _, frame)| *to == address(11) && Join::open(frame, &TELEMETRY).is_ok())
    );
    for (version, owner) in [(2, 11), (1, 10)] {
        bench.receive(
            &Route { seat: SEAT, version, gateways: [address(owner), address(12)] }
                .seal(&TELEMETRY, version.into()),
        );
    }
    bench.run_ms(200);
    assert!(bench.wires.sent.contains(&(address(11), false, oldest.seal(&TELEMETRY).to_vec())));
    bench.give(Verdict::Saved, &oldest);
    bench.give(Verdict::Saved, &oldest);
    assert_eq!(bench.wires.events.iter().filter(|event| **event == Event::Acked(oldest)).count(), 1);
    assert!(bench.device.unacked().all(|reading| reading != oldest));
}

#[test]
fn a_route_from_a_gateway_that_still_acks_costs_no_retry() {
    let mut bench = Bench::attached();
    bench.run_ms(200);
    let held = bench.sampled();
    bench.give(Verdict::Saved, &held[0]);
    let route = Route { seat: SEAT, version: 2, gateways: [address(11), address(10)] };
    bench.receive(&route.seal(&TELEMETRY, 1));
    bench.wires.sent.clear();
    bench.run_ms(200);
    assert_eq!(bench.readings_sent(), [(address(11), bench.sampled()[held.len()])]);
}

#[test]
fn both_readings_of_a_lost_ack_are_resent_once_a_newer_one_is_acked() {
    let mut bench = Bench::attached();
    bench.run_ms(600);
    let held = bench.sampled();
    bench.give(Verdict::Saved, &held[2]);
    bench.wires.sent.clear();
    bench.run_ms(200);
    let expected = [held[0], held[1], bench.sampled()[held.len()]];
    assert_eq!(bench.readings_sent(), expected.map(|reading| (address(10), reading)));
}

#[test]
fn late_acks_cause_no_retries_and_a_loss_among_them_causes_one() {
    const LATE_BY: usize = 15;
    let mut bench = Bench::attached();
    bench.run_ms(200 * LATE_BY as u64);
    let lost = 30;
    for next in 0..40 {
        if next == 1 {
            bench.wires.sent.clear();
        }
        if next != lost {
            bench.give(Verdict::Saved, &bench.sampled()[next]);
        }
        bench.run_ms(200);
    }
    let sampled = bench.sampled();
    let mut sent: Vec<Reading> = bench.readings_sent().into_iter().map(|(_, reading)| reading).collect();
    sent.sort_by_key(|reading| reading.head.time_ms);
    let mut expected = [&sampled[sampled.len() - 39..], &[sampled[lost]]].concat();
    expected.sort_by_key(|reading| reading.head.time_ms);
    assert_eq!(sent, expected);
}

#[test]
fn forgets_readings_after_ten_minutes() {
    let mut bench = Bench::attached();
    bench.run_ms(605_000);
    assert!((3000..=3001).contains(&bench.device.unacked().count()));
    assert!(bench.wires.events.contains(&Event::Forgotten(bench.sampled()[0])));
}

#[test]
fn changes_seat_only_after_the_old_seats_readings() {
    let mut bench = Bench::attached();
    bench.run_ms(400);
    let (first, second) = (bench.sampled()[0], bench.sampled()[1]);
    bench.seat = Seat { feeder: 5, index: 0 };
    bench.give(Verdict::Moved, &second);
    bench.run_ms(400);
    assert_eq!(bench.device.attachment().unwrap().0, SEAT);
    bench.give(Verdict::Saved, &first);
    bench.give(Verdict::Moved, &bench.sampled()[2]);
    bench.run_ms(400);
    let oldest = bench.device.unacked().next().unwrap();
    assert_eq!((oldest.head.seat, oldest.head.time_ms), (bench.seat, second.head.time_ms));
}

#[test]
fn goes_direct_when_its_concentrator_dies_and_returns_to_it() {
    let mut bench = Bench::boot(1, DeviceTime(0), true);
    for (concentrator_works, ms) in [(true, 1000), (false, 1800), (true, 8000)] {
        bench.answers[1] = concentrator_works;
        bench.run_ms(ms);
        assert_eq!(bench.device.attachment().unwrap().1.bundled, concentrator_works);
    }
}

#[test]
fn one_direct_answer_does_not_take_its_readings_off_the_concentrator() {
    let mut bench = Bench::boot(1, DeviceTime(0), true);
    bench.run_ms(1000);
    // The servers are silent, and come back just as it tries the direct way.
    bench.answers = [true, false];
    while !bench.wires.sent.iter().any(|(_, bundled, _)| !bundled) {
        bench.run_ms(100);
    }
    bench.answers = [true; 2];
    bench.run_ms(5000);
    let is_reading = |frame: &[u8]| frame[0] & 0xF0 == Kind::Reading as u8;
    assert!(bench.wires.sent.iter().all(|(_, bundled, frame)| *bundled || !is_reading(frame)));
}

#[test]
fn asks_ever_more_rarely_until_its_relays_have_answered_once() {
    let mut bench = Bench::boot(1, DeviceTime(0), true);
    bench.answers = [false; 2];
    let hellos = [6000, 24_000, 60_000].map(|ms| {
        bench.run_ms(ms);
        std::mem::take(&mut bench.wires.sent).len() / 2
    });
    assert_eq!(hellos, [16, 24, 10]);
}

#[test]
fn stops_pressing_silent_relays_once_acks_and_commands_come_again() {
    let mut bench = Bench::attached();
    bench.answers = [false; 2];
    bench.run_ms(3000);
    let mut hellos = [0; 2];
    for step in 0..40 {
        bench.wires.sent.clear();
        if step >= 20 {
            assert!(bench.obeys(&bench.command(1, step, &signing())));
            bench.give(Verdict::Saved, &bench.sampled().pop().unwrap());
        }
        bench.run_ms(200);
        hellos[step as usize / 20] +=
            bench.wires.sent.iter().filter(|sent| Hello::peek(&sent.2).is_ok()).count() / 2;
    }
    assert_eq!(hellos, [10, 1]);
}

/// The most hellos in one window, and all of them, from one device on each of 600 feeders.
fn fleet_hellos(play: impl Fn(&mut Bench) -> Vec<usize>) -> (usize, usize) {
    let devices: Vec<_> = (0..600).map(|feeder| play(&mut Bench::served(feeder, 9))).collect();
    let windows =
        (0..devices[0].len()).map(|window| devices.iter().map(|hellos| hellos[window]).sum::<usize>());
    (windows.clone().max().unwrap(), windows.sum())
}

#[test]
fn a_large_fleet_takes_turns_to_greet_a_new_relay_and_obeys_meanwhile() {
    let (most, _) = fleet_hellos(|bench| {
        bench.relays = [3, 2];
        let hellos = bench.hellos(34, [true; 2]);
        assert!(!bench.wires.events.contains(&Event::Ignored(Ignored::Expired)));
        bench.relays = [3, 4];
        assert!(bench.obeys(&bench.command(2, 1, &signing())), "it knows the new relay's clock");
        hellos
    });
    assert!(most <= 200, "{most}");
}

#[test]
fn a_small_fleet_takes_no_turns_however_many_feeders_it_has() {
    for feeder in [0, 199, 2399] {
        let mut bench = Bench::served_among(16_000, feeder, 9);
        bench.relays = [3, 2];
        assert!(bench.hellos(1, [true; 2])[0] > 0);
        bench.answers = [false; 2];
        assert!(bench.hellos(100, [true, false]).iter().sum::<usize>() / 2 >= 48, "it is a scout");
    }
}

#[test]
fn a_concentrator_whose_scouts_are_off_is_soon_subscribed_again() {
    for feeder in [131, 200, 2399] {
        let windows_until_greeting = |index| {
            let mut bench = Bench::served(feeder, index);
            bench.hellos(50, [true, false]).iter().position(|&hellos| hellos > 0).unwrap()
        };
        let waits: Vec<_> = (5..70).map(windows_until_greeting).collect();
        let prompt = waits.iter().filter(|&&windows| windows <= 5).count();
        assert!((1..20).contains(&prompt), "{waits:?}");
    }
}

#[test]
fn a_booting_device_soon_has_both_clocks_whichever_hellos_are_shed() {
    // Its own relays are those of its provision, in the other order.
    for (first, later, ends) in
        [(vec![], vec![2], false), (vec![2], vec![1, 2], true), (vec![2], vec![2], true)]
    {
        let mut bench = Bench { relays: [2, 1], shedding: first, ..Bench::boot(1, DeviceTime(0), false) };
        bench.run_ms(1);
        bench.shedding = later.clone();
        bench.hellos(5, [true; 2]);
        if ends {
            bench.shedding = vec![2];
            bench.hellos(3, [true; 2]);
            bench.shedding.clear();
            bench.hellos(5, [true; 2]);
        }
        bench.relays = [2, 2];
        assert!(bench.obeys(&bench.command(1, 1000, &signing())), "{later:?}");
    }
}

#[test]
fn a_sentinel_sets_its_clock_five_times_as_often() {
    let rounds = [0, 3].map(|sentinel_every| {
        let mut bench = Bench { sentinel_every, ..Bench::served(7, 9) };
        bench.hellos(150, [true; 2]);
        bench.hellos(300, [true; 2]).iter().sum::<usize>() / 2
    });
    assert_eq!(rounds, [2, 10]);
}

#[test]
fn a_second_without_commands_makes_few_greet() {
    let (_, all) =
        fleet_hellos(|bench| [bench.hellos(6, [true, false]), bench.hellos(20, [true; 2])].concat());
    // Routine greetings alone make 208.
    assert!(all <= 450, "{all}");
}

#[test]
fn scouts_keep_asking_silent_relays_and_their_neighbours_back_off() {
    let hellos = [0, 9].map(|index| {
        let mut bench = Bench { answers: [false; 2], ..Bench::served(500, index) };
        bench.hellos(100, [true, false]).iter().sum::<usize>() / 2
    });
    assert!(hellos[0] >= 48 && hellos[1] <= 8, "{hellos:?}");
}

#[test]
fn a_bound_from_a_slow_welcome_is_tightened_before_it_costs_a_command() {
    let mut bench = Bench::served(0, 9);
    // The delay takes 280 of a command's 300 ms, so prompt ones still pass, and nothing else makes it greet.
    (bench.relays, bench.delay_ms) = ([3, 4], 280);
    bench.hellos(8, [true; 2]);
    bench.delay_ms = 0;
    bench.hellos(20, [true; 2]);
    let command = bench.command(2, 1, &signing());
    bench.run_ms(40);
    assert!(bench.obeys(&command));
}

#[test]
fn a_run_of_slow_welcomes_leaves_the_clock_and_the_stated_round_trip_alone() {
    let mut bench = Bench::attached();
    let phase = |bench: &Bench| bench.device.next_wake().0 % 200_000;
    let before = phase(&bench);
    bench.delay_ms = 150;
    bench.run_ms(4000);
    assert_eq!(phase(&bench), before);
    assert!(
        bench.wires.sent.iter().filter_map(|sent| Hello::peek(&sent.2).ok()).all(|it| it.round_trip_ms < 20)
    );
}

#[test]
fn a_slow_answer_from_a_flashed_relay_costs_no_bound_on_its_own() {
    let mut bench = Bench { relays: [3, 4], ..Bench::boot(1, DeviceTime(0), false) };
    bench.hellos(10, [true; 2]);
    (bench.answers, bench.delay_ms) = ([false; 2], 280);
    while !bench.wires.sent.iter().any(|sent| sent.0 == address(1)) {
        bench.hellos(1, [true, false]);
    }
    let hellos = bench.wires.sent.iter().filter_map(|(to, _, frame)| Some((*to, Hello::peek(frame).ok()?)));
    bench.under_way = hellos.map(|(to, hello)| (DeviceTime(bench.now.0 + 100_000), to, hello)).collect();
    bench.run_ms(140);
    assert!(bench.under_way.is_empty() && bench.obeys(&bench.command(2, 1, &signing())));
}

#[test]
fn a_direct_device_spreads_a_short_backlog_whatever_its_credit() {
    let mut bench = Bench::attached();
    bench.run_ms(2000);
    bench.give(Verdict::Saved, &bench.sampled().pop().unwrap());
    bench.wires.sent.clear();
    bench.run_ms(200);
    assert_eq!(bench.readings_sent().len(), 1 + 2);
}

#[test]
fn takes_its_new_seat_after_being_revoked_and_enrolled_again() {
    let mut bench = Bench::attached();
    bench.seat = Seat { feeder: 4, index: 10 };
    bench.give(Verdict::Refused(Refusal::NotEnrolled), &bench.sampled()[0]);
    bench.run_ms(3400);
    assert_eq!(bench.device.attachment().unwrap().0, bench.seat);
}

#[test]
fn a_replayed_welcome_changes_nothing() {
    let mut bench = Bench::attached();
    let (relay, _, frame) =
        bench.wires.sent.iter().rfind(|(.., it)| Hello::peek(it).is_ok()).unwrap().clone();
    let (due, now) = (bench.device.next_wake(), bench.now);
    // Its time is that of the original, so a device that believed it would set its clock back.
    bench.now = DeviceTime(0);
    let replay = bench.welcome(relay, &Hello::peek(&frame).unwrap());
    bench.now = now;
    bench.receive(&replay);
    assert_eq!(bench.device.next_wake(), due);
}

#[test]
fn only_the_root_key_replaces_the_command_key_and_a_thiefs_fence_goes_with_his_key() {
    let [root, old, new] = [4, 5, 6].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let list =
        |number, keys: [&SigningKey; 2], by| KeyList::sign(number, keys.map(SigningKey::verifying_key), by);
    for (old_epoch, keeps_its_order) in [(1, true), (u64::MAX, false)] {
        let mut bench = Bench::attached();
        bench.wires.keys = CommandKeys::new(root.verifying_key(), &list(1, [&old, &old], &root)).ok();
        bench.receive(&list(2, [&new, &old], &old).frame(1));
        assert!(!bench.obeys(&bench.command(1, 1, &new)));

        bench.receive(&list(2, [&new, &old], &root).frame(1));
        assert!(bench.obeys(&bench.command(old_epoch, 1, &old)));
        assert_eq!(bench.obeys(&bench.command(2, 1, &new)), keeps_its_order);

        bench.receive(&list(3, [&new, &new], &root).frame(1));
        assert_eq!(bench.device.order(bench.now).is_some(), keeps_its_order);
        bench.receive(&list(2, [&new, &old], &root).frame(1));
        bench.run_ms(300);
        assert!(!bench.obeys(&bench.command(3, 1, &old)));
        assert!(bench.obeys(&bench.command(2, 2, &new)));
    }
}
