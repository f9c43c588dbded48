//! Sealing and repair. Each file in `testdata` is a script with its expected output, which `REWRITE=1` makes anew.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;

use nordlicht_core::catalogue::{Catalogue, Change, Edit, FileId};
use nordlicht_core::message::admin::{Order, Precondition, Refusal};
use nordlicht_core::{NodeId, Role};

use crate::placement::gateway;
use crate::world::{World, founding};

fn catalogue(world: &World) -> &Catalogue {
    &world.state.cluster.as_ref().unwrap().catalogue
}

/// The files by their holders, and what each gateway has fetched.
fn show(world: &World) -> String {
    let (catalogue, mut text) = (catalogue(world), String::new());
    let mut files = BTreeMap::<&[u16], usize>::new();
    catalogue.files().for_each(|file| *files.entry(&file.holders).or_default() += 1);
    writeln!(text, "periods: {}", catalogue.periods.len()).unwrap();
    writeln!(text, "files by holders: {files:?}").unwrap();
    let fetched =
        world.disks.iter().filter(|(_, disk)| disk.fetched > 0).map(|(it, disk)| (it, disk.fetched));
    writeln!(text, "fetched: {:?}", BTreeMap::from_iter(fetched)).unwrap();
    if !catalogue.awaited.is_empty() {
        writeln!(text, "awaited: {:?}", catalogue.awaited.keys()).unwrap();
    }
    for loss in &catalogue.losses {
        writeln!(
            text,
            "lost, {}: feeders {:?}",
            if loss.sealed { "sealed" } else { "in logs" },
            loss.feeders
        )
        .unwrap();
    }
    for (index, disk) in world.disks.iter().filter(|(it, _)| world.members.contains_key(&gateway(**it))) {
        let listed = catalogue.files().filter(|file| file.holders.contains(index)).map(|file| file.id);
        assert_eq!(BTreeSet::from_iter(listed), disk.files, "gateway {index} and the catalogue");
    }
    text
}

fn play(world: &mut World, line: &str) -> String {
    let words: Vec<_> = line.split(' ').collect();
    let node = || words[1].parse::<NodeId>().unwrap();
    let precondition = Precondition {
        seen: world.map().version,
        force: words.contains(&"--force"),
        ..Precondition::default()
    };
    let mut order = |order| {
        world
            .order_with(order, precondition)
            .map_or_else(|it| format!("refused: {it}\n"), |_| "done\n".into())
    };
    match words[0] {
        "drain" => return order(Order::DrainNode { node: node() }),
        "remove" => return order(Order::RemoveNode { node: node() }),
        "show" => return show(world),
        "wait" => world.run(words[1].parse::<u64>().unwrap() * 1000),
        "kill" => world.kill(node()),
        "start" => world.boot(node()),
        "empty" => drop(world.disks.remove(&node().index)),
        "fill" => world.disks.get_mut(&node().index).unwrap().is_full = true,
        "enrich" => world.disks.get_mut(&node().index).unwrap().has_more = true,
        "rot" => world.disks.get_mut(&node().index).unwrap().stamp.lost_blocks += 1,
        other => panic!("no such step: {other}"),
    }
    String::new()
}

/// Six gateways in three sites, which have run for 31 minutes.
fn transcript(name: &str) {
    let path = format!("{}/tests/machine/testdata/{name}.txt", env!("CARGO_MANIFEST_DIR"));
    let (expected, mut got) = (std::fs::read_to_string(&path).unwrap(), String::new());
    let mut world = World::start(founding(6, 3, 12, 3));
    world.run(31 * 60_000);
    for line in expected.lines().filter(|line| !line.starts_with("    ")) {
        writeln!(got, "{line}").unwrap();
        if !line.is_empty() && !line.starts_with('#') {
            play(&mut world, line).lines().for_each(|line| writeln!(got, "    {line}").unwrap());
        }
    }
    // Gains a transcript that needn't be typed; nothing to measure. Off, since the test then can't fail. Set it
    // after an intended change, and read the diff. No journal entry covers it.
    match std::env::var_os("REWRITE") {
        Some(_) => std::fs::write(path, got).unwrap(),
        None => assert_eq!(got, expected),
    }
}

#[test]
fn a_restart_copies_no_sealed_file() {
    transcript("restart");
}

#[test]
fn a_lost_gateway_is_repaired_in_two_sites_and_a_double_loss_is_named() {
    transcript("repair");
}

#[test]
fn a_late_holder_supplements_its_periods_and_damage_in_a_last_copy_is_a_loss() {
    transcript("late");
}

#[test]
fn a_drain_moves_the_files_and_keeps_the_cluster_able_to_lose_a_site() {
    transcript("drain");
}

#[test]
fn a_file_that_the_coordinators_do_not_know_is_listed_and_copied() {
    let mut world = World::start(founding(3, 2, 6, 3));
    world.run(31 * 60_000);
    let last = catalogue(&world).files().last().unwrap().id;
    let unknown = FileId::new(last.windows(), 1, 0);
    world.kill(gateway(0));
    world.disks.get_mut(&0).unwrap().files.insert(unknown);
    world.boot(gateway(0));
    world.run(5000);
    assert_eq!(catalogue(&world).file(unknown).map(|file| file.holders.len()), Some(2));
    assert!(catalogue(&world).disks[&0].unlisted.is_empty());
}

#[test]
fn restored_coordinators_pass_over_no_time_while_both_holders_of_a_file_may_be_away() {
    let mut world = World::start(founding(6, 3, 12, 3));
    let backup = world.state.clone();
    world.run(31 * 60_000);
    let sealed: Vec<_> = catalogue(&world).files().map(|file| file.id).collect();
    let nodes: Vec<_> = world.map().nodes.keys().copied().collect();
    nodes.iter().for_each(|node| world.kill(*node));
    world.state = backup;
    let (late, others): (Vec<_>, Vec<_>) =
        nodes.into_iter().partition(|node| [gateway(0), gateway(1)].contains(node));
    others.into_iter().for_each(|node| world.boot(node));
    world.run(700_000);
    assert_eq!(catalogue(&world).periods.len(), 0);
    late.into_iter().for_each(|node| world.boot(node));
    world.run(30_000);
    let holders = |id: &FileId| catalogue(&world).file(*id).map(|file| file.holders.len());
    assert!(!sealed.is_empty() && sealed.iter().all(|id| holders(id) == Some(2)));
}

#[test]
fn disks_replaced_in_turn_are_no_loss_however_short_the_downtime() {
    for downtime_ms in [20, 300, 1000, 3000] {
        let mut world = World::start(founding(3, 2, 30, 3));
        for index in (0..3).cycle().take(9) {
            world.kill(gateway(index));
            world.run(downtime_ms);
            world.disks.remove(&index);
            world.boot(Role::Gateway.node(index));
            let is_whole = |world: &World| {
                let catalogue = catalogue(world);
                catalogue.has_checked(index, world.disks[&index].stamp)
                    && catalogue.tenures.iter().flatten().all(|tenure| tenure.holders.len() == 2)
            };
            let waited = (0..500).position(|_| (world.run(20), is_whole(&world)).1);
            assert!(waited.is_some(), "{:?}", catalogue(&world).tenures);
        }
        assert_eq!(catalogue(&world).losses, []);
    }
}

#[test]
fn force_removes_no_running_gateway_before_its_files_have_two_other_copies() {
    let mut world = World::start(founding(3, 2, 12, 3));
    world.run(31 * 60_000);
    [0, 1].into_iter().for_each(|index| world.disks.get_mut(&index).unwrap().is_full = true);
    world.run(1000);
    world.order(Order::DrainNode { node: gateway(2) }).unwrap();
    world.run(30_000);
    let refusal = world.order(Order::RemoveNode { node: gateway(2) }).unwrap_err().to_string();
    assert!(refusal.contains("one of the two copies"), "{refusal}");
    [0, 1].into_iter().for_each(|index| world.disks.get_mut(&index).unwrap().is_full = false);
    world.run(30_000);
    world.order(Order::RemoveNode { node: gateway(2) }).unwrap();
}

#[test]
fn force_removes_no_running_gateway_that_has_the_only_copy_in_its_site() {
    let mut world = crate::sealing::in_two_sites(4);
    world.run(13 * 60_000);
    world.order(Order::DrainNode { node: gateway(1) }).unwrap();
    // All that it had has been copied to both gateways of the other site.
    let cluster = std::sync::Arc::make_mut(&mut world.state).cluster.as_mut().unwrap();
    let map = std::sync::Arc::make_mut(&mut cluster.map);
    map.placements.iter_mut().for_each(|it| (it.owner, it.copy) = (0, 2));
    let catalogue = std::sync::Arc::make_mut(&mut cluster.catalogue);
    catalogue.tenures = Default::default();
    catalogue.follow(catalogue.version, Default::default(), &map.placements);
    let files = Vec::from_iter(catalogue.files().map(|file| file.id));
    let changes = [0, 2].map(|gateway| Change::Copied { gateway, files: files.clone() }).into();
    catalogue.apply(catalogue.version, &Edit { basis: catalogue.version, at: Default::default(), changes });
    let refusal = world.order(Order::RemoveNode { node: gateway(1) });
    assert!(matches!(&refusal, Err(Refusal::Conflict(why)) if why.contains("in one site")), "{refusal:?}");
}
