//! What the API says against what the gateways hold, while nodes fail and leave.

use std::ops::Range;

use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::Aggregate;
use nordlicht_core::Role;
use nordlicht_wire::Window;

use crate::cluster::{Cluster, eventually};

/// Feeder 0's windows, once every device is counted in each.
fn whole_windows(client: &Client, range: &Range<Window>) -> Vec<Aggregate> {
    eventually("whole windows", || {
        let windows = client.windows(Scope::Feeders, &[0], range.clone()).ok()?;
        let whole = windows.iter().filter(|window| window.coverage == 1.0 && !window.stale);
        (whole.count() as u64 == range.end.0 - range.start.0).then_some(windows)
    })
}

/// Adds up the readings of feeder 0's devices, one by one, and compares them with its windows.
fn assert_readings_add_up(client: &Client, windows: &[Aggregate], range: &Range<Window>) {
    let (mut count, mut watts) = (0, 0);
    for device in 0..windows[0].enrolled as u32 {
        let page =
            eventually("a device's readings", || client.reading_pages(device, range.clone()).next()?.ok());
        count += page.readings.len() as u64;
        watts += page.readings.iter().map(|reading| i64::from(reading.power_w)).sum::<i64>();
    }
    assert_eq!(count, windows.iter().map(|window| window.revision).sum::<u64>());
    assert_eq!(watts * 8, windows.iter().map(|window| window.watt_eighths).sum::<i64>());
}

#[test]
fn windows_equal_the_readings_on_every_aggregator_through_restarts_and_moves() {
    let cluster = Cluster::start();
    let status = cluster.json("status --json");
    assert!(cluster.client.urls().iter().any(|url| status["api"] == **url));
    assert_eq!(
        (status["nodes"][0]["role"].as_str(), status["nodes"][0]["id"].as_u64()),
        (Some("gateway"), Some(0))
    );
    for field in ["id", "epoch", "window_start", "window_end", "coverage", "frequency_hz", "power_w"] {
        assert!(status["regions"][0][field].is_number(), "{field}");
    }

    let range =
        cluster.await_whole(Window::of_ms(status["regions"][0]["window_start"].as_u64().unwrap()), 10);
    let windows = whole_windows(&cluster.client.only(0), &range);
    assert_eq!(whole_windows(&cluster.client.only(1), &range), windows);
    assert_readings_add_up(&cluster.client, &windows, &range);
    let first =
        cluster.client.reading_pages(0, Window(0)..range.end).take(2).flat_map(|page| page.unwrap().readings);
    assert!(first.count() >= 10);

    let owner = Role::Gateway.node(cluster.client.placement().unwrap().feeders[0].owner);
    cluster.kill(Role::Aggregator.node(0));
    cluster.run(&format!("node remove {owner}"));
    assert!(cluster.client.nodes().unwrap().nodes.iter().all(|node| node.node_id() != owner));
    assert_readings_add_up(&cluster.client, &windows, &range);

    // The restarted aggregator's very first answer is the whole truth.
    let again = eventually("the restart", || {
        cluster.client.only(0).windows(Scope::Feeders, &[0], range.clone()).ok()
    });
    assert!(again.iter().map(|window| window.revision).eq(windows.iter().map(|window| window.revision)));

    // With one gateway left there is nowhere to put a second copy.
    cluster.kill(Role::Gateway.node((owner.index + 1) % 3));
    eventually("the warning", || cluster.run("status").contains("ONE COPY ONLY: feeders 0-11").then_some(()));
}
