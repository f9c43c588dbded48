//! Gateways read the relays' registers.

use nordlicht_core::message::census::{Ask, Excerpt, Place};

use super::*;

impl World {
    /// Each of the gateways sends relay 0 the same request, and the relay's answers are returned.
    fn read(&mut self, gateways: &[u16], ask: Ask) -> Vec<(u16, Excerpt)> {
        self.now = self.now + Duration::from_millis(10);
        let (relay, mut out) = (self.relays[0].as_mut().unwrap(), Outbox::default());
        for &gateway in gateways {
            let read = CensusMessage::Read { asked: self.now, feeders: vec![ask] };
            relay.on_message(self.now, Role::Gateway.node(gateway), read, &mut out);
        }
        relay.tick(self.now, &mut out);
        let excerpts = out.0.extract_if(.., |(to, _)| to.role == Role::Gateway).map(|it| match it {
            (to, Message::Census(CensusMessage::Excerpts { feeders, .. })) => {
                (to.index, feeders.iter().next().unwrap())
            }
            other => panic!("{other:?}"),
        });
        let excerpts = excerpts.collect();
        self.post(Role::Relay.node(0), out);
        excerpts
    }

    fn read_on(&mut self, asker: u32, copied: Place) -> Excerpt {
        self.read(&[0], Ask { feeder: 0, asker, copied }).remove(0).1
    }
}

#[test]
fn a_gateway_gets_each_seat_with_the_age_of_its_hello_and_then_only_the_changes() {
    let mut world = World::new(1, &SIZES);
    world.run(1000);
    world.devices[5].is_on = false;
    world.run(70_000);
    // The relay has every seat from the other one.
    world.start(0);
    world.run(1000);
    let whole = world.read_on(0, Place::default());
    assert!(whole.covers.is_some() && whole.is_copied);
    let mut seats = Vec::from_iter(
        whole.words.iter().map(|it| (it.entry.seat, it.age_ms / 1000, it.entry.life_ms / 1000)),
    );
    seats.sort_unstable();
    assert_eq!(
        seats,
        Vec::from_iter((0..12).map(|seat| if seat == 5 { (5, 71, 0) } else { (seat, 11, 48) }))
    );

    assert!(world.read_on(0, whole.until).words.is_empty());
    [0, 1].into_iter().for_each(|index| world.greet(index));
    world.run(200);
    assert_eq!(world.read_on(0, whole.until).words.len(), 2);
}

#[test]
fn a_gateway_that_reads_both_relays_can_have_each_hello_just_once() {
    let mut world = World::new(1, &SIZES);
    world.run(1000);
    let mut out = Outbox::default();
    world.relays[1].as_mut().unwrap().tick(world.now + Duration::from_secs(1), &mut out);
    let other = out.0.iter().find_map(|(to, message)| match message {
        Message::Census(CensusMessage::Read { feeders, .. }) if to.index == 0 => Some(feeders[0].asker),
        _ => None,
    });
    assert_eq!(world.read_on(other.unwrap(), Place::default()).words.len(), 6);
}

#[test]
fn a_silent_seat_does_not_make_the_log_grow() {
    let mut world = World::new(1, &SIZES);
    world.run(1000);
    world.devices[5].is_on = false;
    for _ in 0..1000 {
        (0..5).for_each(|index| world.greet(index));
        world.run(100);
    }
    let whole = world.read_on(0, Place::default());
    assert!(whole.covers.is_some() && whole.until.position > 4096);
    assert_eq!(whole.words.len(), 12);
}

#[test]
fn gateways_that_all_restart_and_ask_without_pause_take_turns_within_one_budget() {
    let mut world = World::new(5, &[20_000]);
    world.run(600);
    let (gateways, whole) = ([0, 0, 0, 1, 2, 3, 4, 4], Ask { feeder: 0, asker: 0, copied: Place::default() });
    let answers = Vec::from_iter((0..50).map(|_| world.read(&gateways, whole)));
    assert!(answers.iter().all(|it| it.iter().map(|(_, it)| it.words.len()).sum::<usize>() <= 4096));
    let served = |gateway| answers.iter().flatten().filter(|it| it.0 == gateway).count();
    assert_eq!([0, 1, 2, 3, 4].map(served), [10; 5]);
    // Once they are dead, each gets at most one more answer.
    assert_eq!((0..50).flat_map(|_| world.read(&[], whole)).count(), 4);
    assert_eq!(world.run(600), [(20_000_000, 20_000_000)]);
}
