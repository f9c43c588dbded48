//! Gives an order to the coordinators themselves, for when no aggregator serves. It needs the cluster's folder.

use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use nordlicht_api::client::mint_for_coordinators;
use nordlicht_core::message::admin::{AdminMessage, Order, Precondition, Refusal, Reply, Request};
use nordlicht_core::{Message, Role};
use nordlicht_runtime::{ClusterDir, ask_coordinator};

const COORDINATOR_PATIENCE: Duration = Duration::from_secs(2);
const ELECTION_PAUSE: Duration = Duration::from_millis(100);
const ALL_TRIES_TIMEOUT: Duration = Duration::from_secs(10);

/// Returns the map version from which the order holds.
pub fn by_coordinators(dir: &Path, order: &Order, force: bool) -> Result<u64> {
    let dir = ClusterDir::open(dir)?;
    let request = Request::Order(order.clone());
    let (id, token) = (rand::random(), mint_for_coordinators(&dir, request.needs())?);
    let (mut precondition, began) =
        (Precondition { seen: 0, force, ..Precondition::default() }, Instant::now());
    let coordinators: Vec<_> = dir.spec.with_role(Role::Coordinator).map(|node| node.id).collect();
    let (mut rotation, mut cause) = (0, String::new());
    while began.elapsed() < ALL_TRIES_TIMEOUT {
        let coordinator = coordinators[rotation % coordinators.len()];
        let request = AdminMessage::Request {
            id,
            token: token.clone(),
            request: request.clone(),
            precondition,
            arrived_by: Default::default(),
        };
        let is_reply = |message| match message {
            Message::Admin(AdminMessage::Reply { id: answered, reply }) if answered == id => Some(reply),
            _ => None,
        };
        cause = match ask_coordinator(&dir, coordinator, request, COORDINATOR_PATIENCE, is_reply) {
            Ok(Ok(Reply::Done { map_version })) => return Ok(map_version),
            Ok(Err(Refusal::Superseded { map_version })) => {
                precondition.seen = precondition.seen.max(map_version);
                continue;
            }
            Ok(Err(refusal @ (Refusal::Conflict(_) | Refusal::Invalid(_) | Refusal::NeedsForce(_)))) => {
                bail!("{refusal}")
            }
            Ok(Ok(other)) => format!("{coordinator} answered {other:?}"),
            Ok(Err(refusal)) => format!("{coordinator}: {refusal}"),
            Err(error) => format!("{coordinator}: {error:#}"),
        };
        rotation += 1;
        std::thread::sleep(ELECTION_PAUSE);
    }
    bail!("no majority of coordinators confirmed it either ({cause})")
}
