//! What looks like a mistake is refused, and changes nothing.

use crate::cluster::{Cluster, spec, turn};

#[test]
fn a_revoked_device_stays_out_until_it_is_reinstated_by_name() {
    let (_turn, cluster) = (turn(), Cluster::start(&spec()));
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
    let (_turn, cluster) = (turn(), Cluster::with_devices());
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
