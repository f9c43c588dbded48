use std::collections::BTreeMap;

use crate::bench::*;

/// A gateway for one seat, which answers as docs/protocol.md says.
#[derive(Default)]
struct Gateway {
    saved: BTreeMap<u64, Reading>,
    retries: usize,
}

impl Gateway {
    fn summary(&self, stretch: Stretch, first: Window) -> Summary {
        let (mut summary, windows) = (Summary::default().placed(stretch, first), stretch.windows());
        for (_, reading) in self.saved.range(windows.start.start_ms()..windows.end.start_ms()) {
            summary.windows |= 1 << (reading.head.window().0 - windows.start.0);
            summary.last_slot = reading.head.slot();
            summary.fingerprint = summary.fingerprint.wrapping_add(reading.print());
        }
        summary
    }

    /// Runs for so many windows, in which readings go `up` and acks come `down`, or are lost.
    fn serve(&mut self, bench: &mut Bench, windows: usize, [up, down]: [bool; 2]) {
        for _ in 0..windows {
            bench.run_ms(200);
            let retries_before = self.retries;
            for (_, reading) in bench.readings_sent().into_iter().filter(|_| up) {
                let mut ack = Ack::of(&reading.head, reading.print(), Verdict::Saved, Credit::whole(1));
                let mut older = Stretch::of(ack.first).previous();
                if self.saved.insert(reading.head.time_ms, reading).is_some() {
                    older = Stretch(older.next().0 + (self.retries - retries_before) as u64 / 4 * 2);
                    ack = Ack { first: older.windows().start, slots: 0, fingerprint: 0, ..ack };
                    self.retries += 1;
                }
                ack.summaries = [older, older.next()].map(|stretch| self.summary(stretch, ack.first));
                if down {
                    bench.receive(&ack.seal(&TELEMETRY, 0));
                }
            }
            bench.wires.sent.clear();
        }
    }
}

fn acked(bench: &Bench) -> Vec<Reading> {
    let reading = |event: &Event| if let Event::Acked(reading) = event { Some(*reading) } else { None };
    let mut all = Vec::from_iter(bench.wires.events.iter().filter_map(reading));
    all.sort_by_key(|it| it.head.time_ms);
    all
}

#[test]
fn up_to_four_seconds_of_lost_acks_cause_no_retry_at_any_interval() {
    for interval in (0..4).map(Interval::from_bits) {
        let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
        bench.device.set_interval(interval);
        gateway.serve(&mut bench, 10, [true; 2]);
        gateway.retries = 0;
        for windows in 1..=20 {
            gateway.serve(&mut bench, windows, [true, false]);
            gateway.serve(&mut bench, 1, [true; 2]);
            assert_eq!((bench.device.unacked().count(), gateway.retries), (0, 0), "{interval:?}, {windows}");
        }
        assert_eq!(acked(&bench), bench.sampled());
    }
}

#[test]
fn a_summary_settles_neither_a_lost_reading_nor_one_whose_slot_a_twin_has() {
    for (interval, is_twin) in [(Interval::Ms200, false), (Interval::Ms200, true), (Interval::Ms25, false)] {
        let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
        bench.device.set_interval(interval);
        gateway.serve(&mut bench, 10, [true; 2]);
        gateway.serve(&mut bench, 3, [true, false]);
        let unsaved = bench.device.unacked().nth(1).unwrap();
        let twins = Reading { values: Values { power_w: 101, ..unsaved.values }, ..unsaved };
        gateway.saved.remove(&unsaved.head.time_ms);
        gateway.saved.extend(is_twin.then_some((twins.head.time_ms, twins)));
        gateway.serve(&mut bench, 1, [true; 2]);
        assert!(bench.device.unacked().any(|it| it == unsaved));
    }
}

#[test]
fn a_device_learns_what_its_stretch_had_before_its_boot() {
    let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
    while gateway.saved.last_key_value().is_none_or(|(_, it)| it.head.window().0 % Stretch::WINDOWS != 1) {
        gateway.serve(&mut bench, 1, [true; 2]);
    }
    let mut bench = Bench::boot(2, bench.now, false);
    gateway.serve(&mut bench, 12, [true; 2]);
    gateway.retries = 0;
    gateway.serve(&mut bench, 3, [true, false]);
    gateway.serve(&mut bench, 1, [true; 2]);
    assert_eq!((bench.device.unacked().count(), gateway.retries), (0, 0));
}

#[test]
fn lost_readings_do_not_wait_behind_two_minutes_of_saved_ones() {
    let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
    gateway.serve(&mut bench, 10, [true; 2]);
    gateway.serve(&mut bench, 600, [true, false]);
    gateway.serve(&mut bench, 5, [false; 2]);
    gateway.serve(&mut bench, 20, [true; 2]);
    assert_eq!(acked(&bench), bench.sampled());
}

/// No summary of its stretch fits until it has arrived, and this gateway has no time to compare duplicates with its log.
#[test]
fn a_lost_slot_does_not_wait_behind_the_saved_ones_of_its_stretch() {
    for (place, later) in [(20, Interval::Ms200), (190, Interval::Ms200), (190, Interval::Ms25)] {
        let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
        bench.device.set_interval(Interval::Ms25);
        gateway.serve(&mut bench, 10, [true; 2]);
        let stretch = Stretch::of(gateway.saved.last_key_value().unwrap().1.head.window()).next();
        gateway.serve(&mut bench, 80, [true, false]);
        for stretch in [stretch, stretch.next()] {
            let lost_ms = *gateway.saved.range(stretch.windows().start.start_ms()..).nth(place).unwrap().0;
            gateway.saved.remove(&lost_ms);
        }
        bench.device.set_interval(later);
        gateway.serve(&mut bench, 450 >> later as u8, [true; 2]);
        assert_eq!(bench.device.unacked().count(), 0, "{place}, {later:?}");
        assert!(acked(&bench) == bench.sampled() && gateway.saved.len() == bench.sampled().len());
    }
}

/// Its gateway's disk is so slow that no ack comes meanwhile.
#[test]
fn a_device_that_has_stopped_sampling_comes_to_its_lost_reading_without_an_ack() {
    let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
    gateway.serve(&mut bench, 10, [true; 2]);
    gateway.serve(&mut bench, 40, [true, false]);
    gateway.serve(&mut bench, 1, [false; 2]);
    bench.wires.has_no_meter = true;
    gateway.serve(&mut bench, 50, [true, false]);
    assert_eq!(gateway.saved.len(), bench.sampled().len());
}

#[test]
fn a_new_owner_has_a_second_for_its_first_ack_before_the_device_joins_again() {
    let mut bench = Bench::attached();
    bench.run_ms(1000);
    let addresses = [address(11), address(12)];
    bench.receive(
        &Route { seat: SEAT, version: 2, servers: Servers::Gateways, addresses }.seal(&TELEMETRY, 0),
    );
    let joins = [990, 410].map(|ms| {
        bench.run_ms(ms);
        bench.wires.sent.iter().filter(|sent| sent.0 == address(12)).count()
    });
    assert_eq!(joins, [0, 1]);
}

/// Valid values whose hash is 0 at this time, as one reading's in 2^32 is. It runs the hash backwards.
fn hashing_to_zero(time_ms: u64, interval: Interval) -> Values {
    const ODD: u64 = 0x9E37_79B9_7F4A_7C15;
    const INVERSE: u64 = 0xF1DE_83E1_9937_733D;
    let mixed = (0..1 << 32).map(|low: u64| low.wrapping_mul(INVERSE)).map(|it| it ^ it >> 32);
    let bits = mixed.map(|it| it.wrapping_mul(INVERSE) ^ (time_ms << 2 | interval as u64).wrapping_mul(ODD));
    let values = |bits: u64| Values {
        power_w: (bits >> 16) as i32 >> 8,
        frequency_mhz: bits as u16,
        state: State((bits >> 16) as u8),
        is_carried: false,
    };
    let is_sent_as_it_is = |it: &Values| it.is_valid() && it.state.mode() == nordlicht_wire::Mode::Fault;
    bits.filter(|it| it >> 48 == 0).map(values).find(is_sent_as_it_is).unwrap()
}

#[test]
fn no_chance_makes_a_summary_settle_a_reading_that_never_arrived() {
    let (mut bench, mut gateway) = (Bench::attached(), Gateway::default());
    bench.device.set_interval(Interval::Ms25);
    gateway.serve(&mut bench, 10, [true; 2]);
    let time_ms = gateway.saved.last_key_value().unwrap().0 + 25;
    bench.wires.next_values = Some(hashing_to_zero(time_ms, Interval::Ms25));
    gateway.serve(&mut bench, 1, [true, false]);
    let lost = gateway.saved.remove(&time_ms).unwrap();
    gateway.serve(&mut bench, 20, [true; 2]);
    assert_eq!(acked(&bench), bench.sampled());
    assert_eq!(gateway.saved.get(&time_ms), Some(&lost));
}
