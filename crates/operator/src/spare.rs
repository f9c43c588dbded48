//! `nordlicht status --wait`: the wait until the cluster can spare a node.

use std::time::{Duration, Instant};

use anyhow::Context;
use nordlicht_api::client::{Client, Error};
use nordlicht_api::reply::{Node, Status};
use nordlicht_api::spare::*;
use nordlicht_core::{NodeId, Role};

use crate::status::some_of;

/// A roll names its next node in this variable, or `none` at its end. It is no option, so that `deploy/machines` can
/// roll back to a binary that lacks it.
const ROLLS_NEXT: &str = "NORDLICHT_ROLLS_NEXT";
/// For so long, an aggregator goes by what a gateway or coordinator last said.
const REPORTS_LAST_MS: u64 = 1000;
const ASK_EVERY: Duration = Duration::from_millis(300);

/// A node that has just been stopped still looks well for a moment, so it counts only reports from after its own start.
pub fn await_spare(client: &Client, seconds: u32) -> anyhow::Result<Status> {
    let roll = std::env::var(ROLLS_NEXT).ok();
    let next = roll.as_ref().filter(|next| *next != "none").map(|next| next.parse::<NodeId>());
    let next = next.transpose().context(ROLLS_NEXT)?;
    let (began, mut told) = (Instant::now(), String::new());
    loop {
        let waited_ms = began.elapsed().as_millis() as u64;
        let reasons = match client.status() {
            Ok(status) => {
                let is_unheard =
                    |node: &&Node| node.heard_ms_ago.is_none_or(|ms| ms + REPORTS_LAST_MS >= waited_ms);
                let unheard = Vec::from_iter(status.nodes.iter().filter(is_unheard).map(Node::node_id));
                let unreached = || client.unreached(&status.nodes);
                match obstacles(&status.cannot_spare, unheard, unreached, roll.is_some(), next) {
                    obstacles if obstacles.is_empty() => return Ok(status),
                    obstacles => some_of(obstacles.into_iter()),
                }
            }
            Err(error @ Error::Unavailable(_)) => error.to_string(),
            Err(error) => return Err(error.into()),
        };
        anyhow::ensure!(
            waited_ms / 1000 < seconds.into(),
            "after {seconds} s, the cluster can spare no node: {reasons}"
        );
        if reasons != told {
            nordlicht_runtime::eprintln!("waiting: {reasons}");
            told = reasons;
        }
        std::thread::sleep(ASK_EVERY);
    }
}

/// What stands in the way of a restart of `next`, or of any node. The `unheard` have not reported since the wait began.
fn obstacles(
    cannot_spare: &[String],
    mut unheard: Vec<NodeId>,
    unreached: impl FnOnce() -> Vec<NodeId>,
    is_roll: bool,
    next: Option<NodeId>,
) -> Vec<String> {
    let mut reasons = cannot_spare.to_vec();
    // The script itself guards the last nodes of a role.
    reasons.retain(|it| !(is_roll && is_lasting(it, cannot_spare)));
    let is_of_next = |reason: &str| next.is_some_and(|next| reason.starts_with(&format!("without {next},")));
    reasons.retain(|it| !(is_roll && it.ends_with(STRANDS_NEW_GATEWAYS)) || is_of_next(it));
    if let Some(next) = next {
        let says = |what| cannot_spare.contains(&format!("{next} {what}"));
        let any_says = |what| cannot_spare.iter().any(|reason| reason.ends_with(what));
        if says(HAS_ENDED_KEY) {
            // It serves nobody, so its restart costs nothing.
            return Vec::new();
        }
        if says(LACKS_ANNOUNCED_KEYS)
            || next.role == Role::Controller && any_says(HOLDS_LIST_BACK)
            || next.role == Role::Relay && any_says(IS_AHEAD_OF_RELAYS)
        {
            // Only restarts of this role mend the cluster. Even so, they come one at a time.
            let role = format!("{}:", next.role.name());
            reasons.retain(|it| {
                it.starts_with(&role) && [IS_DOWN, IS_CATCHING_UP].iter().any(|end| it.ends_with(end))
            });
            unheard.retain(|node| node.role == next.role);
        } else if next.role == Role::Relay && any_says(HAS_ENDED_KEY) {
            // A controller whose key the relays have yet to announce looks the same, and its regions wait for it.
            reasons.retain(|it| !it.ends_with(HAS_ENDED_KEY) && !it.starts_with("region "));
        }
        let own = [IS_DOWN, LACKS_ROOM, SERVES_NONE].map(|what| format!("{next} {what}"));
        reasons.retain(|it| !own.contains(it));
        unheard.retain(|node| *node != next || !says(IS_DOWN));
    }
    if !reasons.is_empty() {
        reasons
    } else if !unheard.is_empty() {
        vec!["not every node has reported yet".to_owned()]
    } else {
        let others = unreached().into_iter().filter(|node| Some(*node) != next);
        others.map(|node| format!("{node} can't be reached at its public address")).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn may_restart(next: &str, cannot_spare: &[&str], unheard: &[&str]) -> bool {
        let reasons = Vec::from_iter(cannot_spare.iter().map(|it| it.to_string()));
        let unheard = Vec::from_iter(unheard.iter().map(|it| it.parse().unwrap()));
        obstacles(&reasons, unheard, Vec::new, next != "any", next.parse().ok()).is_empty()
    }

    #[test]
    fn a_restart_does_not_wait_for_what_only_another_node_would_end() {
        let thin = ["there are too few aggregators", "region 0 is not yet with two aggregators"];
        assert!(may_restart("coordinator:0", &thin, &[]) && !may_restart("any", &thin, &[]));
        assert!(may_restart("none", &thin, &[]) && !may_restart("coordinator:0", &thin[1..], &[]));
        assert!(!may_restart("coordinator:0", &thin, &["coordinator:1"]));
        assert!(!may_restart("coordinator:0", &[thin[0], "coordinator:1 is catching up"], &[]));
    }

    #[test]
    fn restarts_that_mend_the_keys_come_one_at_a_time() {
        for (next, before, reason) in [
            ("controller:1", "controller:0", format!("relay:0 {HOLDS_LIST_BACK}")),
            ("gateway:1", "gateway:0", format!("gateway:1 {LACKS_ANNOUNCED_KEYS}")),
            ("relay:1", "relay:0", format!("gateway:0 {IS_AHEAD_OF_RELAYS}")),
        ] {
            assert!(may_restart(next, &[&reason, "region 0 is stale"], &["coordinator:2"]));
            assert!(!may_restart(next, &[&reason], &[before]));
            assert!(!may_restart(next, &[&reason, &format!("{before} {IS_CATCHING_UP}")], &[]));
            assert!(!may_restart("coordinator:0", &[&reason], &[]));
        }
    }

    #[test]
    fn the_last_new_coordinator_holds_up_only_its_own_restart() {
        let reason = format!("without coordinator:0, {STRANDS_NEW_GATEWAYS}");
        for next in ["coordinator:0", "any", "coordinator:1", "gateway:0", "none"] {
            assert_eq!(may_restart(next, &[&reason], &[]), !["coordinator:0", "any"].contains(&next));
        }
    }

    #[test]
    fn a_stopped_node_does_not_wait_for_itself() {
        assert!(may_restart("relay:2", &["relay:2 is down"], &["relay:2"]));
        assert!(!may_restart("relay:1", &["relay:2 is down"], &["relay:2"]));
    }
}
