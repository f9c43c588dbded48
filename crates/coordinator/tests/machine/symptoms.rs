//! What placement does about gateways that run but ail, and what it leaves alone.

use std::collections::BTreeSet;

use nordlicht_core::message::admin::Order;
use nordlicht_core::message::member::GatewayReport;
use nordlicht_core::{ClusterMap, Mono, Outbox, Role, Roster};

use crate::placement::{assert_at_rest, assert_even, gateway, holds_anything, owned};
use crate::world::{World, founding};

#[test]
fn a_failed_or_slow_disk_loses_its_feeders_and_is_retried_ever_more_rarely() {
    for failed in [true, false] {
        let mut world = World::start(founding(4, 2, 120, 3));
        world.ailment = Box::new(move |index, _, report| {
            if index == 0 {
                (report.disk_failed, report.commit_ms) = (failed, if failed { 2 } else { 500 });
            }
        });
        world.run(1600);
        assert!(!holds_anything(&world, 0));
        let mut trials = 0;
        for _ in 0..600 {
            let held = holds_anything(&world, 0);
            world.run(200);
            trials += usize::from(!held && holds_anything(&world, 0));
        }
        assert!((1..=4).contains(&trials), "{trials} trials in two minutes");
        world.ailment = Box::new(|_, _, _| {});
        world.run(200_000);
        assert_even(&owned(&world), 4, 0.15);
    }
}

#[test]
fn a_slow_disk_keeps_its_feeders_while_the_others_are_busy_unless_it_stalls() {
    for (commit_ms, keeps) in [(500, true), (2500, false)] {
        let mut world = World::start(founding(4, 2, 120, 3));
        world.ailment = Box::new(move |index, _, report| {
            (report.busy, report.load, report.commit_ms) = (0.7, 0.7, if index == 0 { commit_ms } else { 2 });
        });
        world.run(3000);
        assert_eq!((holds_anything(&world, 0), world.moves == 0), (keeps, keeps));
    }
}

#[test]
fn what_ails_every_gateway_moves_nothing() {
    let mut world = World::start(founding(4, 2, 120, 3));
    world.ailment = Box::new(|index, map, report| {
        (report.busy, report.load, report.commit_ms) = (1.0, 1.0, 400 + 100 * u32::from(index));
        report.owned.iter_mut().for_each(|feeder| feeder.offered_per_s *= 10 + u32::from(index));
        report.strays = (0..)
            .zip(&map.placements)
            .filter(|(_, placement)| placement.copy == index)
            .map(|(feeder, _)| (feeder, 900))
            .collect();
        report.unreachable = vec![Role::Aggregator.node(0), gateway((index + 1) % 4)];
    });
    world.run(20_000);
    assert_eq!(world.moves, 0);
}

#[test]
fn hot_feeders_leave_a_saturated_gateway_and_stay_where_they_go() {
    for useful in [true, false] {
        let mut world = World::start(founding(4, 2, 240, 3));
        let on_first = (0..).zip(&world.map().placements).filter(|(_, placement)| placement.owner == 0);
        let hot: BTreeSet<u16> = on_first.map(|(feeder, _)| feeder).take(16).collect();
        let capacity = owned(&world)[&0] as f32 * 5.0 * 3.2;
        let busiest = std::rc::Rc::new(std::cell::Cell::new(0.0_f32));
        let seen = busiest.clone();
        world.ailment = Box::new(move |_, _, report| {
            for feeder in report.owned.iter_mut().filter(|feeder| hot.contains(&feeder.feeder)) {
                feeder.offered_per_s *= 8;
                feeder.accepted_per_s *= if useful { 8 } else { 1 };
            }
            report.busy = (report.owned.iter().map(|feeder| feeder.offered_per_s as f32).sum::<f32>()
                / capacity)
                .min(1.0);
            report.load = report.busy;
            seen.set(seen.get().max(report.busy));
        });
        world.run(5000);
        assert_eq!(busiest.replace(0.0), 1.0);
        world.run(40_000);
        assert!(busiest.get() < 0.9, "still saturated, or again");
        assert_at_rest(&mut world);
    }
}

#[test]
fn gateways_that_cannot_reach_each_other_are_not_paired() {
    for apart in [&[1][..], &[1, 2, 3]] {
        let mut world = World::start(founding(4, 2, 120, 3));
        let is_cut = move |a: u16, b: u16| a.min(b) == 0 && apart.contains(&a.max(b));
        world.ailment = Box::new(move |index, map, report| {
            let copies = map
                .placements
                .iter()
                .filter(|placement| placement.owner == index)
                .map(|placement| placement.copy);
            report.unreachable = copies.filter(|&copy| is_cut(index, copy)).map(gateway).collect();
        });
        world.run(2000);
        assert!(world.map().placements.iter().all(|placement| !is_cut(placement.owner, placement.copy)));
    }
}

/// A device sends its first join when it has had no ack for a second.
fn go_deaf_until_devices_notice(world: &mut World) {
    world.ailment = Box::new(|index, _, report| {
        report.owned.iter_mut().filter(|_| index == 0).for_each(|feeder| feeder.offered_per_s = 0);
    });
    world.run(1000);
}

#[test]
fn a_gateway_cut_off_from_devices_or_aggregators_owns_nothing() {
    for (cut, within_ms) in [("deaf", 1500), ("mute", 5000), ("aggregators", 1600)] {
        let mut world = World::start(founding(3, 2, 60, 3));
        if cut == "deaf" {
            go_deaf_until_devices_notice(&mut world);
        }
        world.ailment = Box::new(move |index, map, report| match (cut, index) {
            ("aggregators", 0) => report.unreachable = vec![Role::Aggregator.node(0)],
            ("deaf", 0) => report.owned.iter_mut().for_each(|feeder| feeder.offered_per_s = 0),
            ("deaf" | "mute", _) => {
                let orphans = (0..)
                    .zip(&map.placements)
                    .filter(|(_, placement)| (placement.owner, placement.copy) == (0, index));
                report.strays = orphans.map(|(feeder, _)| (feeder, 500)).collect();
            }
            _ => {}
        });
        world.run(within_ms);
        assert!(!owned(&world).contains_key(&0), "{cut}");
    }
}

#[test]
fn silent_feeders_do_not_hide_a_gateway_that_is_cut_off_from_the_rest() {
    for (deaf, within_ms) in [(true, 1500), (false, 5000)] {
        let mut world = World::start(founding(3, 2, 60, 3));
        let active = world.map().placements.iter().position(|placement| placement.owner == 0).unwrap() as u16;
        if deaf {
            go_deaf_until_devices_notice(&mut world);
        }
        world.ailment = Box::new(move |index, map, report| {
            let unheard = report.owned.iter_mut().filter(|it| index == 0 && (deaf || it.feeder != active));
            unheard.for_each(|feeder| feeder.offered_per_s = 0);
            if map.placement(active).is_some_and(|placement| (placement.owner, placement.copy) == (0, index))
            {
                report.strays = vec![(active, 500)];
            }
        });
        world.run(within_ms);
        assert_ne!(world.map().placement(active).unwrap().owner, 0, "deaf: {deaf}");
    }
}

#[test]
fn a_gateway_that_was_lately_out_of_reach_is_better_than_no_copy() {
    let mut world = World::start(founding(3, 2, 30, 3));
    world.ailment =
        Box::new(|index, _, report| report.unreachable.extend((index != 0).then_some(gateway(0))));
    world.run(2000);
    world.ailment = Box::new(|_, _, _| {});
    assert!(!holds_anything(&world, 0));
    world.kill(gateway(1));
    world.run(600);
    assert!(!holds_anything(&world, 1));
}

/// Two gateways' links are full: acks and copies are lost, and devices look elsewhere. Then a third returns, idle.
#[test]
fn congestion_does_not_pile_every_feeder_on_a_gateway_that_returns() {
    for busy in [0.3, 0.75] {
        let mut world = World::start(founding(3, 2, 240, 3));
        world.kill(gateway(2));
        world.run(1000);
        world.ailment = Box::new(move |index, map, report| {
            report.strays = (0..)
                .zip(&map.placements)
                .filter(|(_, placement)| placement.owner != index)
                .map(|(feeder, _)| (feeder, 900))
                .collect();
            report.owned.iter_mut().for_each(|feeder| feeder.agreed = false);
            if !report.owned.is_empty() {
                (report.busy, report.load) = (busy, busy);
                let copies = map.placements.iter().filter(|placement| placement.owner == index);
                report.unreachable = copies.map(|placement| gateway(placement.copy)).collect();
            }
        });
        world.run(10_000);
        let moves = world.moves;
        world.boot(gateway(2));
        for _ in 0..60 {
            world.run(1000);
            let owned = owned(&world);
            assert!(owned.values().all(|&seats| 3 * seats <= 2 * owned.values().sum::<u32>()), "{owned:?}");
        }
        // While the two seem idle, they can't be told from two that are cut off from each other.
        assert!(world.moves - moves <= if busy < 0.5 { 240 } else { 0 }, "{} moves", world.moves - moves);
    }
}

#[test]
fn busy_gateways_that_stay_cut_off_from_each_other_are_parted_before_devices_drop_readings() {
    let mut world = World::start(founding(3, 2, 60, 3));
    let are_paired = |map: &ClusterMap| map.placements.iter().any(|it| it.owner + it.copy == 1);
    world.kill(gateway(2));
    world.run(1000);
    world.ailment = Box::new(move |index, map, report| {
        (report.busy, report.load) = (0.75, 0.75);
        report.unreachable.extend((index < 2 && are_paired(map)).then(|| gateway(1 - index)));
    });
    world.run(2000);
    world.boot(gateway(2));
    world.run(125_000);
    let paired_s = (0..240).filter(|_| (world.run(1000), are_paired(world.map())).1).count();
    assert!(paired_s < 24, "{paired_s} s");
}

#[test]
fn joins_from_before_a_fleet_fell_silent_do_not_make_its_gateway_deaf() {
    for phase_ms in (0..1000).step_by(250) {
        let mut world = World::start(founding(3, 2, 3, 3));
        world.run(5000 + phase_ms);
        world.ailment = Box::new(|index, map, report| {
            report.strays.extend((map.placements[0].copy == index).then_some((0, 4000)));
        });
        world.run(500);
        world.ailment = Box::new(|_, _, report| {
            report.owned.iter_mut().for_each(|it| (it.offered_per_s, it.accepted_per_s) = (0, 0));
        });
        world.run(5000);
        assert_eq!(world.moves, 0, "at {phase_ms} ms");
    }
}

#[test]
fn a_gateway_too_busy_to_read_its_socket_is_not_taken_for_deaf() {
    let mut world = World::start(founding(3, 2, 60, 3));
    world.ailment = Box::new(|index, map, report| {
        (report.busy, report.load) = (1.0, 1.0);
        report.owned.iter_mut().filter(|_| index == 0).for_each(|feeder| feeder.offered_per_s = 0);
        report.strays = (0..).zip(&map.placements).map(|(feeder, _)| (feeder, 500)).collect();
    });
    world.run(5000);
    assert_eq!(world.moves, 0);
}

#[test]
fn a_few_joins_from_feeders_that_have_fallen_silent_move_nothing() {
    let mut world = World::start(founding(3, 2, 60, 3));
    world.run(5000);
    world.ailment = Box::new(|index, map, report| {
        for feeder in report.owned.iter_mut().filter(|_| index == 0) {
            (feeder.offered_per_s, feeder.accepted_per_s) = (0, 0);
        }
        let owned_by_first = (0..).zip(&map.placements).filter(|(_, placement)| placement.owner == 0);
        report.strays = owned_by_first.map(|(feeder, _)| (feeder, 10)).filter(|_| index != 0).collect();
    });
    world.run(30_000);
    assert_eq!(world.moves, 0);
}

#[test]
fn devices_that_miss_their_acks_in_a_silent_fleet_do_not_make_a_gateway_deaf() {
    // Many whose retries arrive every 1.5 s, and two that lose every second one.
    for (feeders, joins_per_s, reports_between_retries) in [(20, 500, 6), (1, 8, 12)] {
        let mut small = (*founding(3, 2, 0, 3)).clone();
        small.roster = Roster::numbered(&[joins_per_s; 60], 3);
        let (mut world, reports) = (World::start(small.into()), std::cell::Cell::new(0));
        world.ailment = Box::new(move |index, map, report| {
            reports.set(reports.get() + u32::from(index == 0));
            let retries = u32::from(index == 0 && reports.get().is_multiple_of(reports_between_retries));
            report.owned.iter_mut().for_each(|it| (it.offered_per_s, it.accepted_per_s) = (4 * retries, 0));
            let owned_by_first = (0..).zip(&map.placements).filter(|(_, it)| it.owner == 0 && index != 0);
            report.strays = owned_by_first.map(|(feeder, _)| (feeder, joins_per_s)).take(feeders).collect();
        });
        world.run(3500);
        assert_eq!(world.moves, 0, "with {joins_per_s} joins a second");
    }
}

#[test]
fn a_fleet_that_sends_only_joins_moves_nothing() {
    let mut world = World::start(founding(4, 2, 60, 3));
    world.run(5000);
    // The gateways' reports don't all show it at once.
    for silent in [2, 4] {
        world.ailment = Box::new(move |index, map, report| {
            report.owned.iter_mut().filter(|_| index < silent).for_each(|it| it.offered_per_s = 0);
            report.strays = (0..).zip(&map.placements).map(|(feeder, _)| (feeder, 500)).collect();
        });
        world.run(260);
    }
    world.run(20_000);
    assert_eq!(world.moves, 0);
}

/// Gateways 0 and 3 share a site.
fn pairs_in_one_site(world: &World) -> usize {
    world.map().placements.iter().filter(|it| it.owner % 3 == it.copy % 3).count()
}

#[test]
fn a_disk_that_works_again_is_better_than_a_copy_in_the_same_site() {
    let mut world = World::start(founding(4, 2, 120, 3));
    for full in [1, 2] {
        world.ailment = Box::new(move |index, _, report| report.disk_failed = index == full);
        for _ in 0..75 {
            world.run(20);
            assert_eq!(pairs_in_one_site(&world), 0);
        }
        assert!(!holds_anything(&world, full));
    }
}

#[test]
fn pairs_in_one_site_are_split_at_once_when_another_has_a_gateway_again() {
    let mut world = World::start(founding(4, 2, 120, 3));
    world.ailment = Box::new(|index, _, report| report.disk_failed = index % 3 != 0);
    world.run(2000);
    assert_eq!(pairs_in_one_site(&world), 120);
    world.ailment = Box::new(|index, _, report| report.disk_failed = index == 1);
    world.run(600);
    assert_eq!(pairs_in_one_site(&world), 0);
    [1, 2].into_iter().for_each(|index| world.kill(gateway(index)));
    world.run(2000);
    world.boot(gateway(2));
    world.run(1200);
    assert_eq!(pairs_in_one_site(&world), 0);
}

#[test]
fn the_only_other_site_is_left_for_a_disk_that_keeps_failing_but_not_for_a_slow_one() {
    for is_slow in [true, false] {
        let mut world = World::start(founding(7, 2, 120, 3));
        [2, 4, 5].into_iter().for_each(|index| world.kill(gateway(index)));
        world.run(2000);
        // It shows only under load.
        world.ailment = Box::new(move |index, map, report| {
            if index == 1 && map.placements.iter().any(|it| [it.owner, it.copy].contains(&1)) {
                (report.disk_failed, report.commit_ms) = (!is_slow, if is_slow { 500 } else { 2 });
            }
        });
        let together = (0..600).filter(|_| (world.run(100), pairs_in_one_site(&world) > 0).1).count();
        assert!(if is_slow { together == 0 } else { together > 550 }, "{together} of 600");
    }
}

#[test]
fn one_feeder_that_is_cut_off_from_its_owner_goes_to_its_copy_and_stays_there() {
    for (joins_per_s, busy, moves) in [(4000, 0.3, 1), (300, 0.3, 0), (4000, 0.7, 0)] {
        let mut world = World::start(founding(3, 2, 60, 3));
        world.run(5000);
        let cut = world.map().placements[0];
        world.ailment = Box::new(move |index, map, report| {
            (report.busy, report.load) = (busy, busy);
            report.strays.extend(
                (index == cut.copy && map.placements[0].owner == cut.owner).then_some((0, joins_per_s)),
            );
        });
        let mut owners = vec![cut.owner];
        for _ in 0..300 {
            world.run(1000);
            owners.push(world.map().placements[0].owner);
        }
        assert_eq!(owners[10] == cut.copy, moves == 1);
        owners.dedup();
        assert_eq!(owners.len() - 1, moves);
    }
}

#[test]
fn a_saturated_gateway_whose_reports_are_late_keeps_its_feeders_for_longer_if_the_others_have_no_time() {
    for (own, others, keeps) in [(1.0, 1.0, true), (1.0, 0.5, false), (0.5, 1.0, false)] {
        let mut world = World::start(founding(4, 2, 120, 3));
        world.ailment = Box::new(move |index, _, report| report.busy = if index == 0 { own } else { others });
        world.run(1000);
        world.unreporting = Some(gateway(0));
        world.run(4000);
        assert_eq!(holds_anything(&world, 0), keeps, "{own}, {others}");
        world.run(12_000);
        assert!(!holds_anything(&world, 0));
    }
}

#[test]
fn a_gateway_that_only_repeats_its_heartbeat_keeps_its_feeders_if_the_others_have_no_time() {
    for (busy, keeps) in [(1.0, true), (0.7, false)] {
        let mut world = World::start(founding(4, 2, 120, 3));
        world.ailment = Box::new(move |_, _, report| report.busy = busy);
        world.run(1000);
        let (mut late, mut beats) = (world.members.remove(&gateway(0)).unwrap(), Outbox::default());
        late.tick(Mono(u64::MAX / 2), &mut beats);
        for _ in 0..10 {
            world.send(gateway(0), Outbox(beats.0.clone()));
            world.run(150);
        }
        assert_eq!(holds_anything(&world, 0), keeps, "{busy}");
    }
}

#[test]
fn gateways_that_fall_silent_together_keep_their_feeders() {
    for count in [3, 6] {
        let mut world = World::start(founding(count, 2, 120, 3));
        for index in 0..count {
            world.kill(gateway(index));
            world.run(120 / u64::from(count));
        }
        world.run(10_000);
        for index in (0..count).rev() {
            world.boot(gateway(index));
            world.run(40);
        }
        world.run(10_000);
        assert_eq!(world.moves, 0, "with {count} gateways");
    }
}

#[test]
fn a_lost_sites_feeders_move_once_and_as_soon_as_a_lone_gateways() {
    let mut world = World::start(founding(6, 2, 120, 3));
    let struck = world.map().placements.iter().filter(|it| it.owner % 3 == 0 || it.copy % 3 == 0).count();
    world.kill(gateway(0));
    world.run(100);
    world.kill(gateway(3));
    world.run(500);
    assert!(!holds_anything(&world, 0));
    world.run(100);
    assert!(!holds_anything(&world, 3));
    assert_eq!(world.moves, struck);
}

#[test]
fn a_dead_gateways_feeders_go_even_to_copies_that_are_behind() {
    let mut world = World::start(founding(4, 2, 120, 3));
    world.ailment = Box::new(|_, _, report| (report.busy, report.load, report.is_behind) = (1.0, 1.0, true));
    world.run(2000);
    world.kill(gateway(1));
    world.run(600);
    assert!(!holds_anything(&world, 1));
}

#[test]
fn backlogs_move_nothing_and_a_drain_waits_for_them() {
    let mut world = World::start(founding(4, 2, 120, 3));
    world.ailment = Box::new(|index, _, report| {
        if index != 1 {
            with_backlog(report, 4 * u32::from(index));
        }
    });
    world.run(15_000);
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    world.run(15_000);
    assert_eq!(world.moves, 0);
    world.ailment = Box::new(|_, _, _| {});
    world.run(40_000);
    assert!(!holds_anything(&world, 1));
}

fn with_backlog(report: &mut GatewayReport, credit: u32) {
    (report.busy, report.is_behind) = (0.97, true);
    for it in &mut report.owned {
        it.backlog_per_s = credit * it.accepted_per_s;
        it.accepted_per_s += it.backlog_per_s;
        it.offered_per_s += it.backlog_per_s;
    }
}

#[test]
fn a_gateway_that_returns_has_its_own_feeders_back_in_seconds_while_backlogs_drain() {
    let mut world = World::start(founding(3, 2, 120, 3));
    let pairs = |world: &World| Vec::from_iter(world.map().placements.iter().map(|it| [it.owner, it.copy]));
    let before = pairs(&world);
    // The copies that the failover begins are never finished.
    world.ailment = Box::new(|_, map, report| {
        with_backlog(report, 1);
        let is_on_it = |feeder| map.placement(feeder).is_some_and(|it| [it.owner, it.copy].contains(&1));
        report.owned.iter_mut().for_each(|it| it.agreed &= is_on_it(it.feeder));
    });
    world.kill(gateway(1));
    world.run(1000);
    world.boot(gateway(1));
    world.run(8000);
    assert_eq!(pairs(&world), before);
    assert_at_rest(&mut world);
}

/// Such as devices whose firmware can't read the acks.
#[test]
fn devices_that_join_without_end_do_not_keep_feeders_moving() {
    for (percent, feeders) in [1, 2, 3, 5, 10, 30, 100]
        .into_iter()
        .flat_map(|percent| ["all", "one gateway's", "one"].map(|it| (percent, it)))
    {
        let mut world = World::start(founding(3, 2, 60, 3));
        world.run(5000);
        let first = world.map().placements.clone();
        world.ailment = Box::new(move |index, map, report| {
            let joins = |feeder: u16| match feeders {
                "all" => true,
                "one" => feeder == 0,
                _ => first[usize::from(feeder)].owner == 0,
            };
            let copied = (0..).zip(&map.placements).filter(|(feeder, it)| it.copy == index && joins(*feeder));
            report.strays = copied.map(|(it, _)| (it, percent * (65 + u32::from(it * 7 % 20)))).collect();
        });
        world.run(60_000);
        assert!(feeders != "all" || world.moves == 0, "{percent}% of all");
        let moves = world.moves;
        world.run(150_000);
        assert_eq!(world.moves, moves, "{percent}% of {feeders}");
        assert_even(&owned(&world), 3, 0.15);
    }
}

#[test]
fn a_feeder_whose_devices_each_reach_only_one_of_its_gateways_is_owned_by_them_in_turn() {
    let mut world = World::start(founding(3, 2, 60, 3));
    world.ailment = Box::new(|index, map, report| {
        report.owned.iter_mut().filter(|it| it.feeder == 0).for_each(|it| it.accepted_per_s /= 2);
        report.strays.extend((map.placements[0].copy == index).then_some((0, 2000)));
    });
    let mut owners = Vec::from_iter((0..300).map(|_| (world.run(1000), world.map().placements[0].owner).1));
    owners.dedup();
    assert_eq!(owners.len(), 4);
}

/// As when its machine's table of connections is full.
#[test]
fn a_gateway_that_only_its_old_devices_reach_keeps_those_and_is_given_no_more() {
    let mut world = World::start(founding(3, 2, 60, 3));
    world.run(5000);
    let owned_by_it = |world: &World| Vec::from_iter(world.map().placements.iter().map(|it| it.owner == 1));
    let known = owned_by_it(&world);
    world.ailment = Box::new({
        let known = known.clone();
        move |index, map, report| {
            let is_dark =
                |feeder: u16| map.placements[usize::from(feeder)].owner == 1 && !known[usize::from(feeder)];
            for it in report.owned.iter_mut().filter(|it| is_dark(it.feeder)) {
                (it.accepted_per_s, it.offered_per_s) = (0, 0);
            }
            let copied =
                (0..).zip(&map.placements).filter(|(feeder, it)| it.copy == index && is_dark(*feeder));
            report.strays = copied.map(|(feeder, _)| (feeder, 4000)).collect();
        }
    });
    world.kill(gateway(0));
    world.run(25_000);
    for second in 25..120 {
        assert_eq!(owned_by_it(&world), known, "after {second} s");
        world.run(1000);
    }
}

#[test]
fn a_partner_that_is_behind_is_not_taken_for_cut_off_and_a_saturated_one_not_for_a_slow_disk() {
    for is_saturated in [false, true] {
        let mut world = World::start(founding(4, 2, 120, 3));
        world.ailment = Box::new(move |index, _, report| match (index, is_saturated) {
            (0, false) => report.is_behind = true,
            (0, true) => (report.busy, report.load, report.commit_ms) = (1.0, 1.0, 3000),
            _ => {
                (report.busy, report.unreachable) = (if is_saturated { 0.9 } else { 0.3 }, vec![gateway(0)]);
                report.load = report.busy;
            }
        });
        world.run(10_000);
        assert_eq!(world.moves, 0, "saturated: {is_saturated}");
    }
}

#[test]
fn relief_moves_a_twentieth_of_the_feeders_in_a_round_and_no_more_than_the_others_have_room_for() {
    for (others_busy, most) in [(0.1, 12), (0.86, 6), (0.9, 0)] {
        let mut world = World::start(founding(3, 2, 240, 3));
        world.ailment =
            Box::new(move |index, _, report| report.load = if index == 0 { 1.0 } else { others_busy });
        let owners = |world: &World| Vec::from_iter(world.map().placements.iter().map(|it| it.owner));
        let moved_in_a_round = |_| {
            let before = owners(&world);
            world.run(100);
            before.into_iter().zip(owners(&world)).filter(|(old, new)| old != new).count()
        };
        let largest = (0..25).map(moved_in_a_round).max().unwrap();
        assert!((most.min(1)..=most).contains(&largest), "{largest} at {others_busy}");
    }
}

#[test]
fn relief_leaves_an_heir_room_for_a_feeder_that_costs_more_than_its_estimate() {
    // Each feeder is a tenth of its owner's load, so by the estimate both kinds of heirs would stay under 90%.
    let moves = [0.72, 0.78].map(|others_busy| {
        let mut world = World::start(founding(3, 2, 30, 3));
        world.ailment =
            Box::new(move |index, _, report| report.load = if index == 0 { 1.0 } else { others_busy });
        let owned = |world: &World| world.map().placements.iter().filter(|it| it.owner == 0).count();
        let before = owned(&world);
        world.run(2500);
        owned(&world) < before
    });
    assert_eq!(moves, [true, false]);
}

/// Whatever gateway 0 owns, its devices look for the copy. That costs it so much `load`, and the others have 0.3.
fn make_mute(world: &mut World, load: f32) {
    world.ailment = Box::new(move |index, map, report| {
        if index == 0 && !report.owned.is_empty() {
            (report.busy, report.load) = (load, load);
        }
        let orphans = (0..).zip(&map.placements).filter(|(_, it)| (it.owner, it.copy) == (0, index));
        report.strays = orphans.map(|(feeder, _)| (feeder, 500)).collect();
    });
}

#[test]
fn congestion_excuses_a_mute_gateway_only_for_a_while_and_not_again() {
    for load in [0.7, 1.0] {
        let mut world = World::start(founding(3, 2, 120, 3));
        make_mute(&mut world, load);
        world.run(21_000);
        assert!(!owned(&world).contains_key(&0), "at a load of {load}");
        let owning_s = (0..300).filter(|_| (world.run(1000), owned(&world).contains_key(&0)).1).count();
        assert!(owning_s < 60, "{owning_s} s at a load of {load}");
    }
}

#[test]
fn gateways_that_are_cut_off_from_each_other_are_parted_even_if_their_backlogs_never_end() {
    let mut world = World::start(founding(4, 2, 60, 3));
    let are_paired = |map: &ClusterMap| map.placements.iter().any(|it| it.owner + it.copy == 1);
    assert!(are_paired(world.map()));
    world.ailment = Box::new(move |index, map, report| {
        report.is_behind = index < 2;
        report.unreachable.extend((index < 2 && are_paired(map)).then(|| gateway(1 - index)));
    });
    world.run(123_000);
    assert!(!are_paired(world.map()));
}

#[test]
fn a_gateway_that_alone_lacks_the_roster_loses_its_feeders_and_is_not_tried_again() {
    for (lacking, keeps) in [(vec![0], false), (vec![0, 1, 2], true)] {
        let mut world = World::start(founding(4, 2, 60, 3));
        world.without_roster = lacking;
        world.run(12_000);
        for _ in 0..100 {
            assert_eq!(holds_anything(&world, 0), keeps);
            world.run(1000);
        }
    }
}
