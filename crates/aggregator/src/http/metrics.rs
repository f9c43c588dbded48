//! `/metrics`: the whole cluster in Prometheus's text format, from any one aggregator.

use std::collections::BTreeMap;
use std::fmt::{Display, Write};

use axum::http::header;
use axum::response::IntoResponse;
use nordlicht_core::{NodeState, Role};
use utoipa_axum::routes;

use super::Routes;
use super::auth::Viewer;
use super::windows::{current, current_regions};
use crate::View;
use crate::client::Scope;

pub fn routes() -> Routes {
    Routes::new().routes(routes!(metrics))
}

/// Every node's counters and every region's current window, for Prometheus.
#[utoipa::path(get, path = "/metrics", responses((status = OK, body = String, content_type = "text/plain")))]
async fn metrics(caller: Viewer) -> impl IntoResponse {
    let mut families = Families::default();
    of_nodes(&caller.view, &mut families);
    of_windows(&caller.view, &mut families);
    ([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], families.0.into_values().collect::<String>())
}

/// The lines of each metric, by its name. The format wants them together.
#[derive(Default)]
struct Families(BTreeMap<String, String>);

impl Families {
    fn add(&mut self, name: &str, help: &str, labels: &str, value: impl Display) {
        let name = format!("nordlicht_{}", name.replace(|c: char| !c.is_ascii_alphanumeric(), "_"));
        let kind = if name.ends_with("_total") { "counter" } else { "gauge" };
        let lines = self.0.entry(name.clone());
        let lines = lines.or_insert_with(|| format!("# HELP {name} {help}\n# TYPE {name} {kind}\n"));
        _ = writeln!(lines, "{name}{labels} {value}");
    }

    fn flag(&mut self, name: &str, help: &str, labels: &str, set: bool) {
        self.add(name, help, labels, u8::from(set));
    }
}

fn of_nodes(view: &View, out: &mut Families) {
    for node in view.nodes() {
        let id = node.node_id();
        let at = &format!("{{role=\"{}\",node=\"{id}\"}}", id.role.name());
        out.flag("node_up", "The coordinators hear this node.", at, node.state != NodeState::Down);
        out.flag("node_draining", "It is handing its work to others.", at, node.state == NodeState::Draining);
        out.flag("node_reporting", "This aggregator hears this node.", at, view.report(id).is_some());
        for (name, count) in &node.counters {
            out.add(&format!("{name}_total"), "Counted since the node started.", at, count);
        }
        for (name, value) in node.gauges.iter().filter(|(_, value)| value.is_finite()) {
            out.add(name, "As the node last reported it.", at, value);
        }
        if node.role == Role::Gateway {
            out.add("gateway_feeders", "Feeders that it owns.", at, node.feeders);
        }
    }
    if let Some(time) = view.loop_time() {
        out.add("loop_estimate_seconds", "From a reading to its command.", "", time.total_ms / 1000.0);
    }
    out.flag("raft_has_leader", "The coordinators have a leader.", "", view.leader().is_some());
    out.flag("emergency_stop", "The emergency stop is set.", "", view.map.settings.emergency_stop);
    out.add("feeders_with_one_copy", "Feeders not known to be on two gateways.", "", view.one_copy().len());
    let loss = view.losses().last().map_or(0, |loss| loss.at / 1000);
    out.add("last_loss_timestamp_seconds", "When both copies of a feeder were last lost, or 0.", "", loss);
    out.add("cluster_time_seconds", "The time that labels windows.", "", view.time.ms() as f64 / 1000.0);
}

/// Left out while the aggregator has no current window.
fn of_windows(view: &View, out: &mut Families) {
    for region in current_regions(view, &[]).unwrap_or_default() {
        let (window, at) = (region.window, &format!("{{region=\"{}\"}}", region.window.id));
        let [start, end] = [window.window_start, window.window_end].map(|ms| ms as f64 / 1000.0);
        out.add("region_window_start_seconds", "The start of the window that these describe.", at, start);
        out.add("region_window_end_seconds", "The end of the window that these describe.", at, end);
        out.add("region_revision", "The readings counted in that window.", at, window.revision);
        out.add("region_coverage_ratio", "Devices heard over devices enrolled.", at, window.coverage);
        out.flag("region_partial", "Coverage is below 90%.", at, window.partial);
        out.flag("region_stale", "This aggregator is out of touch with a gateway.", at, window.stale);
        out.add("region_enrolled_devices", "Devices enrolled in that window.", at, window.enrolled);
        out.add("region_power_watts", "Power drawn by the devices heard.", at, window.power_w);
        if let Some(hertz) = window.frequency_hz {
            out.add("region_frequency_hertz", "The mean frequency of the readings.", at, hertz);
        }
        if let Some(activation) = region.activation {
            out.add("region_activation_ratio", "What the newest command asks.", at, activation);
        }
        out.add("region_epoch", "The epoch of the newest lease.", at, region.epoch);
        out.flag("region_leased", "A controller holds the lease.", at, region.controller.is_some());
        out.flag("region_armed", "Devices follow commands.", at, region.armed);
    }
    if let Ok(feeders) = current(view, Scope::Feeders, &[]) {
        let partial = feeders.iter().filter(|feeder| feeder.partial && feeder.enrolled > 0).count();
        out.add("feeders_partial", "Feeders with devices whose coverage is below 90%.", "", partial);
    }
}
