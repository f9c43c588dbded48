//! A controlling station in bytes, against the state machine and a clock of the test's own.

use nordlicht_api::reply::{Aggregate, Dispatched, Region};
use proptest::prelude::*;
use serde_json::json;

use super::commands::SELECTION;
use super::*;
use crate::link::*;
use crate::picture::{Quality, TOPICAL, VALID};
use crate::points::Control;

const K: usize = 12;
const T1: Duration = Duration::from_secs(15);
const T3: Duration = Duration::from_secs(20);
/// 2027-01-15T08:00:00Z, a Friday.
const NOON_MS: u64 = 1_800_000_000_000;
const FREQUENCY: u32 = 101;
const POWER: u32 = 102;
const DELIVERED: u32 = 106;
const COVERAGE: u32 = 108;
const SETPOINT: u32 = 150;
const ARM: u32 = 151;
const STOP: u32 = 51;
const SELECT: u8 = 0x80;
const NEGATIVE: u8 = 0x40;
const NT: u8 = 0x40;
const IV: u8 = 0x80;

struct Bench {
    station: Station,
    now: Now,
    /// For each link, the frames that it has sent and received.
    counts: BTreeMap<LinkId, [u16; 2]>,
}

impl Bench {
    /// Links 0 and 1 are open, and 0 is started.
    fn with(points: Points, direct_setpoints: bool) -> Self {
        let now = Now { arrived: Instant::now(), steady: Instant::now(), wall_ms: NOON_MS };
        let mut bench =
            Self { station: Station::new(1, points, direct_setpoints), now, counts: BTreeMap::new() };
        for id in [0, 1] {
            bench.station.open(now, id);
            bench.counts.insert(id, [0, 0]);
        }
        bench.control(0, STARTDT_ACT);
        bench.drain(0);
        bench
    }

    fn new() -> Self {
        Self::with(Points::default_for([0]), false)
    }

    fn wait(&mut self, time: Duration) {
        self.now = Now {
            steady: self.now.steady + time,
            arrived: self.now.arrived + time,
            wall_ms: self.now.wall_ms + time.as_millis() as u64,
        };
    }

    fn write(&mut self, id: LinkId, control: [u16; 2], asdu: &[u8]) -> Result<(), Broken> {
        let control = control.map(u16::to_le_bytes).concat();
        let frame = [&[START, 4 + asdu.len() as u8], &control[..], asdu].concat();
        // TCP may part a frame anywhere.
        frame.chunks(3).try_for_each(|piece| self.station.receive(self.now, id, piece))
    }

    fn control(&mut self, id: LinkId, function: u8) {
        self.write(id, [function.into(), 0], &[]).unwrap();
    }

    fn send(&mut self, id: LinkId, asdu: &[u8]) -> Result<(), Broken> {
        let [sent, received] = self.counts[&id];
        self.counts.insert(id, [sent.wrapping_add(1), received]);
        self.write(id, [sent << 1, received << 1], asdu)
    }

    fn acknowledge(&mut self, id: LinkId) {
        self.write(id, [1, self.counts[&id][1] << 1], &[]).unwrap();
    }

    /// The first control byte of each other frame, and the ASDUs, whose numbers it checks.
    fn read(&mut self, id: LinkId) -> (Vec<u8>, Vec<Vec<u8>>) {
        let (bytes, mut controls, mut asdus) = (self.station.poll(self.now, id).unwrap(), vec![], vec![]);
        let mut rest = &bytes[..];
        while let [START, length, after @ ..] = rest {
            let frame;
            (frame, rest) = after.split_at(usize::from(*length));
            let received = &mut self.counts.get_mut(&id).unwrap()[1];
            if frame[0] & 1 == 0 {
                assert_eq!(frame[..2], (*received << 1).to_le_bytes());
                *received = received.wrapping_add(1);
                asdus.push(frame[4..].to_vec());
            } else {
                controls.push(frame[0]);
            }
        }
        assert!(rest.is_empty());
        (controls, asdus)
    }

    /// Reads and acknowledges until nothing more comes.
    fn drain(&mut self, id: LinkId) -> Vec<Vec<u8>> {
        let next = || {
            let asdus = self.read(id).1;
            self.acknowledge(id);
            (!asdus.is_empty()).then_some(asdus)
        };
        std::iter::from_fn(next).flatten().collect()
    }

    /// The causes of what mirrors a request of this type.
    fn causes(&mut self, type_id: u8) -> Vec<u8> {
        self.drain(0).iter().filter(|asdu| asdu[0] == type_id).map(|asdu| asdu[2]).collect()
    }

    fn ask(&mut self, asdu: &[u8]) -> Vec<u8> {
        self.send(0, asdu).unwrap();
        self.causes(asdu[0])
    }

    fn order(&mut self) -> Option<(Subject, f64)> {
        self.station.next_order().map(|order| (order.subject, order.value))
    }

    /// Regions 0 to 19 have a whole window that ends now, but for the edit.
    fn window(&mut self, edit: impl Fn(&mut Region)) {
        let mut window =
            Aggregate { window_end: self.now.wall_ms, coverage: 1.0, power_w: 2e6, ..Aggregate::default() };
        (window.median_hz, window.delivered_w) = (Some(49.95), Some(5e5));
        (window.reserve_up_w, window.reserve_down_w) = (Some(4e6), Some(3e6));
        window.set_headroom_coverage(Some(1.0));
        let mut fields = serde_json::to_value(window).unwrap();
        let rest = json!({"epoch": 1, "armed": true, "not_following": false, "unreachable": false,
            "disagreeing_feeders": [], "limited_feeders": [], "aggregators": []});
        fields.as_object_mut().unwrap().extend(rest.as_object().unwrap().clone());
        let mut region: Region = serde_json::from_value(fields).unwrap();
        edit(&mut region);
        let regions =
            (0..20).map(|id| Region { window: Aggregate { id, ..region.window }, ..region.clone() });
        self.station.picture.on_regions(self.now.steady, regions.collect());
    }
}

fn request(type_id: u8, cause: u8, address: u32, object: &[u8]) -> Vec<u8> {
    [&[type_id, 1, cause, 0, 1, 0], &address.to_le_bytes()[..3], object].concat()
}

fn interrogation() -> Vec<u8> {
    request(100, 6, 0, &[20])
}

fn setpoint(mw: f32, qualifier: u8) -> Vec<u8> {
    request(50, 6, SETPOINT, &[&mw.to_le_bytes()[..], &[qualifier]].concat())
}

/// The last value and quality of each float.
fn floats(asdus: &[Vec<u8>]) -> BTreeMap<u32, (f32, u8)> {
    let objects = asdus.iter().filter(|it| [13, 36].contains(&it[0]));
    let objects = objects.flat_map(|it| it[6..].chunks(if it[0] == 13 { 8 } else { 15 }));
    let float = |it: &[u8]| f32::from_le_bytes(it[3..7].try_into().unwrap());
    objects.map(|it| (u32::from_le_bytes([it[0], it[1], it[2], 0]), (float(it), it[7]))).collect()
}

#[test]
fn a_value_has_its_windows_end_in_utc() {
    let mut bench = Bench::new();
    bench.wait(Duration::from_millis(1200));
    bench.window(|_| ());
    let asdus = bench.drain(0);
    let objects =
        asdus.iter().filter(|it| it[..6] == [36, it[1], 3, 0, 1, 0]).flat_map(|it| it[6..].chunks(15));
    let expected =
        [&[101, 0, 0][..], &49.95f32.to_le_bytes(), &[0, 0xB0, 0x04, 0, 8, 5 << 5 | 15, 1, 27]].concat();
    assert!(Vec::from_iter(objects).contains(&&expected[..]));
    assert_eq!([POWER, DELIVERED, COVERAGE].map(|it| floats(&asdus)[&it]), [(-2.0, 0), (0.5, 0), (100.0, 0)]);
}

#[test]
fn what_is_partial_stale_unknown_or_unreachable_never_has_good_quality() {
    type Edit = fn(&mut Region);
    let cases: [(Edit, _); 8] = [
        (|_| (), [0, 0, 0, 0]),
        (|it| it.window.median_partial = true, [NT, 0, 0, 0]),
        (|it| it.window.partial = true, [NT, NT, NT, 0]),
        (|it| it.window.stale = true, [NT; 4]),
        (|it| it.window.set_headroom_coverage(Some(0.5)), [0, 0, NT, 0]),
        (|it| (it.window.median_hz, it.window.delivered_w) = (None, None), [IV, 0, IV, 0]),
        (|it| (it.window.median_hz, it.window.coverage) = (None, 0.0), [IV, IV, 0, 0]),
        (|it| it.unreachable = true, [IV; 4]),
    ];
    for (edit, expected) in cases {
        let mut bench = Bench::new();
        bench.window(edit);
        bench.drain(0);
        bench.send(0, &interrogation()).unwrap();
        let values = floats(&bench.drain(0));
        assert_eq!([FREQUENCY, POWER, DELIVERED, COVERAGE].map(|it| values[&it].1), expected);
    }
}

#[test]
fn a_window_that_stands_still_ages_and_an_older_one_is_passed_over() {
    let mut bench = Bench::new();
    bench.window(|_| ());
    bench.window(|it| (it.window.window_end, it.window.median_hz) = (NOON_MS - 200, Some(50.0)));
    assert_eq!(floats(&bench.drain(0))[&FREQUENCY], (49.95, 0));
    for (time, quality) in [(TOPICAL, NT), (VALID - TOPICAL, IV)] {
        bench.wait(time);
        bench.window(|it| it.window.window_end = NOON_MS);
        assert_eq!(floats(&bench.drain(0))[&FREQUENCY], (49.95, quality));
    }
    bench.window(|it| it.window.window_end = NOON_MS - 3_600_000);
    assert_eq!(floats(&bench.drain(0))[&FREQUENCY], (49.95, 0));
}

#[test]
fn a_slow_link_gets_twelve_frames_and_then_only_the_newest_values() {
    let mut bench = Bench::with(Points::default_for(0..20), false);
    let mut frames = 0;
    for step in 0..50 {
        bench.wait(Duration::from_millis(200));
        bench.window(|it| it.window.median_hz = Some(49.0 + f64::from(step) / 64.0));
        frames += bench.read(0).1.len();
    }
    assert_eq!(frames, K);
    bench.acknowledge(0);
    let asdus = bench.drain(0);
    let sent: usize = asdus.iter().filter(|it| it[0] == 36).map(|it| usize::from(it[1])).sum();
    assert_eq!(sent, floats(&asdus).len(), "each point comes once");
    assert!((1..=20).all(|region| floats(&asdus)[&(region * 100 + 1)] == (49.0 + 49.0 / 64.0, 0)));
}

#[test]
fn an_interrogation_of_every_station_is_answered_as_this_one() {
    let (mut bench, mut asdu) = (Bench::with(Points::default_for(0..20), false), interrogation());
    asdu[4..6].fill(0xFF);
    bench.send(0, &asdu).unwrap();
    let asdus = bench.drain(0);
    let (asdus, timed) = asdus.split_at(1 + asdus.iter().rposition(|it| it[0] == 100).unwrap());
    assert_eq!(floats(timed).len(), 20 * 12);
    assert_eq!([&asdus[0], asdus.last().unwrap()], [&request(100, 7, 0, &[20]), &request(100, 10, 0, &[20])]);
    let values = &asdus[1..asdus.len() - 1];
    assert!(values.iter().all(|it| it[2..6] == [20, 0, 1, 0]));
    assert_eq!(values.iter().map(|it| usize::from(it[1])).sum::<usize>(), 1 + 20 * 17);
    assert!(floats(values).values().all(|(_, quality)| *quality == IV));
}

#[test]
fn sequence_numbers_outlast_a_stop_and_wrap() {
    let mut bench = Bench::new();
    bench.send(0, &interrogation()).unwrap();
    bench.read(0);
    bench.control(0, STOPDT_ACT);
    bench.window(|_| ());
    assert_eq!(bench.read(0), (vec![], vec![]), "STOPDT waits for the acknowledgement");
    bench.acknowledge(0);
    assert_eq!(bench.read(0), (vec![STOPDT_CON], vec![]));
    bench.control(0, STARTDT_ACT);
    assert_eq!(floats(&bench.drain(0))[&FREQUENCY], (49.95, 0));
    for _ in 0..33_000 {
        assert_eq!(bench.ask(&request(107, 6, 0, &[0, 0, 0, 0, 0, 0, 1, 1, 27])), [7]);
    }
}

#[test]
fn a_silent_standby_is_tested_and_closed_only_if_it_does_not_answer() {
    let mut bench = Bench::new();
    for answers in [true, false] {
        bench.wait(T3 - Duration::from_millis(1));
        assert_eq!(bench.read(1), (vec![], vec![]));
        bench.wait(Duration::from_millis(1));
        assert_eq!(bench.read(1), (vec![TESTFR_ACT], vec![]));
        bench.wait(T1 - Duration::from_millis(1));
        assert_eq!(bench.read(1), (vec![], vec![]));
        if answers {
            bench.control(1, TESTFR_CON);
        }
    }
    bench.wait(Duration::from_millis(1));
    assert_eq!(bench.station.poll(bench.now, 1), Err(Broken::Silent));
}

#[test]
fn unacknowledged_data_and_wrong_numbers_close_a_link() {
    let mut bench = Bench::new();
    bench.window(|_| ());
    bench.read(0);
    bench.wait(T1);
    assert_eq!(bench.station.poll(bench.now, 0), Err(Broken::Silent));
    assert_eq!(
        Bench::new().write(0, [2, 0], &interrogation()),
        Err(Broken::OutOfSequence { got: 1, expected: 0 })
    );
    assert_eq!(Bench::new().write(0, [1, 200], &[]), Err(Broken::AckedUnsent));
    assert_eq!(Bench::new().send(1, &interrogation()), Err(Broken::NotStarted));
    let mut bench = Bench::new();
    assert_eq!((0..MAX_ANSWERS).try_for_each(|_| bench.send(0, &interrogation())), Err(Broken::Flooding));
}

#[test]
fn requests_are_acknowledged_after_eight_or_ten_seconds_while_the_window_is_full() {
    let mut bench = Bench::with(Points::default_for(0..20), false);
    let acked = bench.counts[&0][1];
    let mut ask = |number: u16| {
        bench.write(0, [number << 1, acked << 1], &interrogation()).unwrap();
        bench.read(0)
    };
    assert_eq!(ask(0).1.len(), K);
    assert_eq!(Vec::from_iter((1..10).map(|number| ask(number).0.len())), [0, 0, 0, 0, 0, 0, 0, 1, 0]);
    bench.wait(Duration::from_secs(10));
    assert_eq!(bench.read(0).0, [1]);
}

#[test]
fn only_the_link_that_started_last_gets_data_and_it_inherits_no_selection() {
    let mut bench = Bench::new();
    assert_eq!(bench.ask(&setpoint(1.0, SELECT)), [7]);
    bench.window(|_| ());
    bench.drain(0);
    bench.control(1, STARTDT_ACT);
    assert_eq!(floats(&bench.drain(1))[&POWER], (-2.0, 0));
    bench.wait(Duration::from_millis(200));
    bench.window(|it| it.window.power_w = 0.0);
    assert_eq!(bench.read(0), (vec![], vec![]));
    assert_eq!(floats(&bench.drain(1))[&POWER], (0.0, 0));
    bench.send(1, &setpoint(1.0, 0)).unwrap();
    assert_eq!((bench.drain(1)[0][2], bench.order()), (7 | NEGATIVE, None));
}

#[test]
fn a_command_is_confirmed_only_once_it_has_succeeded() {
    for (outcome, causes) in [(Outcome::Done, vec![7, 10]), (Outcome::Failed, vec![7 | NEGATIVE])] {
        let mut bench = Bench::new();
        assert_eq!((bench.ask(&setpoint(-0.1, SELECT)), bench.order()), (vec![7], None));
        assert!(bench.ask(&setpoint(-0.1, 0)).is_empty());
        assert_eq!(bench.order(), Some(((Control::Setpoint, Some(0)), -0.1)));
        bench.station.on_outcome((Control::Setpoint, Some(0)), outcome);
        assert_eq!(bench.causes(50), causes);
        assert_eq!(bench.ask(&setpoint(-0.1, 0)), [7 | NEGATIVE], "a selection serves once");
    }
}

#[test]
fn only_what_was_just_selected_is_executed() {
    let (mut bench, refused) = (Bench::new(), [7 | NEGATIVE]);
    assert_eq!(bench.ask(&request(45, 6, STOP, &[0])), refused);
    bench.ask(&setpoint(1.0, SELECT));
    assert_eq!(bench.ask(&setpoint(2.0, 0)), refused);
    bench.ask(&request(45, 6, ARM, &[SELECT | 1]));
    assert_eq!(bench.ask(&request(45, 8, ARM, &[SELECT | 1])), [9]);
    assert_eq!(bench.ask(&request(45, 6, ARM, &[1])), refused);
    bench.ask(&request(45, 6, ARM, &[SELECT | 1]));
    assert_eq!(bench.ask(&request(45, 6 | 0x80, ARM, &[1])), [refused[0] | 0x80]);
    bench.ask(&setpoint(1.0, SELECT));
    bench.wait(SELECTION);
    assert_eq!(bench.ask(&setpoint(1.0, 0)), refused);
    assert_eq!(bench.ask(&setpoint(f32::NAN, SELECT)), refused);
    assert_eq!(bench.order(), None);
}

#[test]
fn direct_setpoints_keep_their_order_and_the_cluster_says_what_it_has_clamped() {
    let (mut bench, subject) = (Bench::with(Points::default_for([0]), true), (Control::Setpoint, Some(0)));
    bench.window(|_| ());
    assert_eq!(bench.ask(&request(45, 6, ARM, &[1])), [7 | NEGATIVE]);
    bench.ask(&setpoint(3.5, 0));
    assert_eq!(bench.order(), Some((subject, 3.5)));
    bench.ask(&setpoint(2.0, 0));
    assert_eq!((bench.ask(&setpoint(-3.5, 0)), bench.order()), (vec![7 | NEGATIVE], None));
    bench.station.on_outcome(subject, Outcome::Done);
    assert_eq!(bench.order(), Some((subject, -3.5)));
    bench.station.on_outcome(subject, Outcome::Done);
    // The last is on a ramp.
    for (clamped_to_w, asked_w, expected) in [
        (None, -3_500_000, [-3.5, 0.0]),
        (Some(-3_000_000), -3_000_000, [-3.0, 1.0]),
        (None, -500_000, [-0.5, 0.0]),
    ] {
        bench.now.wall_ms += 200;
        let dispatch = Dispatched {
            test: None,
            power_w: -3_500_000,
            from: 0,
            until: 0,
            ramp_s: 0,
            streamed: true,
            clamped_to_w,
            asked_w: Some(asked_w),
        };
        bench.window(|region| region.dispatch = Some(dispatch));
        let sample =
            |address| bench.station.picture.sample(bench.now.steady, &Points::default_for([0]).0[&address]);
        assert_eq!([107, 124].map(|address| sample(address).unwrap().value), expected);
    }
}

#[test]
fn a_timed_command_and_a_clock_must_be_of_the_present() {
    let points = Points::from_csv(b"ioa,type,region,name\n51,C_SC_TA_1,,stop").unwrap();
    let mut bench = Bench::with(points, false);
    for (ms, cause) in
        [(NOON_MS - 9_000, 7), (NOON_MS - 11_000, 7 | NEGATIVE), (NOON_MS + 3_600_000, 7 | NEGATIVE)]
    {
        let time = asdu::from_ms(Some(ms), &TimeZone::UTC).to_bytes();
        assert_eq!(bench.ask(&request(58, 6, STOP, &[&[SELECT | 1][..], &time].concat())), [cause]);
        assert_eq!(bench.ask(&request(103, 6, 0, &time)), [cause]);
    }
}

#[test]
fn a_time_tag_dates_a_setpoint_but_never_before_the_last_of_its_point() {
    let points = Points::from_csv(b"ioa,type,region,name\n150,C_SE_TC_1,0,setpoint_mw").unwrap();
    let mut bench = Bench::with(points, true);
    let [first, second] = [1000, 8000].map(|behind_ms| {
        let time = asdu::from_ms(Some(NOON_MS - behind_ms), &TimeZone::UTC).to_bytes();
        bench.ask(&request(63, 6, 150, &[&[0; 5][..], &time].concat()));
        let order = bench.station.next_order().unwrap();
        bench.station.on_outcome(order.subject, Outcome::Done);
        order.date
    });
    assert_eq!(first, bench.now.steady - Duration::from_secs(1));
    assert!(second > first);
}

#[test]
fn what_the_station_lacks_is_refused_with_the_standards_cause() {
    let (mut bench, mut elsewhere) = (Bench::new(), interrogation());
    elsewhere[4] = 2;
    let mut to_all = request(45, 6, STOP, &[SELECT]);
    to_all[4..6].fill(0xFF);
    for (asdu, cause) in [
        (request(46, 6, ARM, &[1]), 44),
        (vec![102, 0x80, 5, 0, 1, 0, 101, 0, 0], 44),
        (request(100, 3, 0, &[20]), 45),
        (elsewhere, 46),
        (to_all, 46),
        (request(45, 6, 999, &[SELECT]), 47),
        (request(45, 6, SETPOINT, &[SELECT]), 47),
        (request(102, 5, SETPOINT, &[]), 47),
        (request(100, 6, 0, &[21]), 7),
    ] {
        assert_eq!(bench.ask(&asdu), [cause | NEGATIVE], "{asdu:?}");
    }
    bench.send(0, &request(102, 5, POWER, &[])).unwrap();
    assert_eq!(bench.causes(36), [5]);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn every_type_and_length_is_answered_and_nothing_unselected_is_ordered(bytes: [u8; 32], count in 0u8..3) {
        let mut bench = Bench::new();
        for (type_id, length) in (0..=255).flat_map(|type_id| (0..16).map(move |length| (type_id, length))) {
            let mut asdu = request(type_id, 6, u32::from(bytes[31]), &bytes[..length]);
            asdu[1] = count | bytes[30] & bytes[29] & 0x80;
            bench.station.commands.on_new_link();
            prop_assert!(!bench.ask(&asdu).is_empty() && bench.order().is_none());
        }
    }
}

#[test]
fn megawatts_that_are_rounded_for_a_viewer_are_not_good() {
    let mut bench = Bench::new();
    bench.window(|region| region.window.rounded_to_w = Some(100_000));
    let sample =
        |address| bench.station.picture.sample(bench.now.steady, &Points::default_for([0]).0[&address]);
    let are_good =
        [FREQUENCY, POWER, DELIVERED, COVERAGE].map(|it| sample(it).unwrap().quality == Quality::Good);
    assert_eq!(are_good, [true, false, false, true]);
}
