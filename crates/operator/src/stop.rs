//! The emergency stop. With the cluster's folder it needs no aggregator.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use nordlicht_api::Target;
use nordlicht_api::reply::Done;
use nordlicht_core::message::admin::Order;

use crate::direct::by_coordinators;

/// After this the coordinators are asked too. If both ways succeed, the audit log shows the stop twice.
const API_HEAD_START: Duration = Duration::from_millis(1500);

/// Returns the map version from which it holds.
pub fn emergency_stop(cluster: Target) -> Result<u64> {
    let (client, (post, outcomes)) = (cluster.client()?, mpsc::channel());
    let by_api = move || -> Result<u64> {
        Ok(client.post::<Done>("/v1/emergency-stop", "application/json", b"")?.map_version)
    };
    if !cluster.api.is_empty() {
        return by_api().map_err(|error| anyhow!("{error:#}; with --dir, the stop needs no aggregator"));
    }
    let post_too = post.clone();
    std::thread::spawn(move || post.send(by_api()));
    let mut causes = match outcomes.recv_timeout(API_HEAD_START) {
        Ok(Ok(version)) => return Ok(version),
        Ok(Err(error)) => vec![format!("{error:#}")],
        Err(_) => Vec::new(),
    };
    std::thread::spawn(move || {
        post_too.send(by_coordinators(&cluster.dir, &Order::EmergencyStop { stop: true }, false))
    });
    for outcome in outcomes {
        match outcome {
            Ok(version) => return Ok(version),
            Err(error) => causes.push(format!("{error:#}")),
        }
    }
    bail!("THE STOP IS NOT CONFIRMED: {}", causes.join("; "))
}
