//! A new gateway takes its share of the sealed files.

use nordlicht_coordinator::Thresholds;
use nordlicht_core::NodeInfo;
use nordlicht_core::message::admin::Order;

use crate::placement::gateway;
use crate::sealing::catalogue;
use crate::world::{World, founding};

#[test]
fn a_new_gateway_gets_its_share_of_all_times_at_a_bounded_pace_and_no_file_is_short_meanwhile() {
    let thresholds = Thresholds { period_windows: 50, ..Thresholds::default() };
    let mut world = World::start_with(founding(5, 2, 20, 3), thresholds);
    world.run(1000);
    world.disks.values_mut().for_each(|disk| disk.padding = 32 << 20);
    world.run(15 * 60_000);
    let old = Vec::from_iter(catalogue(&world).files().map(|file| file.id));
    let (peer, public) = (([127, 0, 0, 1], 999).into(), Some(([127, 0, 0, 1], 998).into()));
    let info = NodeInfo { peer, public, ..world.map().nodes[&gateway(2)].clone() };
    world.order(Order::AddNode { node: gateway(5), info }).unwrap();
    world.boot(gateway(5));
    for second in 1..150 {
        world.run(1000);
        assert!(world.disks.get(&5).is_none_or(|disk| disk.fetched <= second + 2), "a file a second");
        for id in &old {
            let mut sites = world.disks.iter().filter(|(_, disk)| disk.files.contains(id)).map(|it| it.0 % 3);
            assert!(sites.next().is_some_and(|first| sites.any(|other| other != first)), "{id}");
        }
    }
    for half in old.chunks(old.len().div_ceil(2)) {
        let held = |disk: &crate::disk::Disk| half.iter().filter(|id| disk.files.contains(id)).count();
        let held = Vec::from_iter(world.disks.values().map(held));
        assert_eq!(held.iter().sum::<usize>(), 2 * half.len(), "the donors have deleted theirs");
        assert!(held[5].abs_diff(2 * half.len() / 6) <= 3, "{held:?}");
    }
}
