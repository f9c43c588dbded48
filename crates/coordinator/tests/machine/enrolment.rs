//! Enrolment, against a plain map from device to feeder.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_coordinator::state::Command;
use nordlicht_core::message::admin::{Order, Refusal, Reply, Row};
use nordlicht_core::{ClusterTime, Mono, Role};
use nordlicht_wire::Seat;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::world::{WALL_US, World, founding};

fn enrol(world: &mut World, rows: &[Row]) -> Result<Reply, Refusal> {
    let (upload, parts) = (world.now, rows.chunks(40));
    for (part, rows) in (0..).zip(parts.clone()) {
        // The second is a retry under a new id.
        for id in [0, 1].map(|retry| (upload << 16) + 2 * u64::from(part) + retry) {
            world.commit(&Command::Stage {
                id,
                at: ClusterTime(WALL_US + world.now),
                upload,
                part,
                rows: Arc::new(rows.to_vec()),
            });
        }
    }
    let reply = world.order(Order::Enrol { upload, parts: parts.len() as u32 });
    world.run(400);
    reply
}

#[test]
fn random_changes_keep_seats_and_coverage_true() {
    let (mut world, mut rng) = (World::start(founding(3, 2, 3, 2)), StdRng::seed_from_u64(1));
    let first = world.roster().clone();
    let mut model: BTreeMap<u32, u16> =
        (0..20_000).filter_map(|device| Some((device, first.seat(device)?.feeder))).collect();
    let mut revoked = BTreeSet::new();
    for _ in 0..30 {
        let (old, start) = (world.roster().clone(), rng.random_range(12_000..14_000));
        let count =
            |model: &BTreeMap<u32, u16>, feeder| model.values().filter(|&&on| on == feeder).count() as u32;
        let counts_before = [0, 1, 2].map(|feeder| count(&model, feeder));
        let rows: Vec<Row> = (start..start + 200)
            .map(|device| {
                let feeder = (device / 7 + start) as u16 % 3;
                match (model.insert(device, feeder), rng.random_range(0..4)) {
                    (None, _) if revoked.contains(&device) => Row::Reinstate { device, feeder, region: None },
                    (None, _) => Row::Enrol { device, feeder, region: None },
                    (Some(_), 0) => {
                        revoked.insert(device);
                        Row::Revoke { device: model.remove_entry(&device).unwrap().0 }
                    }
                    (Some(_), _) => Row::Move { device, feeder, region: None },
                }
            })
            .collect();
        let now = world.coordinators[&0].time(Mono(world.now)).unwrap();
        let Ok(Reply::Enrolled { from, .. }) = enrol(&mut world, &rows) else { panic!("refused") };
        assert!((1800..2600).contains(&(from.start_ms() - now.ms())));

        let roster = world.members[&Role::Gateway.node(0)].roster().unwrap();
        for device in 11_000..15_000 {
            assert_eq!(roster.seat(device).map(|seat| seat.feeder), model.get(&device).copied());
        }
        for (feeder, roll) in (0..).zip(roster.feeders()) {
            assert_eq!(roll.enrolled(from), count(&model, feeder));
            assert_eq!(roll.enrolled(from.minus(1)), counts_before[usize::from(feeder)]);
            let seats = (0..old.roll(feeder).unwrap().seats()).map(|index| Seat { feeder, index });
            seats.for_each(|seat| assert_eq!(roster.device(seat), old.device(seat)));
        }
    }
}

#[test]
fn one_bad_row_changes_nothing_and_each_is_named() {
    let mut world = World::start(founding(3, 2, 3, 2));
    let (version, region) = (world.map().version, None);
    let rows = [
        Row::Enrol { device: u32::MAX, feeder: 0, region },
        Row::Enrol { device: 0, feeder: 1, region },
        Row::Move { device: 900_001, feeder: 1, region },
        Row::Revoke { device: 900_002 },
        Row::Revoke { device: u32::MAX },
        Row::Enrol { device: 900_003, feeder: 3, region },
        Row::Enrol { device: 900_004, feeder: 9, region: Some(0) },
        Row::Enrol { device: 900_005, feeder: 1, region: Some(0) },
    ];
    let Err(Refusal::BadRows { count, first }) = enrol(&mut world, &rows) else { panic!("accepted") };
    assert_eq!((count, first.iter().map(|(row, _)| *row).collect::<Vec<_>>()), (7, (1..8).collect()));
    assert_eq!(first[0].1, "device 0 is enrolled on feeder 0; move it");
    assert_eq!(world.map().version, version);
    assert!(matches!(world.order(Order::Enrol { upload: 5, parts: 2 }), Err(Refusal::Conflict(_))));
}

#[test]
fn new_feeders_and_regions_are_placed_and_reach_the_nodes() {
    let mut world = World::start(founding(3, 2, 3, 2));
    let rows = [(4, 2), (3, 0)].map(|(feeder, region)| Row::Enrol {
        device: u32::MAX - u32::from(region),
        feeder,
        region: Some(region),
    });
    enrol(&mut world, &rows).unwrap();
    let member = &world.members[&Role::Relay.node(1)];
    let (map, roster) = (member.map().unwrap(), member.roster().unwrap());
    assert_eq!((map.placements.len(), map.settings.regions.len(), roster.roll(4).unwrap().region), (5, 3, 2));
    assert_eq!(roster.seat(u32::MAX), Some(Seat { feeder: 3, index: 0 }));
    assert!(map.gateway_addresses(4).is_some_and(|pair| pair[0] != pair[1]));
}

#[test]
fn nodes_fetch_only_the_feeders_that_changed_until_their_index_is_due() {
    let mut world = World::start(founding(3, 2, 3, 2));
    let held = |world: &World| world.members[&Role::Relay.node(0)].roster().unwrap().clone();
    for (devices, is_patched) in
        [(900_000..909_000, true), (910_000..919_000, false), (920_000..920_001, true)]
    {
        let old = held(&world);
        let rows: Vec<_> =
            devices.clone().map(|device| Row::Enrol { device, feeder: 1, region: None }).collect();
        enrol(&mut world, &rows).unwrap();
        let new = held(&world);
        assert_eq!(new.feeders(), world.roster().feeders());
        assert!((900_000..921_000).all(|device| new.seat(device) == world.roster().seat(device)));
        assert!(new.seat(devices.start).is_some());
        // Pages are copies, and a patch leaves the other feeders as they are.
        assert_eq!(new.feeders()[0].runs.is_shared_with(&old.feeders()[0].runs), is_patched);
    }
}
