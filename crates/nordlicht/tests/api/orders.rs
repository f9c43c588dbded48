//! Orders, enrolment and changes of nodes, from the command line.

use nordlicht_api::client::{Error, Scope};
use nordlicht_api::reply::{Basis, Done, Region};
use nordlicht_core::Role;
use nordlicht_wire::Window;

use crate::cluster::{Cluster, DEVICES, eventually};

fn await_region(cluster: &Cluster, what: &str, holds: impl Fn(&Region) -> bool) -> Region {
    eventually(what, || Some(cluster.client.regions().ok()?.swap_remove(1)).filter(&holds))
}

#[test]
fn orders_reach_the_commands_survive_failover_and_enter_the_audit_log() {
    let cluster = Cluster::start();
    cluster.run("setpoint 1 --activation -0.25 --for-s 3");
    await_region(&cluster, "the setpoint", |r| (r.basis, r.activation) == (Some(Basis::Manual), Some(-0.25)));
    await_region(&cluster, "its expiry", |region| region.basis == Some(Basis::Droop));

    cluster.run("disarm 1");
    let before =
        await_region(&cluster, "disarming", |r| r.basis == Some(Basis::Disarmed) && r.controller.is_some());
    cluster.kill(Role::Controller.node(before.controller.unwrap()));
    let killed_at = cluster.client.nodes().unwrap().time;
    let successors = eventually("a successor's command", || {
        let page = cluster.client.command_pages(Window::of_ms(killed_at)..Window::NEVER).next()?;
        page.ok()?.commands.into_iter().find(|command| command.region == 1 && command.epoch > before.epoch)
    });
    assert_eq!(successors.basis, Basis::Disarmed);

    cluster.kill(Role::Aggregator.node(0));
    for order in [
        "arm all",
        "droop 1 --deadband-mhz 10 --full-mhz 100",
        "batches 1 on",
        "feeder-limit 3 --watts 5000 --force",
        "emergency-stop",
    ] {
        cluster.run(order);
    }
    await_region(&cluster, "the stop", |region| region.basis == Some(Basis::EmergencyStop) && !region.armed);
    for (node, peer, site) in [("gateway:9", 9, "a\nb"), ("gateway:9", 0, "a"), ("gateway:65535", 9, "a")] {
        let body = serde_json::json!({ "peer": format!("127.0.0.1:{peer}"), "public": "127.0.0.1:10", "site": site });
        let added = cluster.client.post::<Done>(
            &format!("/v1/nodes/{node}/add"),
            "application/json",
            body.to_string().as_bytes(),
        );
        assert!(matches!(added, Err(Error::Refused { status: 400, .. })), "{node}: {body}");
    }
    assert!(cluster.refused("disarm 9").contains("no region 9"));
    assert!(cluster.refused("setpoint 0 --activation 7 --for-s 1").contains("from -1 to 1"));

    let audit = cluster.json("audit --json");
    let orders: Vec<_> =
        audit.as_array().unwrap().iter().map(|entry| entry["order"].as_str().unwrap()).collect();
    let given = [
        "setpoint -0.25 for 3 s in region 1",
        "disarm region 1",
        "arm all regions",
        "droop from 10 to 100 mHz in region 1",
        "batches on in region 1",
        "limit feeder 3 to 5000 W (forced)",
        "emergency stop",
    ];
    assert_eq!(orders, given);
}

#[test]
fn ratings_and_quorums_are_set_checked_shown_and_audited() {
    let cluster = Cluster::start();
    let settings = || cluster.client.get::<serde_json::Value>("/v1/settings").ok();
    eventually("the logged quorum", || settings().filter(|it| it["regions"][0]["quorum"].as_u64() > Some(1)));
    assert!(cluster.refused("largest-device 1 --watts 400").contains("is in watts"));
    assert!(cluster.refused("largest-device 99 --watts 400000").contains("no feeder 99"));
    assert!(cluster.refused("quorum 0 --meters 0").contains("1 to 16"));
    cluster.run("largest-device 1 --watts 400000");
    cluster.run("quorum 0 --meters 1");
    // The running devices raise the quorum again.
    eventually("the rating", || {
        settings().filter(|it| {
            it["largest_device_w"]["1"] == 400_000 && it["regions"][0]["quorum"].as_u64() > Some(1)
        })
    });
    let audit = cluster.json("audit --json");
    let orders =
        Vec::from_iter(audit.as_array().unwrap().iter().map(|entry| entry["order"].as_str().unwrap()));
    assert_eq!(orders, ["largest device of feeder 1: 400000 W", "quorum of 1 meters in region 0"]);
}

#[test]
fn an_enrolment_is_all_or_nothing_and_coverage_follows_it_from_its_window_on() {
    let cluster = Cluster::start();
    let rows: String = (DEVICES..DEVICES + 100).map(|device| format!("{device};0\r\n")).collect();
    let write = |last: &str| {
        std::fs::write(cluster.dir().join("new.csv"), format!("May\r\nDevice;Feeder\r\n{rows}{last}"))
    };
    write("0;5\r\n").unwrap();
    assert!(cluster.refused("enrol new.csv").contains("line 103: "));

    let before = cluster.client.feeders().unwrap()[0];
    write("").unwrap();
    assert!(cluster.run("enrol new.csv").starts_with("100 enrolled, 0 moved"));
    let after = eventually("the new devices", || {
        Some(cluster.client.feeders().ok()?[0]).filter(|feeder| feeder.enrolled != before.enrolled)
    });
    assert!(after.partial && after.enrolled == before.enrolled + 100);
    let earlier = cluster.client.windows(Scope::Feeders, &[0], before.window()..before.window().plus(1));
    assert_eq!(earlier.unwrap()[0].enrolled, before.enrolled);

    let revoke = |devices: &str| {
        let rows: String = devices.split(' ').map(|device| format!("{device},revoke\n")).collect();
        std::fs::write(cluster.dir().join("old.csv"), format!("device,action\n{rows}")).unwrap();
        "enrol old.csv"
    };
    assert!(cluster.run(revoke("5")).contains("1 revoked, 0 unchanged"));
    assert!(cluster.run(revoke("5")).contains("0 revoked, 1 unchanged"));
    assert!(cluster.refused(revoke("5 6 999999")).contains("line 4: device 999999 is not enrolled"));
    assert!(cluster.run(revoke("5 6")).contains("1 revoked, 1 unchanged"));
}

#[test]
fn an_enrolment_goes_round_a_paused_aggregator_once_and_that_never_passes_off_the_old_count() {
    let cluster = Cluster::start();
    let before = cluster.client.feeders().unwrap()[0].enrolled;
    std::fs::write(cluster.dir().join("new.csv"), format!("device,feeder\n{DEVICES},0\n")).unwrap();
    let paused = cluster.pause(Role::Aggregator.node(0));
    assert!(cluster.run("enrol new.csv").starts_with("1 enrolled"));
    let counted = eventually("the new device", || {
        Some(cluster.client.only(1).feeders().ok()?[0]).filter(|feeder| feeder.enrolled > before)
    });

    drop(paused);
    eventually("the woken aggregator", || {
        let feeder = cluster.client.only(0).feeders().ok()?[0];
        let feeder = Some(feeder).filter(|it| it.window() >= counted.window() && !it.stale)?;
        assert_eq!(feeder.enrolled, before + 1);
        Some(())
    });
    assert_eq!(cluster.json("audit --json").as_array().unwrap().len(), 1);
}
