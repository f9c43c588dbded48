//! What a controller must fetch to keep its leases.

use std::sync::Arc;

use nordlicht_core::message::admin::Order;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::products::{Booking, Product, Quarter, Schedules};
use nordlicht_core::{Message, Mono, Outbox, Role};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::world::{World, founding};

fn booking(region: u16, first: u32, count: u32, watts: i64) -> Booking {
    let quarters = Quarter(first)..Quarter(first + count);
    Booking { region, product: Product::FcrN, quarters, watts, trigger: None, droop: None }
}

fn this_quarter(world: &World) -> u32 {
    Quarter::of(world.state.cluster.as_ref().unwrap().catalogue.founded).0
}

#[test]
fn an_order_is_needed_in_its_own_regions_and_two_at_once_in_all() {
    let mut world = World::start(founding(2, 2, 4, 2));
    let manual = Order::Manual { region: Some(1), activation: 5, for_s: 60 };
    let bookings = vec![booking(0, this_quarter(&world), 9, 1)];
    for (orders, needed) in [
        (vec![manual.clone(), Order::ClearManual { region: Some(1) }], [true, true]),
        (vec![manual], [false, true]),
        (vec![Order::Schedule { bookings }], [true, false]),
        (vec![Order::FeederLimit { feeder: 3, limit_w: Some(9000) }], [false, true]),
        (vec![Order::FeederLimit { feeder: 3, limit_w: None }], [false, true]),
        (vec![Order::DefaultLimit { w_per_device: 9000 }], [true, true]),
        (vec![Order::EmergencyStop { stop: true }], [true, true]),
    ] {
        let old = Arc::clone(&world.state);
        orders.iter().for_each(|order| _ = world.order(order.clone()).unwrap());
        assert_eq!([0, 1].map(world.state.changes_since(&old)), needed, "{orders:?}");
    }
}

#[test]
fn one_changed_quarter_of_a_long_schedule_travels_alone() {
    let mut world = World::start(founding(2, 2, 4, 2));
    let (first, me, source) = (this_quarter(&world), Role::Aggregator.node(0), Role::Coordinator.node(0));
    let bookings = (0..500).map(|it| booking(0, first + it, 1, 1_000_000 + i64::from(it))).collect();
    world.order(Order::Schedule { bookings }).unwrap();
    world.run(500);
    let mut member = world.members.remove(&me).unwrap();
    world.order(Order::Schedule { bookings: vec![booking(0, first + 8, 1, 7)] }).unwrap();

    let (now, [mut asked, mut answered]) = (Mono(1 << 60), [(); 2].map(|()| Outbox::default()));
    member.on_message(now, source, MemberMessage::Changed { map_version: world.map().version }, &mut asked);
    let coordinator = world.coordinators.get_mut(&0).unwrap();
    asked.0.into_iter().for_each(|(_, message)| coordinator.on_message(now, me, message, &mut answered));
    let Some((_, Message::Member(answer))) = answered.0.pop() else { panic!("no answer") };
    assert!(postcard::to_stdvec(&answer).unwrap().len() < 300);
    member.on_message(now, source, answer, &mut answered);
    assert_eq!(**member.map().unwrap(), *world.map());
}

#[test]
fn amendments_lead_from_any_schedules_to_any_others() {
    let (rng, mut all) = (&mut SmallRng::seed_from_u64(1), vec![Schedules::default()]);
    for _ in 0..500 {
        let (region, first, count) =
            (rng.random_range(0..3), rng.random_range(0..40), rng.random_range(1..40));
        let (row, mut new) =
            (booking(region, first, count, rng.random_range(0..3)), all[all.len() - 1].clone());
        match rng.random() {
            true => new = new.with(Quarter(rng.random_range(0..5)), &[row]).unwrap(),
            false => new.clear(Some(region), &row.quarters),
        }
        let old = &all[rng.random_range(0..all.len())];
        assert_eq!(old.clone().amended(&new.amendments_since(old)).as_ref(), Some(&new));
        all.push(new);
    }
}
