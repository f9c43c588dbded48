//! The additions of nodes that need force. Logs have such orders that were accepted, so this is no rule of the state.

use nordlicht_core::message::admin::Refusal;
use nordlicht_core::{ClusterMap, NodeId, NodeState, Role};

/// Aggregators honour tokens only while they hear most coordinators or most nodes, and a node counts from its addition.
/// One of the two must hold even if this one is never started, and another fails.
pub fn judge_addition(map: &ClusterMap, node: NodeId) -> Result<(), Refusal> {
    let is_down = |it: &NodeId| map.nodes.get(it).is_none_or(|info| info.state == NodeState::Down);
    let has_spare = |role: Option<Role>| {
        let all =
            map.nodes.keys().copied().chain([node]).filter(|it| role.is_none_or(|role| role == it.role));
        2 * (all.clone().filter(is_down).count() + 1) < all.count()
    };
    match map.nodes.keys().copied().filter(is_down).count() {
        down @ 1..
            if !(map.nodes.contains_key(&node) || has_spare(Some(Role::Coordinator)) || has_spare(None)) =>
        {
            Err(Refusal::NeedsForce(format!(
                "{down} of {} nodes are down, and the API refuses every token unless most nodes or most \
                 coordinators run; start or remove those first",
                map.nodes.len()
            )))
        }
        _ => Ok(()),
    }
}
