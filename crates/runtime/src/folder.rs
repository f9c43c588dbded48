//! Whose a data folder is, and of which format.
//!
//! An empty file says so by its name, `owner.CLUSTER.ROLE-NUMBER`. It can't be torn or corrupt, and a folder into
//! which another was copied has two. Another, `owner.format-N`, names the format. Releases up to 0.5.0 know no formats,
//! but take it for a second owner, and so refuse the folder too.

use std::fs::Metadata;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Result, bail, ensure};
use nordlicht_core::disk::Disk;
use nordlicht_core::folder::FolderId;
use nordlicht_core::message::member::MemberMessage;
use nordlicht_core::{ClusterTime, Message, Role};

use crate::files::{OWNER_PREFIX, owner_file};
use crate::link::{Links, Receiver};
use crate::{NodeConfig, RealDisk};

/// Raise it when any role stores something that the release before would misread.
const FORMAT: u32 = 6;
const FORMAT_PREFIX: &str = "owner.format-";

const ASK_EVERY: Duration = Duration::from_millis(50);
const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

pub enum Found {
    /// Named as this node's, or without data.
    Own,
    /// It has this role's data and no name, as the folders of 0.2 do.
    Unnamed { last_written: ClusterTime },
}

/// A coordinator's log names its own format, which rises only once all coordinators can read the next.
pub fn format_file(role: Role) -> Option<String> {
    (role != Role::Coordinator).then(|| format!("{FORMAT_PREFIX}{FORMAT}"))
}

/// Changes nothing. Fails for a folder that is plainly a stranger's, or of a later format.
pub fn inspect(disk: &RealDisk, config: &NodeConfig) -> Result<Found> {
    let (cluster, mut names) = (config.secrets.cluster(), Vec::new());
    // There may be very many sealed files, and a log is beside them.
    disk.for_each_name(&mut |name| names.extend((!name.ends_with(".sealed")).then(|| name.to_owned())))?;
    names.sort_unstable();
    let mut formats = names.iter().filter_map(|name| name.strip_prefix(FORMAT_PREFIX));
    if let Some(later) = formats.rfind(|it| !it.parse().is_ok_and(|it: u32| it <= FORMAT)) {
        bail!(
            "refusing the data folder {}: it has stored format {later}, and this release reads up to {FORMAT}. Nothing was changed; run the release that wrote it, or a later one",
            config.data.display()
        );
    }
    names.retain(|name| !name.starts_with(FORMAT_PREFIX));
    let (own, me) = (owner_file(&cluster, config.id), config.id);
    if let Some(other) =
        names.iter().filter(|name| **name != own).find_map(|name| name.strip_prefix(OWNER_PREFIX))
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
    if data.is_empty() || names.contains(&own) {
        return Ok(Found::Own);
    }
    let mut last_written = 0;
    for (name, _) in data {
        let file = disk.stat(name)?;
        last_written = last_written.max(file.st_mtime * 1_000_000 + file.st_mtime_nsec / 1000);
    }
    Ok(Found::Unnamed { last_written: ClusterTime(last_written as u64) })
}

/// Waits until a coordinator says that this node may still have an unnamed folder.
pub fn ask_to_adopt(
    links: &Arc<Links>,
    receiver: &mut Receiver,
    config: &NodeConfig,
    last_written: ClusterTime,
) -> Result<()> {
    let (mut next_ask, mut complained) = (Instant::now(), Instant::now());
    let (founded, expected) = loop {
        ensure!(
            !links.stopping(),
            "stopped before a coordinator had said whose {} is",
            config.data.display()
        );
        match receiver.try_recv() {
            Some((from, Message::Member(MemberMessage::Adoption { founded, expected })))
                if from.role == Role::Coordinator =>
            {
                break (founded, expected);
            }
            Some(_) => {}
            None => receiver.wait(ASK_EVERY, &[]),
        }
        if Instant::now() >= next_ask {
            next_ask = Instant::now() + ASK_EVERY;
            let question = Message::Member(MemberMessage::MayAdopt);
            links.send(config.coordinator_ids().into_iter().map(|coordinator| (coordinator, &question)));
        }
        if complained.elapsed() >= COMPLAIN_EVERY {
            complained = Instant::now();
            tracing::warn!("not serving yet: the data folder names no owner, and no coordinator answers");
        }
    };
    let cause = if !expected {
        "this node has had a named folder already, or has never run an earlier release"
    } else if last_written < founded {
        "it was last written before this cluster was formed"
    } else {
        tracing::info!("adopted the data folder of an earlier release");
        return Ok(());
    };
    let own = owner_file(&config.secrets.cluster(), config.id);
    refuse(
        config,
        format!(
            "it has data and names no owner, and {cause} (if it is this node's after all, create an empty file {own} in it)"
        ),
    )
}

/// The folder's time of birth, or its inode where the file system keeps none. No copy of a folder can keep either, and no
/// change of its owner, mode or name alters them.
pub fn folder_id(folder: &Metadata) -> FolderId {
    let born = folder.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok());
    FolderId(born.map_or(folder.ino(), |born| born.as_nanos() as u64))
}

/// Whether the file has readings or history.
pub fn is_saved_data(file: &str) -> bool {
    [".seg", ".sealed", ".windows"].iter().any(|kind| file.ends_with(kind))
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
