//! Which direct devices get which copies from a relay, and when.

use std::collections::BTreeSet;

use nordlicht_wire::{Counted, Limit};

use super::*;

const PARTNER: u16 = 1;
const NEVER: u64 = u64::MAX;

/// A tenth are mobile, 35% on cable and the rest on fibre.
fn way_down_ms(port: u16) -> u64 {
    [(2, 32), (9, 14), (20, 5)].into_iter().find(|(below, _)| port / 2 % 20 < *below).unwrap().1
}

fn is_first(port: u16) -> bool {
    port.is_multiple_of(2)
}

/// A change: when it comes in ms, its region and its activation.
type Change = (u64, u16, i16);

/// Sends to so many listeners in each region, as fast as the dispatch allows. Returns for each port when its copies left,
/// in µs, and their activations.
fn play(regions: u16, each: u16, alone_from_ms: u64, changes: &[Change]) -> Vec<Vec<(u64, i16)>> {
    play_at(0, regions, each, alone_from_ms, changes)
}

/// The same with senders that take so long for each copy.
fn play_at(
    copy_ns: u64,
    regions: u16,
    each: u16,
    alone_from_ms: u64,
    changes: &[Change],
) -> Vec<Vec<(u64, i16)>> {
    let mut dispatch = Dispatch::new(BOOT);
    for region in 0..regions {
        let shared = |port| Listener {
            is_first: is_first(port),
            partner: Some(PARTNER),
            ..listener(port, 2 * way_down_ms(port) as u8)
        };
        serve(&mut dispatch, region, (region * each..(region + 1) * each).map(shared));
    }
    let mut sent = vec![Vec::new(); usize::from(regions * each)];
    let mut busy_ns = 0;
    for us in (0..(changes.last().unwrap().0 + 200) * 1000).step_by(100) {
        let now = at(0) + Duration::from_micros(us);
        for (seq, &(_, region, activation)) in (1..).zip(changes).filter(|(_, it)| it.0 * 1000 == us) {
            let signed = activating(activation, region, Fence { epoch: Epoch(1), seq }, now);
            dispatch.push(
                now,
                signed,
                Purpose::Change,
                (us / 1000 >= alone_from_ms).then_some(PARTNER).as_slice(),
            );
        }
        busy_ns = busy_ns.max(us * 1000);
        while busy_ns < (us + 100) * 1000
            && let Some(batch) = dispatch.next_batch(now)
        {
            busy_ns += copy_ns * batch.addresses().count() as u64;
            let activation = Command::parse(&batch.signed).unwrap().head.activation();
            batch.addresses().for_each(|to| sent[usize::from(to.port())].push((us, activation)));
        }
    }
    sent
}

/// When such a command had reached all that have this relay as their first, and all others, in ms.
fn reached_ms(sent: &[Vec<(u64, i16)>], is_wanted: impl Fn(i16) -> bool) -> [u64; 2] {
    [true, false].map(|first| {
        let arrivals = (0..).zip(sent).filter(|(port, _)| is_first(*port) == first).map(|(port, copies)| {
            copies.iter().find(|copy| is_wanted(copy.1)).unwrap().0 / 1000 + way_down_ms(port)
        });
        arrivals.max().unwrap()
    })
}

/// Each region's activation is half the time of its last change, and changes every 20 ms for two seconds.
fn ramp(regions: u16) -> Vec<Change> {
    let changes = (0..100).flat_map(|step| (0..regions).map(move |region| (20 * step + 7 * region, region)));
    changes.map(|(ms, region)| (ms.into(), region, ms as i16 / 2)).collect()
}

#[test]
fn a_step_is_spread_over_its_deadline_and_overruns_no_interface_that_could_meet_it() {
    assert!(play(1, 700, NEVER, &[(0, 0, 500)]).iter().all(|copies| copies[..] == [(0, 500)]));
    let alone = (12_000, 0, 2000, 24);
    for (listeners, alone_from_ms, interface_ns, all_ms) in
        [(5000, NEVER, 4000, 48), (20_000, NEVER, 2400, 48), (60_000, NEVER, 800, 48), alone]
    {
        let mut left_us =
            Vec::from_iter(play(1, listeners, alone_from_ms, &[(0, 0, 500)]).concat().iter().map(|it| it.0));
        left_us.sort_unstable();
        assert_eq!(left_us.len(), usize::from(listeners));
        assert!(left_us[left_us.len() / 2] <= 24_000 && left_us[left_us.len() - 1] <= all_ms * 1000);
        let mut drained_ns = 0;
        for us in left_us {
            drained_ns = drained_ns.max(us * 1000) + interface_ns;
            assert!((drained_ns - us * 1000) / interface_ns < 1000, "{listeners}");
        }
    }
}

#[test]
fn a_steps_copies_go_to_slow_links_first_and_no_correction_starves_the_second_ones() {
    let [first, second] = reached_ms(&play(1, 40_000, NEVER, &[(0, 0, -533)]), |_| true);
    assert!(first <= 35 && second <= 53, "{first}, {second}");
    let corrected = play(1, 40_000, NEVER, &[(0, 0, -533), (20, 0, -561), (40, 0, -500), (80, 0, -500)]);
    let [first, second] = reached_ms(&corrected, |_| true);
    assert!(first <= 35 && second <= 56, "{first}, {second}");
    assert!(corrected.iter().all(|copies| copies.last().unwrap().1 == -500));
}

#[test]
fn a_step_goes_to_the_first_concentrators_of_all_regions_before_the_second_ones() {
    let mut dispatch = Dispatch::new(BOOT);
    for region in 0..3 {
        let concentrator = |port| Listener { is_first: is_first(port), ..listener(port, 100) };
        serve(&mut dispatch, region, (region * 200..(region + 1) * 200).map(concentrator));
        let now = at(region.into());
        dispatch.push(
            now,
            activating(500, region, Fence { epoch: Epoch(1), seq: 1 }, now),
            Purpose::Change,
            &[],
        );
    }
    let batches = Vec::from_iter(std::iter::from_fn(|| dispatch.next_batch(at(2))));
    let firsts = batches.iter().flat_map(|batch| batch.addresses()).map(|to| is_first(to.port()));
    assert!(firsts.eq([true; 300].into_iter().chain([false; 300])));
}

#[test]
fn a_relay_that_cannot_keep_the_pace_sends_a_steps_correction_before_its_second_copies() {
    let sent = play_at(1500, 1, 60_000, NEVER, &[(0, 0, -450), (20, 0, -560)]);
    let [first, second] = reached_ms(&sent, |activation| activation == -560);
    assert!(first <= 90 && second <= 160, "{first}, {second}");
}

/// How old a ramp's command gets at a device before the next arrives, of those that leave from then on.
fn oldest_ms(port: u16, copies: &[(u64, i16)], from_ms: u64) -> u64 {
    let pairs = copies.windows(2).map(|pair| (pair[1].0 / 1000, 2 * pair[0].1 as u64));
    let ages = pairs.filter(|(ms, _)| (from_ms..2000).contains(ms)).map(|(ms, signed_ms)| ms - signed_ms);
    ages.max().unwrap() + way_down_ms(port)
}

#[test]
fn direct_devices_keep_up_with_a_swing_and_at_a_small_relay_do_so_without_their_first_one() {
    for (each, second_ms) in [(2000, 85), (4000, 1100), (20_000, 1100)] {
        for (port, copies) in (0..).zip(play(3, each, NEVER, &ramp(3))) {
            let oldest_ms = oldest_ms(port, &copies, 200);
            assert!(
                oldest_ms <= if is_first(port) { 85 } else { second_ms },
                "{each}, {port}: {oldest_ms} ms"
            );
        }
    }
}

#[test]
fn the_listeners_of_a_partner_that_dies_in_a_swing_are_caught_up_like_a_step() {
    let sent = play(1, 40_000, 1000, &ramp(1));
    let reached_ms = reached_ms(&sent, |activation| activation >= 500);
    assert!(reached_ms.iter().all(|ms| *ms <= 1040), "{reached_ms:?}");
    assert!((0..).zip(&sent).all(|(port, copies)| oldest_ms(port, copies, 1040) <= 85));
}

#[test]
fn a_step_in_a_swing_waits_only_for_those_that_would_be_later_still() {
    let sent = play(1, 40_000, NEVER, &[ramp(1), vec![(1990, 0, -1000)]].concat());
    let [first, second] = reached_ms(&sent, |activation| activation < 0).map(|ms| ms - 1990);
    assert!(first <= 50 && second <= 60, "{first}, {second}");
}

#[test]
fn every_part_of_a_split_step_goes_at_a_steps_pace() {
    let mut dispatch = Dispatch::new(BOOT);
    let all = (0..40_000).map(|port| Listener { feeder: 1 + port / 20_000 * 2, ..listener(port, 10) });
    serve(&mut dispatch, 0, all);
    for feeder in [1, 3] {
        let whole = Command::parse(&activating(500, 0, Fence { epoch: Epoch(1), seq: feeder.into() }, at(0)))
            .unwrap()
            .head;
        let (head, key) = (
            CommandHead { first_feeder: feeder, last_feeder: feeder, ..whole },
            SigningKey::from_bytes(&[1; 32]),
        );
        let signed =
            Bytes::copy_from_slice(Command::sign(&head, &[], &[], &[], &key, &mut [0; MAX_DATAGRAM]));
        dispatch.push(at(0), signed, Purpose::Change, &[]);
    }
    for us in (0..=24_000).step_by(100) {
        while dispatch.next_batch(at(0) + Duration::from_micros(us)).is_some() {}
    }
    assert_eq!(dispatch.backlog(), 0);
}

#[test]
fn renewals_that_expire_unfinished_do_not_miss_the_same_listeners_each_time() {
    let (mut dispatch, mut reached) = (dispatch(), BTreeSet::new());
    for (seq, ms) in (1..=3).map(|seq| (seq, 450 * seq)) {
        dispatch.push(at(ms), command(0, 1, seq, at(ms)), Purpose::RENEWAL, &[]);
        reached.extend((0..4).map(|_| next(&mut dispatch, ms).unwrap().1));
        assert_eq!(next(&mut dispatch, ms + 400), None);
    }
    assert_eq!(reached.len(), 10);
}

#[test]
fn a_large_relay_calls_more_threads_while_it_is_behind_the_pace_of_a_step_or_a_renewal() {
    for (listeners, purpose) in
        [12_000, 60_000].into_iter().flat_map(|it| [(it, Purpose::Change), (it, Purpose::RENEWAL)])
    {
        let mut dispatch = Dispatch::new(BOOT);
        serve(&mut dispatch, 0, (0..listeners / 2).map(|port| listener(port, 10)));
        dispatch.push(at(0), command(0, 1, 1, at(0)), purpose, &[]);
        dispatch.next_batch(at(0)).unwrap();
        assert_eq!(dispatch.needs_more_than(at(0), 1), listeners > 12_000);
        while dispatch.next_batch(at(0)).is_some() {}
        assert!(!dispatch.needs_more_than(at(0), 1));
    }
}

/// A relay, and 40 direct devices that have greeted it.
struct Served {
    reception: Reception,
    dispatch: Dispatch,
    ms: u64,
}

impl Served {
    fn new(index: u16) -> Self {
        let mut served = Self { reception: reception(index), dispatch: Dispatch::new(BOOT), ms: 0 };
        (0..40).for_each(|port| served.greet(port, Hello { device: port.into(), ..Hello::default() }));
        served.ms += 2000;
        served
    }

    fn greet(&mut self, port: u16, hello: Hello) {
        self.ms += 1;
        let (now, device) = (at(self.ms), hello.device);
        let frame =
            Hello { counter: self.ms as u32, round_trip_ms: 10, ..hello }.seal(&KEY.device_key(device));
        self.reception.on_datagram(now, TIME, (address(port), Duration::ZERO, &frame), |_| ());
        self.reception.on_found(now, TIME, (device, Some(Seat { feeder: 0, index: device })), |_, _| ());
    }

    /// The ports that get the next renewal, which says something new, before a later one of another region leaves, and those that get it after.
    fn renew(&mut self, absent: &[u16]) -> [BTreeSet<u16>; 2] {
        self.ms += 630;
        let (now, later) = (at(self.ms), at(self.ms + 60));
        self.dispatch.update(self.reception.updates(now));
        serve(&mut self.dispatch, 1, [listener(u16::MAX, 100)]);
        for (region, now) in [(0, now), (1, later)] {
            self.dispatch.push(
                now,
                activating((self.ms % 997) as i16, region, Fence { epoch: Epoch(1), seq: self.ms }, now),
                Purpose::RENEWAL,
                absent,
            );
        }
        let batches = Vec::from_iter(std::iter::from_fn(|| self.dispatch.next_batch(later)));
        let mut ports = batches.iter().flat_map(|batch| batch.addresses()).map(|to| to.port());
        [ports.by_ref().take_while(|port| *port != u16::MAX).collect(), ports.collect()]
    }

    /// The ports that get it early, though it is their second relay.
    fn taken_over(&mut self, rank: u32, absent: &[u16]) -> Vec<u16> {
        let [early, _] = self.renew(absent);
        early.into_iter().filter(|port| port.count_ones() % 2 != rank).collect()
    }
}

#[test]
fn a_renewal_with_news_reaches_a_direct_device_from_one_relay_and_in_spare_time_from_the_other() {
    let [[a, b], [c, d]] = [0, 1].map(|index| Served::new(index).renew(&[]));
    assert!(a == d && b == c && a.is_disjoint(&b) && [a.len(), b.len()] == [20; 2]);
}

#[test]
fn so_it_does_behind_a_nat_that_shows_each_relay_another_port() {
    let mut other = Served::new(1);
    (0..40).for_each(|port| other.greet(1000 + 3 * port, Hello { device: port.into(), ..Hello::default() }));
    other.ms += 2000;
    let [c, d] =
        other.renew(&[]).map(|ports| BTreeSet::from_iter(ports.iter().map(|port| (port - 1000) / 3)));
    assert_eq!(Served::new(0).renew(&[]), [d, c]);
}

#[test]
fn a_relay_takes_the_place_of_a_partner_that_is_absent_or_that_several_devices_miss() {
    let mut relay = Served::new(0);
    assert_eq!([&[2], &[PARTNER]].map(|absent| relay.taken_over(0, absent).len()), [0, 20]);
    let missing = |device| Hello { device, missed: [false, true], ..Hello::default() };
    relay.greet(7, missing(7));
    relay.ms += 2000;
    assert_eq!(relay.taken_over(0, &[]), [7]);
    (0..3).for_each(|port| relay.greet(port, missing(port.into())));
    assert_eq!(relay.taken_over(0, &[]).len(), 20);
    (0..13).for_each(|port| relay.greet(port, Hello { device: port.into(), ..Hello::default() }));
    relay.ms += 2000;
    assert!(relay.taken_over(0, &[]).is_empty());
}

#[test]
fn a_concentrator_gets_every_renewal_early_from_both() {
    for mut relay in [0, 1].map(Served::new) {
        relay.greet(100, Hello { device: 100, bundled: true, ..Hello::default() });
        assert!(relay.renew(&[])[0].contains(&100));
    }
}

#[test]
fn a_new_relay_is_left_no_device_that_has_not_heard_of_it() {
    for (index, left) in [(0, 39), (1, 40)] {
        let mut relay = Served::new(index);
        place(&mut relay.reception, 2, [0, 2], 6000);
        assert_eq!(relay.renew(&[])[0].len(), 40);
        relay.greet(7, Hello { device: 7, ..Hello::default() });
        relay.ms += 2000;
        assert_eq!(relay.renew(&[])[0].len(), left);
    }
}

/// What a renewal says.
#[derive(Clone, Default)]
struct Words {
    head: CommandHead,
    clocks: Vec<u64>,
    limits: Vec<Limit>,
    counted: Vec<Counted>,
    absent: Vec<u16>,
}

impl Served {
    /// The ports that get a renewal which comes so long after the last.
    fn say(&mut self, after_ms: u64, words: &Words) -> BTreeSet<u16> {
        self.ms += after_ms;
        let (issued, fence) = (at(self.ms), Fence { seq: self.ms, ..words.head.fence });
        let head = CommandHead { fence, accept_us: 200_000 + self.ms as u32, ..words.head };
        let anchors = Vec::from_iter(words.clocks.iter().map(|&clock| Anchor { clock, issued, slack_us: 0 }));
        let (key, buffer) = (SigningKey::from_bytes(&[1; 32]), &mut [0; MAX_DATAGRAM]);
        let signed = Command::sign(&head, &anchors, &words.limits, &words.counted, &key, buffer);
        self.dispatch.update(self.reception.updates(issued));
        self.dispatch.push(issued, Bytes::copy_from_slice(signed), Purpose::RENEWAL, &words.absent);
        let batches = Vec::from_iter(std::iter::from_fn(|| self.dispatch.next_batch(issued)));
        batches.iter().flat_map(|batch| batch.addresses()).map(|to| to.port()).collect()
    }

    /// How many get each of some renewals that say the same.
    fn repeat<const COUNT: usize>(&mut self, words: &Words) -> [usize; COUNT] {
        [(); COUNT].map(|()| self.say(315, words).len())
    }
}

#[test]
fn a_good_link_gets_every_second_repeat_from_one_relay_unless_one_is_late_or_the_partner_absent() {
    let (mut relay, words) = (Served::new(0), Words::default());
    assert_eq!(relay.repeat(&words), [40, 0, 20, 0, 20]);
    assert_eq!(relay.say(400, &words).len(), 20);
    assert_eq!(relay.repeat(&Words { absent: vec![PARTNER], ..Words::default() }), [40; 3]);
}

#[test]
fn both_relays_send_all_devices_whatever_is_new_but_for_a_count_of_tickets() {
    let (limit, counted) = (Limit { feeder: 0, low: 0, high: 500 }, Counted { roll: 5, up_to: 9 });
    let (limits, counted) = (vec![limit], vec![counted, Counted::unheld(3)]);
    let usual = Words { clocks: vec![BOOT, 8], limits, counted, ..Words::default() };
    let changes: [(fn(&mut Words), _); _] = [
        (|it| it.limits[0].high = 499, 40),
        (|it| it.limits.clear(), 40),
        (|it| it.head.response = 1, 40),
        (|it| it.head.boost = 1, 40),
        (|it| it.head.quota = 1, 40),
        (|it| it.head.switched = 1, 40),
        (|it| it.head.fence.epoch = Epoch(1), 40),
        (|it| it.head.estimate_mhz = 6, 40),
        (|it| it.clocks[1] = 9, 40),
        (|it| it.counted[0].roll = 6, 40),
        (|it| it.counted[1] = Counted::unheld(4), 40),
        (|it| it.counted[0].up_to = 10, 0),
        (|it| it.head.estimate_mhz = 5, 0),
    ];
    for (place, (change, copies)) in changes.into_iter().enumerate() {
        let (mut relay, mut changed) = (Served::new(0), usual.clone());
        change(&mut changed);
        assert_eq!([&usual, &changed].map(|words| relay.say(315, words).len()), [40, copies], "{place}");
    }
}

#[test]
fn a_hello_buys_the_next_renewal_and_a_device_that_greets_out_of_turn_gets_each_from_its_first_relay_and_then_from_both()
 {
    let (mut relay, words) = (Served::new(0), Words::default());
    relay.repeat::<1>(&words);
    let mut greet_and_listen = || {
        // This is the first relay of device 3, and the second of device 4.
        [3, 4]
            .into_iter()
            .for_each(|port| relay.greet(port, Hello { device: port.into(), ..Hello::default() }));
        let sent = [(); 8].map(|()| relay.say(315, &words));
        [3, 4].map(|port| sent.each_ref().map(|ports| u8::from(ports.contains(&port))))
    };
    let bought = [1, 0, 0, 0, 0, 0, 0, 0];
    assert_eq!([greet_and_listen(), greet_and_listen()], [[[1, 1, 0, 1, 0, 1, 0, 1], bought]; 2]);
    assert_eq!(greet_and_listen(), [[1; 8], bought]);
    assert_eq!(greet_and_listen(), [[1; 8]; 2]);
}

#[test]
fn no_copy_is_saved_on_any_feeder_while_the_devices_of_one_miss_the_partner() {
    let (mut relay, words) = (Served::new(0), Words::default());
    place_regions(&mut relay.reception, 2, [0, 1], &[6000, 10]);
    assert_eq!(relay.repeat(&words), [40, 0]);
    for index in 0..4 {
        let (now, device) = (at(relay.ms), 6000 + index);
        let hello = Hello { device, boot: 1, missed: [false, true], ..Hello::default() }
            .seal(&KEY.device_key(device));
        relay.reception.on_datagram(now, TIME, (address(999), Duration::ZERO, &hello), |_| ());
        relay.reception.on_found(now, TIME, (device, Some(Seat { feeder: 1, index })), |_, _| ());
    }
    assert_eq!(relay.repeat(&words), [40; 2]);
}
