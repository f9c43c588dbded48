//! The nodes of the cluster file that a restored map lacks. No other node hears them, so only the file can tell.

use nordlicht_api::Target;
use nordlicht_api::reply::Status;
use nordlicht_runtime::ClusterDir;

/// A further line for `nordlicht status`, or nothing.
pub fn remark(status: &Status, target: &Target) -> String {
    let is_restored = status.restored_to.is_some() && target.api.is_empty();
    let Some(Ok(dir)) = is_restored.then(|| ClusterDir::open(&target.dir)) else { return String::new() };
    let all = dir.spec.nodes.iter().map(|node| node.id);
    let lacking = all.filter(|id| !status.nodes.iter().any(|node| node.role.node(node.id) == *id));
    match Vec::from_iter(lacking.map(|id| id.to_string())).join(", ") {
        names if names.is_empty() => names,
        names => format!(
            "\nNOT IN THE BACKUP: {names}. Queries lack what only they have, until `nordlicht node add` has named each."
        ),
    }
}
