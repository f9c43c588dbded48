//! `/metrics`: the whole cluster in Prometheus's text format, from any one aggregator.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{Display, Write};
use std::time::Duration;

use axum::http::{HeaderMap, header};
use axum::response::IntoResponse;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Basis, ByClass, LoadMark, Node, Region, SiteLoss};
use nordlicht_core::{NodeState, Role};
use nordlicht_wire::Class;
use tokio::time::timeout;
use utoipa_axum::routes;

use super::Routes;
use super::auth::Viewer;
use super::present::Present;
use super::sight::Sight;
use crate::{Copies, View};

const LOW_ENDURANCE_MIN: f64 = 15.0;
/// What a scrape's reply is left for its way.
const REPLY_TIME: Duration = Duration::from_millis(150);

pub fn routes() -> Routes {
    Routes::new().routes(routes!(metrics))
}

/// Every node's counters and every region's current window, for Prometheus.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "text/plain")))]
async fn metrics(caller: Viewer, headers: HeaderMap) -> impl IntoResponse {
    let mut families = Families::default();
    of_nodes(&caller.view, &mut families);
    let present = timeout(patience(&headers), Present::of(&caller.api, &caller.view, Scope::Regions, &[]));
    let (present, copies) = tokio::join!(present, caller.api.calls.confirm(&caller.view));
    of_copies(&caller.view, &copies, &mut families);
    present
        .into_iter()
        .flatten()
        .for_each(|present| of_windows(&caller.view, present, Sight::of(&caller.token), &mut families));
    families.add_reported(&caller.view.nodes());
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], families.0.into_values().collect::<String>())
}

/// How long the regions' windows may take. A scrape that times out loses the nodes' series too.
fn patience(headers: &HeaderMap) -> Duration {
    let seconds =
        headers.get("x-prometheus-scrape-timeout-seconds").and_then(|it| it.to_str().ok()?.parse().ok());
    let scrape = seconds.and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    scrape.map_or(Duration::MAX, |scrape| scrape.saturating_sub(REPLY_TIME))
}

/// The lines of each metric, by its name. The format wants them together.
#[derive(Default)]
struct Families(BTreeMap<String, String>);

impl Families {
    fn add(&mut self, name: &str, help: &str, labels: &str, value: impl Display) {
        let name = full_name(name);
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let lines = self.0.entry(name.clone());
        let lines = lines.or_insert_with(|| format!("# HELP {name} {help}\n# TYPE {name} {kind}\n"));
        _ = writeln!(lines, "{name}{labels} {value}");
    }

    fn flag(&mut self, name: &str, help: &str, labels: &str, set: bool) {
        self.add(name, help, labels, u8::from(set));
    }

    /// What nodes say of themselves, after all else. Rules merge every series of a name, so a node that could use one
    /// of the aggregator's own could mute an alert.
    fn add_reported(&mut self, nodes: &[Node]) {
        let own = BTreeSet::from_iter(self.0.keys().cloned());
        let is_free = |name: &str| {
            let name = full_name(name);
            !own.contains(&name) && !SOMETIMES_OWN.iter().any(|start| name.starts_with(&full_name(start)))
        };
        for node in nodes {
            let at = &labels(node);
            let counters = node.counters.iter().map(|(name, count)| (format!("{name}_total"), count));
            for (name, count) in counters.filter(|(name, _)| is_free(name)) {
                self.add(&name, "Counted since the node started.", at, count);
            }
            for (name, value) in node.gauges.iter().filter(|(name, value)| value.is_finite() && is_free(name))
            {
                self.add(name, "As the node last reported it.", at, value);
            }
        }
    }
}

/// How the names begin that the aggregator gives only when it knows their values.
const SOMETIMES_OWN: [&str; 5] =
    ["region_", "emergency_stop", "feeders_partial", "loop_estimate", "sealed_until"];

fn full_name(name: &str) -> String {
    format!("nordlicht_{}", name.replace(|c: char| !c.is_ascii_alphanumeric(), "_"))
}

fn labels(node: &Node) -> String {
    format!("{{role=\"{}\",node=\"{}\"}}", node.role.name(), node.node_id())
}

fn of_nodes(view: &View, out: &mut Families) {
    for node in view.nodes() {
        let (id, at) = (node.node_id(), &labels(&node));
        out.flag("node_up", "The coordinators hear this node.", at, node.state != NodeState::Down);
        out.flag("node_draining", "It is handing its work to others.", at, node.state == NodeState::Draining);
        out.flag("node_reporting", "This aggregator hears this node.", at, view.report(id).is_some());
        if let Some(version) = &node.version {
            out.add(
                "node_info",
                "The release that it runs.",
                &at.replace('}', &format!(",version=\"{version}\"}}")),
                1,
            );
        }
        if node.role == Role::Gateway {
            out.add("gateway_feeders", "Feeders that it owns.", at, node.feeders);
        }
    }
    if let Some(time) = view.loop_time() {
        out.add("loop_estimate_seconds", "From a reading to its command.", "", time.total_ms / 1000.0);
    }
    out.flag("raft_has_leader", "The coordinators have a leader.", "", view.leader().is_some());
    if !view.doubts_settings() {
        out.flag("emergency_stop", "The emergency stop is set.", "", view.map.settings.emergency_stop);
    }
    out.add("cluster_time_seconds", "The time that labels windows.", "", view.time.ms() as f64 / 1000.0);
}

fn of_copies(view: &View, copies: &Copies, out: &mut Families) {
    out.add("feeders_with_one_copy", "Feeders not known to be on two gateways.", "", copies.one_copy().len());
    out.add(
        "feeders_with_no_copy",
        "Feeders with readings on no running gateway.",
        "",
        copies.no_copy().len(),
    );
    out.add(
        "one_copy_bytes",
        "Sealed files that are not on two running gateways.",
        "",
        copies.one_copy_bytes(),
    );
    let loss = copies.losses().last().map_or(0, |loss| loss.at / 1000);
    out.add("last_loss_timestamp_seconds", "When the last copy of readings was last lost, or 0.", "", loss);
    if let Some(catalogue) = copies.catalogue() {
        out.add(
            "sealed_until_seconds",
            "Readings before this time are sealed.",
            "",
            catalogue.sealed_until().start_ms() / 1000,
        );
    }
    let losses = view.site_losses(copies);
    out.add("sites", "Sites that have nodes.", "", losses.len());
    let count = |survives: fn(&SiteLoss) -> bool| losses.iter().filter(|loss| !survives(loss)).count();
    let vital = [
        ("readings", count(|it| it.readings_survive)),
        ("acks", count(|it| it.acks_survive == Some(true))),
        ("leases", count(|it| it.leases_survive)),
        ("relays", count(|it| it.relays_survive)),
        ("history", count(|it| it.history_survives)),
    ];
    for (part, sites) in vital {
        out.add(
            "vital_sites",
            "Sites whose loss this part would not survive.",
            &format!("{{part=\"{part}\"}}"),
            sites,
        );
    }
}

/// Left out while the aggregator has no current window.
fn of_windows(view: &View, present: Present, sight: Sight, out: &mut Families) {
    let partial: usize = present.responses.values().map(|response| response.partial_feeders).sum();
    out.add("feeders_partial", "Feeders with devices whose coverage is below 90%.", "", partial);
    for mut region in present.regions(view, Sight::Exact) {
        // Alerts need these, and they name no feeder and no amount.
        let is_low = is_endurance_low(view, &region);
        let (limited, capped, disagreeing) =
            (region.limited_feeders.len(), region.capped_feeders.len(), region.disagreeing_feeders.len());
        sight.blur_regions(std::slice::from_mut(&mut region));
        let (window, at) = (region.window, &format!("{{region=\"{}\"}}", region.window.id));
        out.add("region_epoch", "The epoch of the newest lease.", at, region.epoch);
        out.flag("region_leased", "A controller holds the lease.", at, region.controller.is_some());
        if !region.settings_stale {
            out.flag("region_armed", "Devices are told to follow commands.", at, region.armed);
        }
        out.add(
            "region_heard_coverage_ratio",
            "Devices heard in 1.7 s over devices enrolled.",
            at,
            region.heard_coverage,
        );
        if let Some(slow) = region.slow_devices {
            out.add("region_slow_devices", "Devices that take over 100 ms to act.", at, slow);
        }
        out.add("region_held_devices", "Devices that hold a stop which was lost.", at, region.held_devices);
        let is_up = |it: &&u16| view.report(Role::Aggregator.node(**it)).is_some();
        out.add(
            "region_owners",
            "Its aggregators that are heard.",
            at,
            region.aggregators.iter().filter(is_up).count(),
        );
        out.flag(
            "region_unreachable",
            "None of them answered, so its window is left out.",
            at,
            region.unreachable,
        );
        if region.unreachable {
            continue;
        }
        let [start, end] = [window.window_start, window.window_end].map(|ms| ms as f64 / 1000.0);
        out.add("region_window_start_seconds", "The start of the window that these describe.", at, start);
        out.add("region_window_end_seconds", "The end of the window that these describe.", at, end);
        out.add("region_revision", "The readings counted in that window.", at, window.revision);
        out.add("region_coverage_ratio", "Devices heard over devices enrolled.", at, window.coverage);
        out.flag("region_partial", "Coverage is below 90%.", at, window.partial);
        out.flag(
            "region_median_partial",
            "Its frequency is of under 90% of the devices.",
            at,
            window.median_partial,
        );
        out.flag("region_stale", "This aggregator is out of touch with a gateway.", at, window.stale);
        out.flag(
            "region_headroom_partial",
            "Its megawatts are of under 90% of the devices.",
            at,
            !window.has_whole_megawatts(),
        );
        out.add("region_enrolled_devices", "Devices enrolled in that window.", at, window.enrolled);
        out.add("region_power_watts", "Power drawn by the devices heard.", at, window.power_w);
        let known = [
            ("region_frequency_hertz", "The median frequency of the readings.", window.median_hz),
            ("region_mean_frequency_hertz", "Their mean, which a bad meter moves.", window.frequency_hz),
            ("region_activation_ratio", "What the newest command asks.", region.activation),
            ("region_following_ratio", "Devices that follow over devices enrolled.", window.following),
            (
                "region_overruling_devices",
                "Devices whose meter contradicts their command.",
                window.overruling_devices,
            ),
            ("region_faulty_devices", "Devices that report a fault.", window.faulty_devices),
            (
                "region_headroom_coverage_ratio",
                "Devices with a known headroom over devices enrolled.",
                window.headroom_coverage,
            ),
            ("region_reserve_up_watts", "What full activation would deliver.", window.reserve_up_w),
            ("region_reserve_down_watts", "What full negative activation would take.", window.reserve_down_w),
            ("region_asked_watts", "What the commands in force ask.", window.asked_w),
            (
                "region_delivered_watts",
                "Baseline less power, of the devices that hold a command.",
                window.delivered_w,
            ),
        ];
        for (name, help, value) in known {
            value.inspect(|value| out.add(name, help, at, value));
        }
        for (class, watts) in
            Class::ALL.into_iter().zip(window.class_power_w.into_iter().flat_map(ByClass::to_array))
        {
            let at = &format!("{{region=\"{}\",class=\"{}\"}}", window.id, class.name());
            out.add("region_class_power_watts", "Power drawn by the devices heard of one class.", at, watts);
        }
        out.flag(
            "region_not_following",
            "It is armed, and most of the headroom heard doesn't follow.",
            at,
            region.not_following,
        );
        if !region.commands_stale {
            of_products(&region, at, out);
            let answers = region.command_frequency_hz.is_some();
            out.flag(
                "region_knows_frequency",
                "Its commands rest on enough votes to answer the frequency.",
                at,
                answers,
            );
            out.flag("region_endurance_low", "What is committed would last under 15 minutes.", at, is_low);
            out.flag(
                "region_manual",
                "A setpoint replaces the droop law.",
                at,
                region.basis == Some(Basis::Manual),
            );
            out.add("region_limited_feeders", "Feeders held within their limits.", at, limited);
            out.add("region_capped_feeders", "Feeders capped for want of a load.", at, capped);
            out.flag(
                "region_dispatch_missed",
                "A dispatch is not met within 5%.",
                at,
                region.dispatch_missed,
            );
        }
        for (mark, counts) in region.load_marks().iter().flat_map(|it| LoadMark::ALL.map(|mark| (mark, it))) {
            let at = &format!("{{region=\"{}\",mark=\"{}\"}}", window.id, mark.name());
            out.add("region_marked_loads", "Feeders whose load has this mark.", at, counts.with(mark));
        }
        out.add("region_disagreeing_feeders", "Feeders with a frequency of their own.", at, disagreeing);
    }
}

fn is_endurance_low(view: &View, region: &Region) -> bool {
    let committed = view.committed(region.window.id).lasting();
    region.energy.is_some_and(|it| {
        let ways = [(committed.up_w, it.endurance_up_min), (committed.down_w, it.endurance_down_min)];
        ways.iter().any(|&(watts, minutes)| watts > 0 && minutes < LOW_ENDURANCE_MIN)
    })
}

fn of_products(region: &Region, at: &str, out: &mut Families) {
    let schedule = region.schedule.clone().unwrap_or_default();
    let is_short = schedule.next_shortfall.is_some();
    let is_clamped = region.dispatch.is_some_and(|it| it.clamped_to_w.is_some());
    out.flag("region_schedule_missed", "What is committed now is not given.", at, schedule.missed);
    out.flag(
        "region_schedule_short",
        "The reserve would not cover a commitment of the next 36 hours.",
        at,
        is_short,
    );
    out.flag(
        "region_stream_clamped",
        "A stream's setpoint is beyond what the region can spare.",
        at,
        is_clamped,
    );
    out.add(
        "region_recharge_watts",
        "The shift of the baseline that restores the charge.",
        at,
        schedule.recharge_w,
    );
    for product in &schedule.products {
        let at = &format!("{{region=\"{}\",product=\"{}\"}}", region.window.id, product.product.name());
        out.add(
            "region_product_committed_watts",
            "What is sold for this quarter of an hour.",
            at,
            product.committed_w,
        );
        product
            .asked_w
            .inspect(|watts| out.add("region_product_asked_watts", "What a product asks now.", at, watts));
    }
    if let Some(energy) = region.energy {
        for (way, watt_hours, minutes) in [
            ("up", energy.up_wh, energy.endurance_up_min),
            ("down", energy.down_wh, energy.endurance_down_min),
        ] {
            out.add(
                &format!("region_energy_{way}_joules"),
                "What devices of limited energy have left.",
                at,
                3600 * watt_hours,
            );
            out.add(
                &format!("region_endurance_{way}_seconds"),
                "How long full activation would last.",
                at,
                60.0 * minutes,
            );
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_cannot_report_under_a_name_of_the_aggregator() {
        let node = serde_json::json!({
            "role": "relay", "id": 0, "state": "up", "site": "", "peer": "127.0.0.1:1", "leader": false,
            "regions": [], "history_of": [], "feeders": 0, "counters": {},
            "gauges": { "feeders with no-copy": 0, "region_leased": 1, "busy": 1 },
        });
        let mut families = Families::default();
        families.add("feeders_with_no_copy", "", "", 3);
        families.add_reported(&[serde_json::from_value(node).unwrap()]);
        let series =
            families.0.values().flat_map(|lines| lines.lines()).filter(|line| !line.starts_with('#'));
        let expected =
            ["nordlicht_busy{role=\"relay\",node=\"relay:0\"} 1", "nordlicht_feeders_with_no_copy 3"];
        assert_eq!(Vec::from_iter(series), expected);
    }
}
