//! What operators see of the loop: who follows, a frequency that they can trust, and megawatts.

use nordlicht_aggregator::reply::Region;

use crate::cluster::{Cluster, eventually};

const CLUSTER: &str = "seed = 1\nduration_s = 600\n\
    cluster = { gateways = 2, aggregators = 2, controllers = 2, relays = 2, coordinators = 3 }\n";
const METERS: &str = "meters = [{ share = 1.0, step_mhz = 10, noise_mhz = 7, bias_mhz = 10 }]";

fn await_region(cluster: &Cluster, id: usize, what: &str, holds: impl Fn(&Region) -> bool) -> Region {
    let whole = |region: &Region| region.window.coverage > 0.97 && holds(region);
    eventually(what, || Some(cluster.client.regions().ok()?.swap_remove(id)).filter(whole))
}

fn await_status(cluster: &Cluster, text: &str) {
    eventually(text, || cluster.run("status").contains(text).then_some(()));
}

#[test]
fn stuck_meters_move_no_median_an_island_is_named_and_a_region_that_does_not_follow_says_so() {
    let cluster = Cluster::playing(&format!(
        r#"{CLUSTER}fleet = {{ devices = 2400, feeders = 12, regions = 4, {METERS}, sizes = [{{ feeders = [0, 4, 8, 1, 5, 9], devices = 200 }}] }}
        grid = [{{ at = 0.0, hz = 49.85, regions = [2, 3] }}, {{ at = 0.0, hz = 50.3, feeders = [6] }}]
        fault = [
            {{ at = 0.0, do = "stuck", hz = 45.0, devices = {{ regions = [0], count = 270 }} }},
            {{ at = 0.0, do = "stuck", hz = 45.0, devices = {{ feeders = [5] }} }},
            {{ at = 3.0, until = 590.0, do = "hold", devices = {{ regions = [3] }} }},
        ]"#
    ));
    for id in [0, 1] {
        let moved = |region: &Region| region.window.frequency_hz.is_some_and(|mean| mean < 48.5);
        let median_hz = await_region(&cluster, id, "stuck meters", moved).window.median_hz.unwrap();
        assert!((median_hz - 50.0).abs() <= 0.011, "{median_hz}");
    }
    await_status(&cluster, "Region 1: DISAGREEING feeders 5 at 45.000 Hz\n");
    await_status(&cluster, "Region 2: DISAGREEING feeders 6 at 50.");

    let held = await_region(&cluster, 3, "the mark", |region| {
        region.not_following && region.window.following == Some(0.0)
    });
    assert!(
        held.armed
            && held.window.class_power_w.unwrap().to_array().iter().sum::<f64>() == held.window.power_w
    );
    await_status(&cluster, "NOT FOLLOWING");
    let token = cluster.token("viewer");
    let metric =
        |line: &str| eventually(line, || cluster.http("GET /metrics", &token).1.contains(line).then_some(()));
    metric("nordlicht_region_not_following{region=\"3\"} 1\n");
    metric("nordlicht_region_not_following{region=\"1\"} 0\n");
    cluster.run("disarm 3");
    metric("nordlicht_region_not_following{region=\"3\"} 0\n");
}
