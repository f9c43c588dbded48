//! A relay's reception and dispatch, frame by frame.

#[path = "relay/fan_out.rs"]
mod fan_out;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::message::control::{ControlMessage, Listener, Purpose};
use nordlicht_core::panel::Panel;
use nordlicht_core::settings::Droop;
use nordlicht_core::{
    ClusterMap, ClusterTime, Message, Mono, NodeInfo, NodeState, Outbox, Placement, Role, Roster, Settings,
};
use nordlicht_relay::{Dispatch, Reception, Teller, Thrift, Update};
use nordlicht_wire::{
    Anchor, Command, CommandHead, Epoch, FeederRegion, Fence, Hello, MAX_DATAGRAM, MasterKey, Seat,
    SigningKey, Vote, Welcome, phase_ms,
};
use proptest::prelude::*;

const KEY: MasterKey = MasterKey([3; 32]);
const BOOT: u64 = 77;
const TIME: ClusterTime = ClusterTime(1_800_000_000_100_000);

fn address(port: u16) -> SocketAddr {
    ([127, 0, 0, 1], port).into()
}

fn at(ms: u64) -> Mono {
    Mono(10_000_000 + ms * 1000)
}

/// Relay `index` of three. Relays 0 and 1 serve the one feeder.
fn reception(index: u16) -> Reception {
    let mut reception = Reception::new(Role::Relay.node(index), BOOT, KEY);
    place(&mut reception, 1, [0, 1], 6000);
    reception
}

fn place(reception: &mut Reception, version: u64, relays: [u16; 2], meters: u32) {
    place_regions(reception, version, relays, &[meters]);
}

/// Each region has one feeder, with so many meters.
fn place_regions(reception: &mut Reception, version: u64, relays: [u16; 2], meters: &[u32]) {
    let nodes = [Role::Gateway, Role::Relay, Role::Controller, Role::Coordinator]
        .into_iter()
        .flat_map(|role| (0..3).map(move |n| role.node(n)));
    let info =
        NodeInfo { peer: address(1), public: Some(address(2)), site: String::new(), state: NodeState::Up };
    let map = ClusterMap {
        version,
        nodes: nodes.map(|node| (node, info.clone())).collect(),
        placements: vec![Placement { epoch: 1, owner: 0, copy: 1, relays }; meters.len()],
        owners: Vec::new(),
        roster_version: 1,
        settings: Settings::new(meters.len() as u16, Droop::default()),
    };
    reception.configure(&Arc::new(map), &Arc::new(Roster::numbered(meters, meters.len() as u16)));
}

fn greet(
    reception: &mut Reception,
    device: u32,
    counter: u32,
    port: u16,
    round_trip_ms: u8,
) -> Option<Welcome> {
    let (key, mut welcome) = (KEY.device_key(device), None);
    let hello = Hello { device, boot: 1, counter, round_trip_ms, ..Hello::default() }.seal(&key);
    reception.on_datagram(at(0), TIME, (address(port), Duration::ZERO, &hello), |frame| {
        welcome = Welcome::open(frame, &key).ok()
    });
    let seat = (device != 6000).then_some(Seat { feeder: 0, index: device });
    reception.on_found(at(0), TIME, (device, seat), |_, frame| welcome = Welcome::open(frame, &key).ok());
    welcome
}

/// The ports that the dispatch serves once it has the reception's updates, the most urgent first.
fn listeners(reception: &mut Reception, dispatch: &mut Dispatch, ms: u64) -> Vec<u16> {
    dispatch.update(reception.updates(at(ms)));
    ports(dispatch, ms)
}

fn ports(dispatch: &mut Dispatch, ms: u64) -> Vec<u16> {
    dispatch.lists(at(ms)).iter().flat_map(|(_, list)| list.iter()).map(|it| it.address.port()).collect()
}

fn serve(dispatch: &mut Dispatch, region: u16, all: impl IntoIterator<Item = Listener>) {
    dispatch.update(all.into_iter().map(|it| Update::Listed(region, it, Thrift::None)));
}

#[test]
fn only_a_rising_hello_is_answered_and_it_moves_only_its_own_device() {
    let (mut relay, dispatch) = (reception(0), &mut Dispatch::new(BOOT));
    assert_eq!(greet(&mut relay, 5, 2, 100, 0).unwrap().place.unwrap().seat, Seat { feeder: 0, index: 5 });
    greet(&mut relay, 6, 2, 100, 0).unwrap();
    assert_eq!(greet(&mut relay, 5, 2, 666, 0), None);
    assert_eq!(greet(&mut relay, 6000, 2, 666, 0).unwrap().place, None);
    assert_eq!(listeners(&mut relay, dispatch, 0), [100]);

    for counter in 3..1000 {
        greet(&mut relay, 6, counter, 1000 + counter as u16, 0).unwrap();
    }
    let mut ports = listeners(&mut relay, dispatch, 2000);
    ports.sort_unstable();
    assert_eq!(ports, [100, 1999]);
    assert_eq!(listeners(&mut relay, dispatch, 99_000).len(), 2);
    assert!(listeners(&mut relay, dispatch, 101_000).is_empty());
}

#[test]
fn coordinators_are_asked_in_turn_about_a_first_hello_and_not_about_the_next() {
    let (mut relay, key) = (reception(0), KEY.device_key(5));
    let hello = |counter, key: &nordlicht_wire::Key| {
        Hello { device: 5, boot: 1, counter, ..Hello::default() }.seal(key)
    };
    let asked = |relay: &mut Reception, ms| {
        let mut out = Outbox::default();
        relay.tick(at(ms), &mut out);
        out.0
            .iter()
            .filter(|(to, _)| to.role == Role::Coordinator)
            .map(|(to, _)| to.index)
            .collect::<Vec<_>>()
    };
    relay.on_datagram(at(0), TIME, (address(6), Duration::ZERO, &hello(2, &KEY.device_key(6))), |_| panic!());
    assert!(asked(&mut relay, 0).is_empty(), "it is forged");
    relay.on_datagram(at(0), TIME, (address(9), Duration::ZERO, &hello(2, &key)), |_| panic!());
    assert_eq!([0, 50, 110].map(|ms| asked(&mut relay, ms)), [vec![0], vec![], vec![1]]);

    let mut told = Vec::new();
    for _ in 0..2 {
        relay.on_found(at(120), TIME, (5, Some(Seat { feeder: 0, index: 5 })), |to, frame| {
            told.push((to.port(), Welcome::open(frame, &key).unwrap().cluster_time.0))
        });
    }
    assert_eq!(told, [(9, TIME.0 - 60_000)]);
    let mut welcomes = 0;
    relay.on_datagram(at(200), TIME, (address(9), Duration::ZERO, &hello(4, &key)), |_| welcomes += 1);
    assert_eq!((welcomes, asked(&mut relay, 400)), (1, vec![]));
}

#[test]
fn without_coordinators_a_gateway_can_tell_a_devices_seat_if_the_table_bears_it_out() {
    let (mut relay, key) = (reception(0), KEY.device_key(5));
    let mut seat_after = |index, counter| {
        relay.on_detour(at(0), (5, Some(Seat { feeder: 0, index })));
        relay.on_detour(at(0), (5, None));
        let hello = Hello { device: 5, boot: 1, counter, ..Hello::default() };
        let mut place = None;
        relay.on_datagram(at(0), TIME, (address(9), Duration::ZERO, &hello.seal(&key)), |frame| {
            place = Welcome::open(frame, &key).unwrap().place
        });
        place.map(|place| place.seat.index)
    };
    assert_eq!([seat_after(6, 2), seat_after(5, 4), seat_after(6, 6)], [None, Some(5), Some(5)]);
}

#[test]
fn only_a_device_that_has_many_neighbours_a_quick_link_and_no_vote_gets_a_long_ticket() {
    let (mut relay, mut long) = (reception(0), 0);
    place(&mut relay, 2, [0, 1], 100_000);
    // These take the invitations to vote.
    (10_000..11_100).for_each(|device| _ = greet(&mut relay, device, 1, 100, 0));
    for device in 0..600 {
        let (key, bundled) = (KEY.device_key(device), device < 500);
        let round_trip_ms = [10, 34, 64, 0][device as usize % 4];
        let hello = Hello { device, boot: 1, bundled, round_trip_ms, ..Hello::default() }.seal(&key);
        relay.on_datagram(at(0), TIME, (address(bundled.into()), Duration::ZERO, &hello), |_| ());
        relay.on_found(at(0), TIME, (device, Some(Seat { feeder: 0, index: device })), |_, frame| {
            let Some(place) = Welcome::open(frame, &key).unwrap().place else { return };
            let may_rest = (49..500).contains(&device) && device % 4 < 2 && place.rank >= Vote::NOMINAL_QUOTA;
            assert_eq!(place.ticket.unwrap().life_s, if may_rest { 120 } else { 60 }, "{device}");
            long += u32::from(may_rest);
        });
    }
    assert!((200..226).contains(&long), "{long}");
}

#[test]
fn hellos_are_shed_only_while_a_backlog_lasts() {
    let mut relay = reception(0);
    relay.on_batch(Mono(at(0).0 - 39_000), true);
    assert!(greet(&mut relay, 5, 2, 100, 0).is_some());
    relay.on_batch(at(0), false);
    relay.on_batch(Mono(at(0).0 - 40_000), true);
    assert!(greet(&mut relay, 5, 3, 100, 0).is_none());
    relay.on_batch(at(0), false);
    assert!(greet(&mut relay, 5, 3, 100, 0).is_some());
}

#[test]
fn a_relay_soon_forgets_devices_that_it_only_pointed_the_way() {
    let (mut relay, dispatch) = (reception(2), &mut Dispatch::new(BOOT));
    greet(&mut relay, 5, 2, 100, 0).unwrap();
    assert_eq!(listeners(&mut relay, dispatch, 0), [100]);
    assert!(listeners(&mut relay, dispatch, 4000).is_empty());
}

#[test]
fn a_device_that_greeted_just_before_its_feeder_moved_stays_subscribed_and_so_does_one_that_was_early() {
    for index in [0, 2] {
        let (mut relay, dispatch) = (reception(index), &mut Dispatch::new(BOOT));
        greet(&mut relay, 5, 2, 5, 10);
        place(&mut relay, 2, [2, 1], 6000);
        assert_eq!(listeners(&mut relay, dispatch, 31_000), [5]);
    }
}

#[test]
fn both_relays_serve_slow_links_first_and_start_on_different_ones() {
    let [first, second] = [0, 1].map(|index| {
        let (mut relay, dispatch) = (reception(index), &mut Dispatch::new(BOOT));
        for device in 0..40 {
            greet(&mut relay, device, 2, device as u16, if device < 32 { 10 } else { 64 });
        }
        listeners(&mut relay, dispatch, 0)
    });
    assert!(first[..8].iter().chain(&second[..8]).all(|port| *port >= 32));
    assert!(first[..4].iter().all(|port| !second[..4].contains(port)));
}

fn teller(reception: &Reception) -> Teller {
    let mut teller = Teller::new(KEY);
    teller.configure(reception.electorate());
    teller
}

/// The seats and ranks of the votes that controller 0 gets.
fn passed_on(teller: &mut Teller) -> Vec<(Seat, u8)> {
    passed_on_at(teller, TIME)
}

fn passed_on_at(teller: &mut Teller, time: ClusterTime) -> Vec<(Seat, u8)> {
    let mut out = Outbox::default();
    teller.digest(at(0), time, &mut out);
    let digests =
        out.0.iter().filter(|(to, _)| *to == Role::Controller.node(0)).map(|(_, message)| match message {
            Message::Control(ControlMessage::Digest(digest)) => digest,
            _ => panic!("not a digest"),
        });
    digests.flat_map(|digest| digest.votes()).map(|vote| (vote.seat, vote.rank)).collect()
}

#[test]
fn a_genuine_vote_is_passed_on_once_with_its_true_rank() {
    let mut relay = Reception::new(Role::Relay.node(0), BOOT, KEY);
    place(&mut relay, 1, [0, 1], 200_000);
    let (mut teller, mut ranked, mut invited) = (teller(&relay), Vec::new(), 0);
    for seat in (0..10_001)
        .map(|index| Seat { feeder: 0, index })
        .filter(|it| it.index != 6000)
        .filter(|it| phase_ms(*it) < 100)
    {
        let rank = greet(&mut relay, seat.index, 1, 100, 0).unwrap().place.unwrap().rank;
        let true_rank = Panel::of(200_000).rank(KEY.key_and_lot(seat.index).1, TIME);
        assert!(rank == true_rank || rank == true_rank / Vote::NOMINAL_QUOTA);
        invited += usize::from(rank < true_rank);
        ranked.extend((rank < u8::MAX).then_some((seat, true_rank)));
        let vote = Vote {
            seat,
            boot: 1,
            counter: 1,
            is_news: true,
            rests: false,
            window: TIME.window(),
            frequency_mhz: 49_000,
        };
        for signer in [seat.index + 1, seat.index, seat.index] {
            let frame = vote.seal(&KEY.device_key(signer));
            teller.on_datagram(at(0), TIME, (address(9), Duration::ZERO, &frame));
        }
    }
    assert_eq!(passed_on(&mut teller), ranked);
    assert_eq!(invited, 1024, "so few members vote that others are asked to");
    let asked = ranked.iter().filter(|(_, rank)| *rank < Vote::NOMINAL_QUOTA).count();
    assert!((95..155).contains(&asked), "a fortieth of 5,000, not {asked}");
}

#[test]
fn a_member_that_an_enrolment_takes_off_the_panel_is_passed_on_once_more() {
    let rank = |meters, seat: &Seat| Panel::of(meters).rank(KEY.key_and_lot(seat.index).1, TIME);
    let seat = (0..6000).rev().map(|index| Seat { feeder: 0, index });
    let seat = seat.filter(|it| phase_ms(*it) < 100).find(|it| rank(200_000, it) == u8::MAX).unwrap();
    let (mut relay, mut teller, mut ranks) = (reception(0), Teller::new(KEY), Vec::new());
    for (step, meters) in [(0, 6000), (1, 200_000), (2, 0)] {
        if meters > 0 {
            place(&mut relay, 1 + step, [0, 1], meters);
            teller.configure(relay.electorate());
            // Others take up the invitations.
            (10_000..13_000).for_each(|device| _ = greet(&mut relay, device % meters, 1, 100, 0));
        }
        let time = ClusterTime(TIME.0 + step * 200_000);
        let (window, counter) = (time.window(), 1 + step as u32);
        let vote =
            Vote { seat, boot: 1, counter, is_news: true, rests: false, window, frequency_mhz: 49_000 };
        teller.on_datagram(
            at(0),
            time,
            (address(9), Duration::ZERO, &vote.seal(&KEY.device_key(seat.index))),
        );
        ranks.extend(passed_on_at(&mut teller, time).into_iter().map(|(_, rank)| rank));
    }
    assert_eq!(ranks, [rank(6000, &seat), u8::MAX]);
}

#[test]
fn a_vote_and_a_hello_that_come_together_both_count_whichever_half_gets_them() {
    let (seat, key) =
        ((0..).map(|index| Seat { feeder: 0, index }).find(|it| phase_ms(*it) < 100).unwrap(), KEY);
    let (key, window) = (key.device_key(seat.index), TIME.window());
    let vote =
        Vote { seat, boot: 1, counter: 1, is_news: false, rests: false, window, frequency_mhz: 50_000 };
    let hello = Hello { device: seat.index, boot: 1, counter: 4, ..Hello::default() };
    let (vote, hello) = (&vote.seal(&key)[..], &hello.seal(&key)[..]);
    for datagram in [[vote, hello].concat(), [hello, vote].concat()] {
        let (mut relay, mut welcomes, mut report) = (reception(0), 0, Default::default());
        greet(&mut relay, seat.index, 2, 9, 0).unwrap();
        let (mut teller, arrival) = (teller(&relay), (address(9), Duration::ZERO, &datagram[..]));
        if Teller::takes(&datagram) {
            teller.on_datagram(at(0), TIME, arrival);
        } else {
            relay.on_datagram(at(0), TIME, arrival, |_| welcomes += 1);
        }
        relay.votes.arrivals(at(0)).for_each(|arrival| teller.on_datagram(at(0), TIME, arrival));
        relay.on_heard(at(0), TIME, std::mem::take(&mut teller.heard), |_, _| welcomes += 1);
        relay.add_counters(at(0), &mut report);
        assert_eq!((passed_on(&mut teller).len(), welcomes, report.counters["relay_votes"]), (1, 1, 1));
    }
}

fn command(region: u16, epoch: u64, seq: u64, issued: Mono) -> Bytes {
    activating(0, region, Fence { epoch: Epoch(epoch), seq }, issued)
}

fn activating(activation: i16, region: u16, fence: Fence, issued: Mono) -> Bytes {
    let head = CommandHead {
        region,
        last_feeder: 9,
        fence,
        response: activation,
        accept_us: 400_000,
        ..Default::default()
    };
    signed(&head, issued)
}

fn signed(head: &CommandHead, issued: Mono) -> Bytes {
    let anchor = Anchor { clock: BOOT, issued, slack_us: 0 };
    Bytes::copy_from_slice(Command::sign(
        head,
        &[anchor],
        &[],
        &[],
        &SigningKey::from_bytes(&[1; 32]),
        &mut [0; MAX_DATAGRAM],
    ))
}

fn listener(port: u16, round_trip_ms: u8) -> Listener {
    Listener { address: address(port), feeder: 0, round_trip_ms, is_first: true, partner: None }
}

/// Two regions of 320 listeners.
fn dispatch() -> Dispatch {
    let mut dispatch = Dispatch::new(BOOT);
    for region in 0..2 {
        serve(&mut dispatch, region, (0..320).map(|port| listener(port, 10)));
    }
    dispatch
}

/// The next batch's sequence number and first port.
fn next(dispatch: &mut Dispatch, ms: u64) -> Option<(u64, u16)> {
    let batch = dispatch.next_batch(at(ms))?;
    Some((Command::parse(&batch.signed).unwrap().head.fence.seq, batch.addresses().next().unwrap().port()))
}

#[test]
fn a_changed_order_overtakes_renewals_and_replaces_its_own() {
    let mut dispatch = dispatch();
    dispatch.push(at(0), command(0, 1, 1, at(0)), Purpose::RENEWAL, &[]);
    dispatch.push(at(0), command(1, 1, 2, at(0)), Purpose::RENEWAL, &[]);
    assert_eq!(next(&mut dispatch, 0), Some((1, 0)));
    dispatch.push(at(1), command(1, 1, 3, at(1)), Purpose::Change, &[]);
    let sent: Vec<u64> = (1..).map_while(|ms| next(&mut dispatch, ms)).map(|(seq, _)| seq).collect();
    assert_eq!(sent, [[3; 10].as_slice(), &[1; 9]].concat());
}

#[test]
fn a_split_command_is_no_more_work_than_a_whole_one() {
    let mut dispatch = Dispatch::new(BOOT);
    serve(&mut dispatch, 0, (0..1280).map(|port| Listener { feeder: port % 40, ..listener(port, 10) }));
    for feeder in 0..40 {
        let (fence, accept_us) = (Fence { epoch: Epoch(1), seq: 1 + u64::from(feeder) }, 400_000);
        let head =
            CommandHead { first_feeder: feeder, last_feeder: feeder, fence, accept_us, ..Default::default() };
        dispatch.push(at(0), signed(&head, at(0)), Purpose::Change, &[]);
    }
    assert_eq!(dispatch.backlog(), 1280);
    let batches = Vec::from_iter((1..).map_while(|ms| dispatch.next_batch(at(ms))));
    assert_eq!(batches.len(), 40);
    for batch in batches {
        let feeder = Command::parse(&batch.signed).unwrap().head.first_feeder;
        assert_eq!(batch.addresses().filter(|it| it.port() % 40 == feeder).count(), 32);
    }
}

#[test]
fn fan_outs_that_never_finish_show_how_long_they_have_taken() {
    let (mut dispatch, mut report) = (dispatch(), Default::default());
    dispatch.push(at(10_000), command(0, 1, 1, at(10_000)), Purpose::Change, &[]);
    dispatch.push(at(10_125), command(0, 1, 2, at(10_125)), Purpose::Change, &[]);
    dispatch.add_counters(at(10_125), &mut report);
    assert_eq!(report.gauges.get("loop_fan_out_seconds"), Some(&0.125));
    assert!(next(&mut dispatch, 10_625).is_none());
    dispatch.add_counters(at(10_625), &mut report);
    assert_eq!(report.gauges.get("loop_fan_out_seconds"), Some(&0.5));
}

#[test]
fn borrowed_listeners_get_one_copy_each_until_the_loan_ends() {
    let mut dispatch = dispatch();
    dispatch.borrow(at(0), 0, [5, 900, 900].map(|port| listener(port, 90)));
    dispatch.push(at(0), command(0, 1, 1, at(0)), Purpose::Change, &[]);
    assert_eq!((dispatch.backlog(), next(&mut dispatch, 0)), (321, Some((1, 900))));
    dispatch.push(at(43_000), command(0, 1, 2, at(43_000)), Purpose::Change, &[]);
    assert_eq!(dispatch.backlog(), 320);
}

#[test]
fn a_relay_lends_what_it_has_borrowed_and_whoever_has_greeted_it_since() {
    let mut dispatch = Dispatch::new(BOOT);
    dispatch.borrow(at(0), 0, [listener(1, 90)]);
    assert_eq!(ports(&mut dispatch, 0), [1]);
    serve(&mut dispatch, 0, [listener(2, 50)]);
    assert_eq!([1, 43_000].map(|ms| ports(&mut dispatch, ms)), [vec![1, 2], vec![2]]);
}

#[test]
fn stale_commands_are_not_sent() {
    let mut dispatch = dispatch();
    dispatch.push(at(0), command(0, 2, 5, at(0)), Purpose::Change, &[]);
    dispatch.push(at(0), command(0, 2, 4, at(0)), Purpose::Change, &[]);
    dispatch.push(at(0), command(0, 1, 9, at(0)), Purpose::Change, &[]);
    assert_eq!(dispatch.backlog(), 320);
    assert_eq!(next(&mut dispatch, 399), Some((5, 0)));
    assert_eq!(next(&mut dispatch, 400), None);
}

#[test]
fn commands_that_come_faster_than_they_can_be_sent_still_reach_everyone() {
    for batches_per_command in [2, 4, 6, 9] {
        let (mut dispatch, mut last_served) = (dispatch(), [0; 10]);
        for seq in 1..200 {
            let ms = seq * 40;
            dispatch.push(at(ms), command(0, 1, seq, at(ms)), Purpose::Change, &[]);
            for _ in 0..batches_per_command {
                last_served[usize::from(next(&mut dispatch, ms).unwrap().1 / 32)] = ms;
            }
            assert!(
                last_served.iter().all(|served| ms - served < 900),
                "{batches_per_command}: {last_served:?}"
            );
        }
    }
}

proptest! {
    #[test]
    fn garbage_changes_nothing(kind in 0u8..16, rest in proptest::collection::vec(any::<u8>(), 0..200)) {
        let bytes = [&[kind << 4], &rest[..]].concat();
        let (mut relay, mut dispatch) = (reception(0), dispatch());
        let (mut teller, arrival) = (teller(&relay), (address(9), Duration::ZERO, &bytes[..]));
        relay.on_datagram(at(0), TIME, arrival, |_| panic!("garbage was answered"));
        teller.on_datagram(at(0), TIME, arrival);
        dispatch.push(at(0), bytes.into(), Purpose::Change, &[]);
        prop_assert!(passed_on(&mut teller).is_empty() && relay.updates(at(0)).is_empty() && dispatch.backlog() == 0);
    }
}

#[test]
fn every_one_of_many_regions_gets_its_listeners_and_loses_them() {
    let mut relay = Reception::new(Role::Relay.node(0), BOOT, KEY);
    place_regions(&mut relay, 1, [0, 1], &[1; 500]);
    for device in 0..500 {
        let hello = Hello { device, boot: 1, counter: 1, ..Hello::default() };
        relay.on_datagram(
            at(0),
            TIME,
            (address(100), Duration::ZERO, &hello.seal(&KEY.device_key(device))),
            |_| (),
        );
        relay.on_found(at(0), TIME, (device, Some(Seat { feeder: device as u16, index: 0 })), |_, _| ());
    }
    let mut dispatch = Dispatch::new(BOOT);
    dispatch.update(relay.updates(at(0)));
    assert!(
        dispatch.lists(at(0)).iter().map(|(region, list)| (*region, list.len())).eq((0..500).zip([1; 500]))
    );
    assert!(listeners(&mut relay, &mut dispatch, 100_000).is_empty());
}

#[test]
fn it_tells_a_feeders_region_and_answers_no_answer() {
    let mut relay = Reception::new(Role::Relay.node(0), BOOT, KEY);
    place_regions(&mut relay, 1, [0, 1], &[1; 3]);
    let (asked, mut answers) = ([(2, None), (3, None), (1, Some(1))], Vec::new());
    let datagram = asked.map(|(feeder, region)| FeederRegion { feeder, region }.frame()).concat();
    relay.on_datagram(at(0), TIME, (address(100), Duration::ZERO, &datagram), |frame| {
        answers.push(FeederRegion::parse(frame).unwrap())
    });
    assert_eq!(answers, [FeederRegion { feeder: 2, region: Some(2) }]);
}
