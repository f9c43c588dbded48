//! What operators see of the loop: who follows, a frequency that they can trust, and megawatts.

use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, Command, Region};
use nordlicht_core::Role;
use nordlicht_wire::Window;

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

/// The windows of 200 ms whose readings and headroom are all in, from `from_ms` on.
fn whole_windows(cluster: &Cluster, from_ms: u64) -> Option<Vec<Aggregate>> {
    let mut windows =
        cluster.client.windows(Scope::Regions, &[0], Window::of_ms(from_ms)..Window::NEVER).ok()?;
    windows.retain(|it| it.coverage == 1.0 && it.headroom_coverage == Some(1.0) && it.following == Some(1.0));
    Some(windows)
}

fn await_windows(cluster: &Cluster, from_ms: u64, count: usize) -> Vec<Aggregate> {
    eventually("whole windows", || Some(whole_windows(cluster, from_ms)?.get(..count)?.to_vec()))
}

fn commands_since(cluster: &Cluster, from_ms: u64) -> Option<Vec<Command>> {
    Some(cluster.client.command_pages(Window::of_ms(from_ms)..Window::NEVER).next()?.ok()?.commands)
}

fn now_ms(cluster: &Cluster) -> u64 {
    eventually("the time", || cluster.client.nodes().ok()).time
}

fn mean_power_w(windows: &[Aggregate]) -> f64 {
    windows.iter().map(|window| window.power_w).sum::<f64>() / windows.len() as f64
}

fn is_near(value: f64, expected: f64, share: f64) -> bool {
    (value / expected - 1.0).abs() <= share
}

/// Three seconds in which next to nothing is delivered. Devices boot into their safe default, and chargers take
/// several seconds to come back from it.
fn await_calm(cluster: &Cluster) -> Vec<Aggregate> {
    let is_calm = |it: &Aggregate| it.delivered_w.unwrap().abs() <= it.reserve_up_w.unwrap() / 200.0;
    eventually("a calm fleet", || {
        let windows = whole_windows(cluster, now_ms(cluster) - 20_000)?;
        Some(windows.last_chunk::<15>()?.to_vec()).filter(|last| last.iter().all(is_calm))
    })
}

/// The controller's figure for the reserve moves while devices are held up. So the dispatch may be accepted first, but
/// only if a window since `from_ms` has that much reserve.
fn await_refusal_beyond_the_reserve(cluster: &Cluster, from_ms: u64, power_w: f64) {
    eventually("a refusal beyond the reserve", || {
        let output = cluster.try_run(&format!("dispatch 0 --mw {} --for-s 60", power_w / 1e6));
        if output.status.success() {
            cluster.run("clear-dispatch 0");
            eventually("a window whose reserve covers the accepted dispatch", || {
                let windows =
                    cluster.client.windows(Scope::Regions, &[0], Window::of_ms(from_ms)..Window::NEVER);
                windows.ok()?.iter().any(|window| window.reserve_up_w >= Some(power_w)).then_some(())
            });
            return None;
        }
        assert_eq!(output.status.code(), Some(2));
        String::from_utf8_lossy(&output.stderr).contains("beyond the reserve").then_some(())
    });
}

/// The saved readings are the witness: what the fleet gives is how far their sum has moved.
#[test]
fn reserve_and_delivery_match_the_readings_and_a_dispatch_is_met_through_a_takeover() {
    let cluster = Cluster::playing(&format!(
        r#"{CLUSTER}fleet = {{ devices = 2000, feeders = 4, regions = 1, links = "ideal", {METERS} }}"#
    ));
    let calm = await_calm(&cluster);
    let (start_ms, calm_w) = (now_ms(&cluster), mean_power_w(&calm));
    let (up_w, down_w) = (calm[0].reserve_up_w.unwrap(), calm[0].reserve_down_w.unwrap());
    let baseline_w = |window: &Aggregate| window.power_w + window.delivered_w.unwrap();
    let await_given = |what: &str, expected_w: f64, share: f64| {
        eventually(what, || {
            let windows = await_windows(&cluster, now_ms(&cluster), 5);
            // Delivery follows the readings to the watt, in a transient too.
            for window in &windows {
                assert!((baseline_w(window) - baseline_w(&calm[0])).abs() <= 1.0, "{window:?} {:?}", calm[0]);
            }
            is_near(calm_w - mean_power_w(&windows), expected_w, share).then_some(())
        })
    };

    let await_refusal = |line: &str, cause: &str| {
        eventually(cause, || cluster.refused(line).contains(cause).then_some(()));
    };
    await_refusal_beyond_the_reserve(&cluster, calm[0].window_start, 1.02 * up_w);
    assert!(cluster.refused("dispatch all --mw 0.01 --for-s 60").contains("invalid value 'all'"));
    await_refusal("dispatch 0 --mw 0.01 --for-s 5 --ramp-s 6", "doesn't fit");
    for power_w in [up_w / 5.0, -down_w / 5.0] {
        // It is refused in a window for which too few devices were heard.
        let line = format!("dispatch 0 --mw {} --for-s 600", power_w / 1e6);
        eventually(&line, || cluster.try_run(&line).status.success().then_some(()));
        await_given("the dispatch", power_w, 0.05);
    }
    await_status(&cluster, "Region 0: dispatch of -0.");
    await_refusal(&format!("dispatch 0 --mw {} --for-s 60", 1.5 * up_w / 1e6), "stays in force");
    // While it converges, the offset moves by nearly 5% in each window, under any holder.
    let before = eventually("a settled offset", || {
        let commands = commands_since(&cluster, now_ms(&cluster) - 2000)?;
        let last = commands.last()?;
        let is_settled = commands.iter().all(|command| is_near(command.dispatch, last.dispatch, 0.015));
        (is_settled && commands.len() >= 5).then(|| last.clone())
    });
    let paused = cluster.pause(Role::Controller.node(before.controller));
    let (last, first) = eventually("a successor's command", || {
        let commands = commands_since(&cluster, before.time)?;
        let place = commands.iter().position(|command| command.epoch > before.epoch)?;
        Some((commands[..place].last()?.dispatch, commands[place].dispatch))
    });
    assert!(is_near(first, last, 0.05), "the offset stepped from {last} to {first}");
    await_given("the dispatch under its successor", -down_w / 5.0, 0.05);
    drop(paused);

    cluster.run("setpoint 0 --activation 1 --for-s 600");
    assert!(cluster.refused("dispatch 0 --mw 0.01 --for-s 60").contains("clear it first"));
    await_given("full activation", up_w, 0.1);

    let range = format!("report --from {start_ms}");
    cluster.run(&format!("{range} --out report.html"));
    cluster.run(&format!("{range} --out report.csv"));
    assert!(cluster.refused(&format!("{range} --out report.pdf")).contains(".html or .csv"));
    let read = |name| std::fs::read_to_string(cluster.dir().join(name)).unwrap();
    assert!(read("report.html").contains("<caption>Events: ") && !read("report.html").contains(" src="));
    let table = read("report.csv");
    let column = |name| table.lines().next().unwrap().split(',').position(|it| it == name).unwrap();
    let [event, response, incomplete] = ["event", "response_50_s", "event_incomplete"].map(column);
    let rows = table.lines().filter(|line| line.starts_with("0,all,"));
    let rows =
        Vec::from_iter(rows.map(|line| Vec::from_iter(line.split(','))).filter(|row| row[event] != "0"));
    let is_timed = |row: &Vec<&str>| row[response].parse::<f64>().is_ok();
    // A gap in the commands, as on a crowded machine, splits an event. Its rest has no start, and must say so.
    let last = rows.last().unwrap();
    assert!(
        last[event].parse::<u32>().unwrap() >= 3 && (is_timed(last) || last[incomplete] == "true"),
        "{last:?}"
    );
    assert!(rows.iter().any(is_timed), "{table}");

    // Under this limit a feeder can only be held at no load.
    cluster.run("clear-setpoint 0");
    cluster.run("default-limit --w-per-device 4 --force");
    await_status(&cluster, "DISPATCH MISSED");
    cluster.run("clear-dispatch all");
    let limited = await_region(&cluster, 0, "limits", |region| region.limited_feeders.len() == 4);
    await_status(&cluster, "Region 0: LIMITED feeders 0 told ");
    let limiting = eventually("the limits in the log of commands", || {
        let commands = commands_since(&cluster, limited.window.window_start - 2000)?;
        commands.into_iter().find(|command| command.limits == limited.limited_feeders)
    });
    // The window of the present time may have begun before that command.
    let reserve = await_windows(&cluster, Window::of_ms(limiting.time).end_ms(), 1)[0];
    assert!(
        reserve.reserve_up_w.unwrap() + reserve.reserve_down_w.unwrap() < (up_w + down_w) / 4.0,
        "{reserve:?}"
    );
}

#[test]
fn a_holder_that_hears_no_aggregator_limits_a_feeder_and_stopped_devices_do_not_follow() {
    let cluster = Cluster::playing(&format!(
        r#"{CLUSTER}fleet = {{ devices = 1000, feeders = 2, regions = 1, links = "ideal" }}
        fault = [
            {{ at = 0.0, until = 590.0, do = "cut", node = "controller:region=0", from = ["aggregator"] }},
            {{ at = 5.0, do = "overload", devices = {{ feeders = [0] }}, factor = 1.5 }},
        ]"#
    ));
    // No aggregator hears that controller's commands, so the reserve of 966 kW is not known, and only the devices'
    // power can show the relief.
    await_region(&cluster, 0, "the relief", |region| {
        region.window.delivered_w.is_some_and(|given_w| given_w > 966_000.0 / 3.0)
    });
    cluster.run("emergency-stop");
    await_region(&cluster, 0, "no device following", |region| region.window.following == Some(0.0));
}
