//! Sealing and the archive, on real processes. The readings are those that the last release left in its logs.

mod archive;
#[path = "../orders/cluster.rs"]
#[allow(dead_code)]
mod cluster;
#[path = "../common/mod.rs"]
mod common;
mod migration;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

use cluster::{Cluster, eventually, files_in};
use nordlicht_core::{NodeId, Role};
use nordlicht_runtime::{ClusterSpec, Counts, Fleet};

fn release() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases/0.2.1")
}

/// A kill is a power cut. It has the release's twelve feeders, of which the first four can have simulated devices.
fn spec() -> ClusterSpec {
    let counts = Counts { gateways: 3, aggregators: 2, controllers: 1, relays: 1, coordinators: 3 };
    let sizes = [cluster::spec().fleet.feeder_sizes(), vec![25; 8]].concat();
    ClusterSpec { drill: true, ..ClusterSpec::loopback(counts, Fleet::numbered(sizes, 2)).unwrap() }
}

fn with_old_data(spec: &ClusterSpec) -> Cluster {
    let cluster = Cluster::new(spec);
    for node in cluster.nodes().into_iter().filter(|it| matches!(it.role, Role::Gateway | Role::Aggregator)) {
        let mut files = files_in(&release().join(format!("{}-{}", node.role.name(), node.index)));
        files.extend(cluster.files(node));
        cluster.put_files(node, &files);
    }
    cluster
}

/// The names of the gateways' files that end like this.
fn gateway_files(cluster: &Cluster, ending: &str) -> Vec<String> {
    let names = |node: NodeId| cluster.files(node).into_keys().filter(|name| name.ends_with(ending));
    (0..3).flat_map(|index| names(Role::Gateway.node(index))).collect()
}

fn await_sealing(cluster: &Cluster) {
    eventually("the old logs to go", || {
        gateway_files(cluster, "readings-0000000002.seg").is_empty().then_some(())
    });
}

/// It must give what the release itself exported.
fn assert_exports_all(cluster: &Cluster, options: &str) {
    let exported: BTreeMap<String, i64> =
        serde_json::from_slice(&fs::read(release().join("exported.json")).unwrap()).unwrap();
    let (path, until) = (cluster.path("all.csv"), exported["until_ms"]);
    fs::remove_file(&path).ok();
    cluster.run(&format!("export readings --from 0 --to {until} --out all.csv{options}"));
    let rows: Vec<BTreeMap<String, String>> =
        csv::Reader::from_path(path).unwrap().deserialize().collect::<Result<_, _>>().unwrap();
    let sum = |column: &str| rows.iter().map(|row| row[column].parse::<i64>().unwrap()).sum::<i64>();
    let expected = ["readings", "power_w", "frequency_mhz"].map(|column| exported[column]);
    assert_eq!([rows.len() as i64, sum("power_w"), sum("frequency_mhz")], expected);
}
