//! Which data folders the coordinators commit unasked, and which nodes wait.

use std::sync::Arc;

use nordlicht_core::folder::{FolderDuty, FolderId, FolderSeen, Wait};
use nordlicht_core::member::Member;
use nordlicht_core::message::admin::Order;
use nordlicht_core::message::history::{AggregatorReport, RegionReport};
use nordlicht_core::message::member::{MemberMessage, Report};
use nordlicht_core::{Message, NodeId, NodeState, Outbox, Owners, Role};
use nordlicht_state::{Command, FolderChanges, Founding, Plan};

use crate::disk::Disk;
use crate::placement::gateway;
use crate::restores::Backup;
use crate::sealing::catalogue;
use crate::world::{World, founding, info};

/// The folder on which the world's nodes start.
const FIRST: u64 = 0;

fn running(gateways: u16) -> World {
    let mut world = World::start(founding(gateways, 3, 12, 3));
    world.run(5000);
    world
}

/// Restarts a node on a folder. Returns the disk that a gateway had.
fn restart(world: &mut World, node: NodeId, folder: u64, disk: Disk) -> Disk {
    world.kill(node);
    let former = (node.role == Role::Gateway).then(|| world.disks.insert(node.index, disk)).flatten();
    world.folders.insert(node, FolderSeen { id: FolderId(folder), ..FolderSeen::default() });
    world.boot(node);
    former.unwrap_or_default()
}

fn restart_empty(world: &mut World, node: NodeId, folder: u64) -> Disk {
    restart(world, node, folder, Disk::default())
}

fn choose(world: &mut World, node: NodeId) {
    world.folders.entry(node).or_default().is_chosen = true;
    world.run(5000);
}

fn duty(world: &mut World, node: NodeId) -> Option<FolderDuty> {
    let seen = world.folders.get(&node).copied().unwrap_or_default();
    world.members.get_mut(&node).and_then(|member| Member::on_folder(member, seen))
}

/// Ok if the node serves on its committed folder, and otherwise why it waits.
fn fate(world: &mut World, node: NodeId) -> Result<(), Wait> {
    let is_up = world.map().nodes[&node].state == NodeState::Up;
    assert_eq!(world.members[&node].map().is_some(), is_up, "{node}");
    match duty(world, node) {
        Some(FolderDuty::Explain(wait)) if !is_up => Err(wait),
        _ => {
            let own = world.folders.get(&node).map_or(FolderId(FIRST), |seen| seen.id);
            assert_eq!((is_up, world.state.folders().of(node)), (true, Some(own)), "{node}");
            Ok(())
        }
    }
}

fn away(nodes: &[NodeId]) -> Result<(), Wait> {
    Err(Wait::Away(nodes.to_vec()))
}

#[test]
fn a_gateway_or_a_whole_site_on_new_disks_rejoins_unasked_and_nothing_is_lost() {
    let mut world = running(6);
    world.run(25 * 60_000);
    for (folder, site) in [(1, &[1][..]), (2, &[0, 3]), (3, &[2, 5])] {
        site.iter().for_each(|it| drop(restart_empty(&mut world, gateway(*it), folder)));
        world.run(5000);
        assert!(site.iter().all(|it| fate(&mut world, gateway(*it)).is_ok()), "{site:?}");
        world.run(25 * 60_000);
    }
    assert!(catalogue(&world).losses.is_empty());
}

#[test]
fn two_holders_that_return_on_other_folders_at_once_wait_until_either_has_its_disk() {
    let mut world = running(2);
    let [_, own] = [0, 1].map(|it| restart_empty(&mut world, gateway(it), 7));
    world.run(20_000);
    assert_eq!([0, 1].map(|it| fate(&mut world, gateway(it))), [away(&[gateway(1)]), away(&[gateway(0)])]);
    restart(&mut world, gateway(1), FIRST, own);
    world.run(5000);
    assert_eq!([0, 1].map(|it| fate(&mut world, gateway(it))), [Ok(()), Ok(())]);
    assert!(catalogue(&world).losses.is_empty());
}

#[test]
fn a_holder_that_has_died_in_the_same_moment_is_no_witness() {
    let mut world = running(2);
    world.kill(gateway(1));
    restart_empty(&mut world, gateway(0), 7);
    world.run(5000);
    assert_eq!(fate(&mut world, gateway(0)), away(&[gateway(1)]));
}

#[test]
fn of_two_holders_that_return_in_turn_the_second_waits_however_soon_it_follows() {
    for after_ms in [20, 60, 100, 200, 400, 1000] {
        let mut world = running(2);
        world.ailment = Box::new(|_, _, report| {
            report.gathered.clear();
            report.owned.iter_mut().for_each(|feeder| feeder.agreed = false);
        });
        restart_empty(&mut world, gateway(0), 7);
        world.run(after_ms);
        restart_empty(&mut world, gateway(1), 7);
        world.run(10_000);
        assert!(
            fate(&mut world, gateway(1)).is_err() && catalogue(&world).losses.is_empty(),
            "{after_ms} ms"
        );
    }
}

#[test]
fn the_operators_file_gives_up_a_last_copy_and_the_folder_that_returns_withdraws_the_loss() {
    let mut world = running(2);
    let [own, _] = [0, 1].map(|it| restart_empty(&mut world, gateway(it), 7));
    choose(&mut world, gateway(0));
    assert_eq!(duty(&mut world, gateway(0)), Some(FolderDuty::DropChoice));
    assert_eq!([0, 1].map(|it| fate(&mut world, gateway(it))), [Ok(()), Err(Wait::LastCopy)]);
    choose(&mut world, gateway(1));
    assert!(fate(&mut world, gateway(1)).is_ok() && !catalogue(&world).losses.is_empty());

    restart(&mut world, gateway(0), FIRST, own);
    world.run(5000);
    assert!(fate(&mut world, gateway(0)).is_ok() && catalogue(&world).losses.is_empty());
}

#[test]
fn folders_that_were_given_up_are_other_folders_when_they_return() {
    let mut world = running(2);
    let former = [0, 1].map(|it| {
        let former = restart_empty(&mut world, gateway(it), 7);
        world.run(25 * 60_000);
        assert_eq!(fate(&mut world, gateway(it)), Ok(()));
        former
    });
    (0..).zip(former).for_each(|(it, disk)| drop(restart(&mut world, gateway(it), FIRST, disk)));
    world.run(10_000);
    assert!([0, 1].iter().all(|it| fate(&mut world, gateway(*it)).is_err()));
}

#[test]
fn a_log_does_not_pass_for_whole_after_a_folder_that_the_catalogue_never_checked() {
    let mut world = running(2);
    world.unreporting = Some(gateway(0));
    let own = restart_empty(&mut world, gateway(0), 7);
    world.run(1000);
    assert!(world.members[&gateway(0)].map().is_some());
    world.unreporting = None;
    restart(&mut world, gateway(0), FIRST, own);
    restart_empty(&mut world, gateway(1), 7);
    [0, 1].into_iter().for_each(|it| choose(&mut world, gateway(it)));
    assert!(!catalogue(&world).losses.is_empty());
}

#[test]
fn gateways_move_to_their_mounted_disks_one_at_a_time() {
    let mut world = running(2);
    let both = [gateway(0), gateway(1)];
    both.iter().for_each(|it| world.folders.entry(*it).or_default().mounted = Some(FolderId(7)));
    world.run(10_000);
    assert_eq!(both.map(|it| duty(&mut world, it)), [Some(FolderDuty::Move), None]);
    restart_empty(&mut world, gateway(0), 7);
    world.run(25 * 60_000);
    assert_eq!(both.map(|it| duty(&mut world, it)), [None, Some(FolderDuty::Move)]);
    assert!(catalogue(&world).losses.is_empty());
}

#[test]
fn a_change_that_was_judged_before_another_is_void() {
    let mut world = running(2);
    let basis = world.state.folders().version;
    for node in [gateway(0), gateway(1)] {
        let changes = FolderChanges { basis, replaced: vec![(node, FolderId(7))], ..Default::default() };
        world.commit(&Command::Folders(changes));
    }
    assert_eq!(
        [0, 1].map(|it| world.state.folders().of(gateway(it))),
        [7, FIRST].map(|it| Some(FolderId(it)))
    );
}

#[test]
fn a_restart_on_the_committed_folder_needs_no_leader_and_one_on_another_gets_no_map_meant_for_it() {
    let mut world = running(3);
    world.elect(None);
    let own = restart_empty(&mut world, gateway(0), 7);
    // As an answer to the former boot would, before any coordinator has heard of this one.
    let mut fetch = Outbox::default();
    fetch.send(Role::Coordinator.node(0), Message::Member(MemberMessage::FetchMap { held: None }));
    world.send(gateway(0), fetch);
    world.run(5000);
    assert!(world.members[&gateway(0)].map().is_none());
    restart(&mut world, gateway(0), FIRST, own);
    world.run(1000);
    assert!(world.members[&gateway(0)].map().is_some());
}

#[test]
fn after_a_restore_any_other_gateway_may_have_been_the_partner() {
    let mut world = running(4);
    let backup = Backup::of(&mut world);
    restart_empty(&mut world, gateway(0), 7);
    backup.restore(&mut world, &[gateway(3)]);
    assert_eq!(fate(&mut world, gateway(0)), away(&[gateway(3)]));
    world.boot(gateway(3));
    world.run(5000);
    assert_eq!(fate(&mut world, gateway(0)), Ok(()));
}

#[test]
fn a_removed_gateway_is_added_again_on_any_folder() {
    let (mut world, node) = (running(3), gateway(2));
    world.kill(node);
    world.run(5000);
    world.order(Order::DrainNode { node }).unwrap();
    world.order(Order::RemoveNode { node }).unwrap();
    assert_eq!(world.state.folders().of(node), None);
    restart_empty(&mut world, node, 7);
    world.order(Order::AddNode { node, info: info(100, 2) }).unwrap();
    world.run(5000);
    assert_eq!(fate(&mut world, node), Ok(()));
}

#[test]
fn a_node_of_an_older_release_gets_no_map() {
    let mut world = running(3);
    for node in [gateway(0), Role::Aggregator.node(0)] {
        world.outdated.insert(node);
        world.boot(node);
        world.run(5000);
        assert_eq!(fate(&mut world, node), Err(Wait::OldRelease));
    }
}

#[test]
fn an_aggregator_is_spared_only_while_another_has_its_regions_history() {
    let [first, second] = [0, 1].map(|it| Role::Aggregator.node(it));
    let mut founding = Founding::clone(&founding(2, 2, 4, 1));
    founding.nodes.insert(second, info(100, 1));
    let mut world = World::start(Arc::new(founding));
    [first, second].into_iter().for_each(|it| drop(restart_empty(&mut world, it, 7)));
    world.run(3000);
    assert_eq!([first, second].map(|it| fate(&mut world, it)), [away(&[second]), away(&[first])]);
    restart_empty(&mut world, second, FIRST);
    world.run(2000);
    restart_empty(&mut world, second, 7);
    world.run(2000);
    assert_eq!([first, second].map(|it| fate(&mut world, it)), [Ok(()), Err(Wait::LastCopy)]);

    report_fetched(&mut world, first, second);
    assert_eq!(fate(&mut world, second), Ok(()));
}

#[test]
fn a_third_aggregator_spares_both_owners_only_if_it_has_fetched_from_one() {
    let all = [0, 1, 2].map(|it| Role::Aggregator.node(it));
    let mut founding = Founding::clone(&founding(2, 2, 4, 1));
    founding.nodes.extend([1, 2].map(|it| (all[usize::from(it)], info(100 + it, it))));
    let mut world = World::start(Arc::new(founding));
    let (map_version, owners) = (world.map().version, Owners { serving: vec![0, 1, 2], ..Owners::default() });
    world.commit(&Command::Plan(Plan { map_version, owners: vec![(0, owners)], ..Plan::default() }));
    all[..2].iter().for_each(|it| drop(restart_empty(&mut world, *it, 7)));
    world.run(3000);
    assert_eq!(fate(&mut world, all[0]), away(&[all[1]]));
    report_fetched(&mut world, all[2], all[1]);
    assert_eq!(all.map(|it| fate(&mut world, it)), [Ok(()), Ok(()), Ok(())]);
}

/// The aggregator tells the leader that it has fetched region 0 from another.
fn report_fetched(world: &mut World, aggregator: NodeId, from: NodeId) {
    let regions = [(0, RegionReport { ready: true, fetched_from: vec![from.index] })].into();
    let history = Some(AggregatorReport { map_version: world.map().version, regions });
    let (mut out, report) = (Outbox::default(), Report { aggregator: history, ..Report::default() });
    out.send(Role::Coordinator.node(0), Message::Member(MemberMessage::Report(report)));
    world.send(aggregator, out);
    world.run(2000);
}

#[test]
fn a_restore_undoes_no_commit_of_a_gateways_folder_that_an_aggregator_has_a_memo_of() {
    let (mut world, all) = (running(2), [0, 1].map(gateway));
    let backup = Backup::of(&mut world);
    let start_on = |world: &mut World, folder: u64| {
        for node in all {
            let disk = world.disks.remove(&node.index).unwrap();
            restart(world, node, folder, disk);
        }
    };
    start_on(&mut world, 7);
    all.into_iter().for_each(|node| choose(&mut world, node));

    start_on(&mut world, FIRST);
    backup.restore(&mut world, &[]);
    assert_eq!(all.map(|node| fate(&mut world, node)), [away(&all[1..]), away(&all[..1])]);
    assert!(world.state.recovery().is_some());

    start_on(&mut world, 7);
    world.run(5000);
    assert_eq!(all.map(|node| fate(&mut world, node)), [Ok(()), Ok(())]);
    assert!(world.state.recovery().is_none() && catalogue(&world).losses.is_empty());
}

#[test]
fn gateways_work_after_a_restore_while_the_aggregator_waits_for_its_newer_disk_to_be_chosen() {
    let (mut world, aggregator) = (running(2), Role::Aggregator.node(0));
    let backup = Backup::of(&mut world);
    restart_empty(&mut world, aggregator, 7);
    choose(&mut world, aggregator);
    restart_empty(&mut world, aggregator, 7);
    backup.restore(&mut world, &[]);
    assert!(fate(&mut world, aggregator).is_err() && world.state.recovery().is_none());
}
