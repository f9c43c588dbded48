//! Each pair seals by itself, at its own pace.

use std::collections::{BTreeMap, BTreeSet};

use nordlicht_coordinator::Limits;
use nordlicht_core::catalogue::{FileId, Tenure};
use nordlicht_core::{Placement, Role};
use nordlicht_wire::{FeederId, Window};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::placement::gateway;
use crate::sealing::{catalogue, world};
use crate::world::World;

const MINUTE_MS: u64 = 60_000;

fn pair(placement: &Placement) -> [u16; 2] {
    [placement.owner.min(placement.copy), placement.owner.max(placement.copy)]
}

/// Six gateways have just begun a period, which they seal over 45 s.
fn at_a_cut() -> World {
    let mut world = world(6, Limits::default());
    world.run(5000);
    world.disks.values_mut().for_each(|disk| disk.keeps_pace = true);
    while catalogue(&world).drafts.is_empty() {
        world.run(500);
    }
    world.run(500);
    world
}

#[test]
fn an_absent_pair_holds_back_only_its_own_feeders_and_what_it_brings_back_counts() {
    let mut world = world(6, Limits::default());
    let (away, from) = (pair(&world.map().placements[0]), catalogue(&world).cut_until);
    let feeders = |count: usize| -> Vec<FeederId> {
        let all = (0..).zip(&world.map().placements);
        let is_chosen = |it: &Placement| pair(it).iter().filter(|it| away.contains(it)).count() == count;
        all.filter(|(_, it)| is_chosen(it)).map(|(feeder, _)| feeder).collect()
    };
    let (theirs, unrelated) = (feeders(2), feeders(0));
    away.iter().for_each(|it| world.kill(gateway(*it)));
    world.run(15 * MINUTE_MS);

    let (known, missed) = (catalogue(&world), from..from.plus(300));
    let all = from..known.cut_until.minus(300);
    assert!(all.end >= from.plus(13 * 300) && !unrelated.is_empty());
    assert!(unrelated.iter().all(|feeder| known.is_final(*feeder, &all)));
    assert!((0..6).all(|it| away.contains(&it) || known.trimmable(it) >= all.end), "no other log grows");
    for &feeder in &theirs {
        assert!(!known.is_final(feeder, &missed) && known.holders(feeder, &missed).any(|it| it == away));
        assert_eq!(
            known.counted_files(feeder, &(all.end.minus(300)..all.end)).count(),
            1,
            "from its new pair"
        );
    }

    for index in away {
        world.disks.get_mut(&index).unwrap().has_more = true;
        world.boot(gateway(index));
    }
    world.run(20_000);
    let known = catalogue(&world);
    assert!((0..12).all(|feeder| known.is_final(feeder, &all)) && known.losses.is_empty());
    for &feeder in &theirs {
        let files = known.files_in(&missed).filter(|file| file.has_feeder(feeder));
        assert!(files.eq(known.counted_files(feeder, &missed)) && known.holders(feeder, &missed).count() > 0);
        assert!(known.holders(feeder, &all).all(|holders| holders.len() == 2));
    }
}

#[test]
fn a_restart_ends_only_the_attempts_of_that_gateway_and_its_drafts_are_deleted() {
    let mut world = at_a_cut();
    world.disks.get_mut(&0).unwrap().keeps_pace = false;
    world.run(5000);
    let (own, others): (Vec<_>, Vec<_>) =
        catalogue(&world).drafts.clone().into_iter().partition(|(_, sealers)| sealers.contains(&0));
    assert!(!others.is_empty() && own.iter().any(|(id, _)| world.disks[&0].files.contains(id)));
    world.kill(gateway(0));
    world.run(3000);
    world.boot(gateway(0));
    world.run(MINUTE_MS);
    assert!(others.iter().all(|(id, _)| catalogue(&world).file(*id).is_some()));
    let is_gone = |id: &FileId| world.disks.values().all(|disk| !disk.files.contains(id));
    assert!(own.iter().all(|(id, _)| is_gone(id) && catalogue(&world).sealed_until() >= id.until));
    for (id, sealers) in &own {
        assert!(
            catalogue(&world).files_in(&id.windows()).any(|it| it.holders == *sealers),
            "{sealers:?} have waited for it: {:?}",
            Vec::from_iter(catalogue(&world).files_in(&id.windows()))
        );
    }
}

#[test]
fn in_calm_a_sealer_asks_only_its_partner_and_spreads_its_work_over_the_period() {
    let mut world = at_a_cut();
    let (drafts, mut reaches) = (catalogue(&world).drafts.clone(), BTreeSet::new());
    for (index, disk) in &world.disks {
        assert!(!disk.seals.is_empty());
        for job in &disk.seals {
            let partner = drafts[&job.id].iter().filter(|it| *it != index);
            assert!(job.sources.iter().map(|(source, _)| source).eq(partner), "{job:?}");
        }
    }
    for second in 0..50 {
        reaches.extend(world.disks[&0].seals.iter().map(|job| job.reach));
        assert!(second > 25 || catalogue(&world).drafts == drafts, "after {second} s");
        world.run(1000);
    }
    assert!(reaches.len() == 6 && drafts.keys().all(|id| catalogue(&world).file(*id).is_some()));
}

#[test]
fn a_new_leader_gives_up_the_drafts_of_the_last_and_seals_each_feeder_once() {
    let mut world = at_a_cut();
    let windows = catalogue(&world).drafts.keys().next().unwrap().windows();
    let pair = pair(&world.map().placements[0]);
    pair.iter().for_each(|it| world.disks.get_mut(it).unwrap().keeps_pace = false);
    world.run(3000);
    let drafts = catalogue(&world).drafts.clone();
    assert_eq!(catalogue(&world).files_in(&windows).count(), 1);
    let coordinators = Vec::from_iter(world.map().with_role(Role::Coordinator).map(|it| it.0));
    coordinators.iter().for_each(|node| world.kill(*node));
    coordinators.iter().for_each(|node| world.boot(*node));
    world.run(MINUTE_MS);
    let known = catalogue(&world);
    assert!((0..12).all(|it| known.is_final(it, &windows) && known.holders(it, &windows).count() == 1));
    assert!(world.disks.values().all(|disk| drafts.keys().all(|id| !disk.files.contains(id))));
}

#[test]
fn under_random_restarts_final_files_never_change_and_no_log_is_trimmed_without_a_file() {
    for seed in 0..3 {
        let (mut world, mut rng) = (at_a_cut(), StdRng::seed_from_u64(seed));
        let (from, mut counted) = (catalogue(&world).sealed_until(), BTreeMap::new());
        world.disks.values_mut().for_each(|disk| disk.has_more = rng.random());
        for step in 0..110 {
            let node = match rng.random_range(0..7) {
                6 => Role::Coordinator.node(rng.random_range(0..3)),
                index => gateway(index),
            };
            if step == 80 {
                Vec::from_iter(world.map().nodes.keys().copied())
                    .into_iter()
                    .for_each(|node| world.boot(node));
            } else if step < 80 && node.role == Role::Gateway && rng.random_ratio(1, 3) {
                world.kill(node);
            } else if step < 80 {
                world.boot(node);
            }
            world.run(rng.random_range(1..60) * 100);
            let known = catalogue(&world);
            for (feeder, start) in
                (0..12).flat_map(|it| (from.0..known.cut_until.0).step_by(50).map(move |at| (it, at)))
            {
                let span = Window(start)..Window(start + 50);
                let files = Vec::from_iter(known.counted_files(feeder, &span).map(|file| file.id));
                let is_stored = |id: &FileId| world.disks.values().any(|disk| disk.files.contains(id));
                let is_logged = |it: &Tenure| it.holders.iter().all(|it| known.trimmable(*it) <= span.start);
                assert!(files.iter().all(is_stored) && known.tenures_in(feeder, &span).all(is_logged));
                assert!(known.holders(feeder, &span).next().is_some(), "seed {seed}, step {step}");
                let shown = known.is_final(feeder, &span).then_some(files);
                assert!(shown.is_none() || known.is_sealed(feeder, &span));
                let before = counted.insert((feeder, start), shown.clone()).flatten();
                assert!(before.is_none() || before == shown, "seed {seed}, step {step}");
            }
        }
        let known = catalogue(&world);
        assert!(
            (0..12).all(|feeder| known.is_final(feeder, &(from..known.cut_until.minus(300)))),
            "seed {seed}"
        );
    }
}
