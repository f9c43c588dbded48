//! The key that a rotation of tokens would forget may be the only one that a node takes, even for an emergency stop.

use std::sync::Arc;

use anyhow::{Result, ensure};
use nordlicht_api::client::{Client, Error};
use nordlicht_core::message::admin::Refusal;
use nordlicht_core::token::{Token, TokenError, TokenRole};
use nordlicht_core::{NodeId, Role};
use nordlicht_runtime::{ClusterDir, show_token_to};

/// Shows every node that checks tokens an expired one, signed with the keys that would stay. Fails if a node takes the
/// token for forged, or without `force` if a node is silent.
pub fn may_forget_token_key(dir: ClusterDir, force: bool) -> Result<()> {
    let Some(kept) = dir.token_keys_after_a_loss() else { return Ok(()) };
    let (name, role) = ("rotate".to_owned(), TokenRole::Viewer);
    let token = Token { id: 0, name, role, expires_ms: Some(0), errand: None, regions: Vec::new() };
    let (token, dir) = (token.mint_for_all(kept)?, Arc::new(dir));
    let nodes = [Role::Coordinator, Role::Aggregator].into_iter().flat_map(|role| dir.spec.with_role(role));
    let answers = std::thread::scope(|scope| {
        let (dir, token) = (&dir, &token);
        let asking =
            Vec::from_iter(nodes.map(|node| scope.spawn(move || (node.id, has_key(dir, node.id, token)))));
        Vec::from_iter(asking.into_iter().map(|thread| thread.join().expect("asking doesn't panic")))
    });
    let those = |answer| {
        Vec::from_iter(answers.iter().filter(|it| it.1 == answer).map(|it| it.0.to_string())).join(", ")
    };
    let (behind, silent) = (those(Some(false)), those(None));
    ensure!(
        behind.is_empty(),
        "these nodes have yet to take up the last two token keys, and would take no token after a third: {behind}. There \
         is only one step, so hand out secrets.toml and restart each aggregator and coordinator"
    );
    ensure!(
        force || silent.is_empty(),
        "these nodes don't answer, and may have only the token key that this rotation forgets: {silent}. Start them, or \
         give --force and hand them their secrets.toml before they start"
    );
    Ok(())
}

/// Whether the node has one of the keys that have signed the token. None if it doesn't answer.
fn has_key(dir: &ClusterDir, node: NodeId, token: &str) -> Option<bool> {
    let complaint = if node.role == Role::Coordinator {
        match show_token_to(dir, node, token)? {
            Err(Refusal::Unauthenticated(complaint)) => complaint,
            _ => return None,
        }
    } else {
        let client = Client::new(vec![dir.api_url(node)?], token, Some(&dir.api_authorities_pem())).ok()?;
        match client.nodes() {
            Err(Error::Refused { status: 401, problem }) => problem.error,
            _ => return None,
        }
    };
    Some(complaint != TokenError::Forged.to_string())
}
