//! What looks like a mistake is refused, and changes nothing.

use nordlicht_core::{NodeState, Role};
use nordlicht_runtime::{ClusterDir, free_port};

use crate::cluster::{Cluster, eventually, permit, spec};

#[test]
fn a_revoked_device_stays_out_until_it_is_reinstated_by_name() {
    let (_permit, cluster) = (permit(), Cluster::start(&spec()));
    let master_list = "7000,0,,\n7001,1,,";
    cluster.run(cluster.enrol(master_list));
    cluster.run(cluster.enrol("7000,,,revoke"));
    for order in [cluster.enrol(master_list), "enrol rows.csv --force"] {
        assert!(cluster.refused(order).contains("line 2: device 7000 was revoked"));
    }
    assert!(cluster.refused(cluster.enrol("7002,0,,reinstate")).contains("not enrolled"));
    cluster.run(cluster.enrol("7000,2,,reinstate\n7001,3,,move"));
    let changes = ["(2 enrolled: 7000, 7001)", "(1 revoked: 7000)", "(1 moved: 7001; 1 reinstated: 7000)"];
    let audit = cluster.audit();
    assert!(
        audit.len() == 3 && audit.iter().zip(changes).all(|(order, change)| order.ends_with(change)),
        "{audit:?}"
    );
}

#[test]
fn implausible_orders_need_force() {
    let (_permit, cluster) = (permit(), Cluster::with_devices());
    let orders = [
        ("default-limit --w-per-device 4", "limits are in watts"),
        ("default-limit --w-per-device 4000000", "no limit at all"),
        ("feeder-limit 1 --watts 500", "limits are in watts"),
        ("droop all --deadband-mhz 0 --full-mhz 2", "noise"),
        (cluster.enrol("7000,4,2,"), "would make region 2"),
        ("node remove coordinator:2", "2 coordinator(s) would be up"),
    ];
    for (order, cause) in orders {
        let complaint = cluster.refused(order);
        assert!(complaint.contains(cause) && complaint.contains("--force"), "{order}: {complaint}");
    }
    cluster.run("default-limit --w-per-device 1000");
    assert_eq!(cluster.audit(), ["default limit 1000 W for each device"]);

    let printed = orders.map(|(order, _)| cluster.run(&format!("{order} --force")));
    assert!(printed[5].contains("Waiting: coordinator:2 still votes"), "{}", printed[5]);
    let audit = cluster.audit();
    assert!(audit[1..].iter().all(|order| order.ends_with("forced)")), "{audit:?}");
    assert!(audit[5].contains("new feeder 4; new region 2"), "{audit:?}");
}

#[test]
fn a_readdressed_node_is_down_until_the_map_has_its_addresses() {
    let (_permit, mut cluster) = (permit(), Cluster::start(&spec()));
    let [relay, controller] = [Role::Relay.node(0), Role::Controller.node(0)];
    let old = [
        cluster.dir.spec.node(relay).unwrap().public.unwrap(),
        cluster.dir.spec.node(controller).unwrap().peer,
    ];
    let (file, new) =
        (cluster.path("cluster.toml"), [(); 2].map(|()| format!("127.0.0.1:{}", free_port().unwrap())));
    let text = std::fs::read_to_string(&file).unwrap();
    let text = text.replace(&old[0].to_string(), &new[0]).replace(&old[1].to_string(), &new[1]);
    std::fs::write(cluster.path("new.toml"), text).unwrap();
    assert!(cluster.run("init new.toml").contains("nordlicht node add relay:0"));
    cluster.dir = ClusterDir::open(&cluster.path("")).unwrap();
    assert!(cluster.refused("node add relay:0").contains("runs with another address"));

    for (node, address) in [relay, controller].into_iter().zip(&new) {
        cluster.kill(node);
        cluster.start_node(node);
        eventually("a log to name the clash", || {
            cluster.log(Role::Coordinator.node(0)).contains(address).then_some(())
        });
        cluster.await_status("the node to be down", |status| {
            status.nodes.iter().any(|it| it.node_id() == node && it.state == NodeState::Down)
        });
        cluster.run(&format!("node add {node}"));
        cluster.await_running();
    }
    let nodes = cluster.await_running().nodes;
    assert!(nodes.iter().any(|node| node.public.is_some_and(|public| public.to_string() == new[0])));
}
