//! `nordlicht load`.

use nordlicht_api::client::Scope;
use nordlicht_runtime::Fleet;
use nordlicht_wire::Window;
use serde_json::Value;

use crate::cluster::{Cluster, eventually, permit, spec};

#[test]
fn what_the_load_generator_counts_as_acked_is_in_the_windows() {
    let _permit = permit();
    let mut spec = spec();
    spec.fleet = Fleet::numbered(vec![0], 1);
    let cluster = Cluster::start(&spec);
    let (client, now) = (cluster.client(), || Window::of_ms(cluster.client().nodes().unwrap().time));

    let (start, output, end) = (now(), cluster.try_run("load --devices 1000 --seconds 2 --json"), now());
    let outcome: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    assert_eq!(outcome["offered_per_s"], 5_000);
    let acked = 2 * outcome["acked_per_s"].as_u64().unwrap();
    assert!((1..=10_000).contains(&acked), "{outcome}");
    eventually("the acked readings to be counted", || {
        let windows = client.windows(Scope::Regions, &[], start..end).ok()?;
        (windows.iter().map(|window| window.revision).sum::<u64>() >= acked).then_some(())
    });
}

#[test]
fn the_load_generator_leaves_a_cluster_with_real_devices_alone() {
    let _permit = permit();
    let cluster = Cluster::start(&spec());
    assert!(cluster.refused("load").contains("this cluster has devices"));
    assert_eq!(cluster.audit(), [""; 0]);
}
