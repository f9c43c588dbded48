//! The emergency stop. With the cluster's folder it needs no aggregator.

use std::path::Path;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use nordlicht_api::Target;
use nordlicht_api::client::{local_user, mint};
use nordlicht_api::reply::Done;
use nordlicht_core::message::admin::{AdminMessage, Order, Precondition, Refusal, Reply, Request};
use nordlicht_core::token::TokenRole;
use nordlicht_core::{Message, Role};
use nordlicht_runtime::{ClusterDir, ask_coordinator};

/// After this the coordinators are asked too. If both ways succeed, the audit log shows the stop twice.
const API_HEAD_START: Duration = Duration::from_millis(1500);
const COORDINATOR_PATIENCE: Duration = Duration::from_secs(2);
const ELECTION_PAUSE: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(10);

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
    std::thread::spawn(move || post_too.send(by_coordinators(&cluster.dir)));
    for outcome in outcomes {
        match outcome {
            Ok(version) => return Ok(version),
            Err(error) => causes.push(format!("{error:#}")),
        }
    }
    bail!("THE STOP IS NOT CONFIRMED: {}", causes.join("; "))
}

fn by_coordinators(dir: &Path) -> Result<u64> {
    let dir = ClusterDir::open(dir)?;
    // Only coordinators see this token, and they could give any order anyway. So no clock can stand in its way.
    let (id, token) = (rand::random(), mint(&dir, TokenRole::Operator, local_user(), None)?);
    let (mut precondition, began) = (Precondition { seen: 0, ..Precondition::default() }, Instant::now());
    let coordinators: Vec<_> = dir.spec.with_role(Role::Coordinator).map(|node| node.id).collect();
    let (mut rotation, mut cause) = (0, String::new());
    while began.elapsed() < PATIENCE {
        let coordinator = coordinators[rotation % coordinators.len()];
        let request = Request::Order(Order::EmergencyStop { stop: true });
        let request = AdminMessage::Request { id, token: token.clone(), request, precondition };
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
            Ok(Ok(other)) => format!("{coordinator} answered {other:?}"),
            Ok(Err(refusal)) => format!("{coordinator}: {refusal}"),
            Err(error) => format!("{coordinator}: {error:#}"),
        };
        rotation += 1;
        std::thread::sleep(ELECTION_PAUSE);
    }
    bail!("no majority of coordinators confirmed it either ({cause})")
}
