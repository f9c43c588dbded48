//! Whose a data folder is.
//!
//! An empty file says so by its name, `owner.CLUSTER.ROLE-NUMBER`. It can't be torn or corrupt, and a folder into
//! which another was copied has two.

use anyhow::{Result, bail};
use nordlicht_core::disk::Disk;
use nordlicht_core::{NodeId, Role};

use crate::{NodeConfig, RealDisk};

const PREFIX: &str = "owner.";

pub fn owner_file(cluster: &str, node: NodeId) -> String {
    format!("{PREFIX}{cluster}.{}-{}", node.role.name(), node.index)
}

/// Changes nothing. Fails for a folder that is plainly a stranger's.
pub fn inspect(disk: &RealDisk, config: &NodeConfig) -> Result<()> {
    let (cluster, names) = (config.secrets.cluster(), disk.list()?);
    let (own, me) = (owner_file(&cluster, config.id), config.id);
    if let Some(other) = names.iter().filter(|name| **name != own).find_map(|name| name.strip_prefix(PREFIX))
    {
        let (their_cluster, node) = other.split_once('.').unwrap_or((other, "a node"));
        let node = node.replace('-', ":");
        return refuse(
            config,
            format!("it belongs to {node} of cluster {their_cluster}, and this is {me} of cluster {cluster}"),
        );
    }
    let data: Vec<_> = names.iter().filter_map(|name| Some((name, writer_of(name)?))).collect();
    if let Some((name, role)) = data.iter().find(|(_, role)| *role != me.role) {
        return refuse(
            config,
            format!("it holds {name}, which only the {} role writes, and this is {me}", role.name()),
        );
    }
    Ok(())
}

fn writer_of(file: &str) -> Option<Role> {
    match file {
        "raft.log" => Some(Role::Coordinator),
        _ if file.starts_with("readings-") => Some(Role::Gateway),
        _ => file.ends_with(".windows").then_some(Role::Aggregator),
    }
}

fn refuse<T>(config: &NodeConfig, cause: String) -> Result<T> {
    bail!(
        "refusing the data folder {}: {cause}. Nothing was changed; give the node its own folder, or an empty one",
        config.data.display()
    )
}
