//! One committed data folder for each gateway and aggregator.
//!
//! Such a node gets no map until the coordinators' log names the folder that the node runs on. So nothing is ever saved
//! in a folder that the cluster doesn't know, such as the bare mount point of a disk that comes late.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Role};

/// The empty file by which an operator gives up a node's committed folder for the folder that has the file.
pub const USE_THIS_DISK: &str = "use-this-disk";

/// The roles that need a committed folder. Coordinators tell copies of their logs by other means.
pub fn needs_committing(role: Role) -> bool {
    matches!(role, Role::Gateway | Role::Aggregator)
}

/// Tells a folder from every other folder, and from every copy of itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderId(pub u64);

/// What a node's driver sees of the folder that the node runs on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FolderSeen {
    pub id: FolderId,
    /// The folder had readings or history when the node started.
    pub has_served: bool,
    /// The folder has the file [`USE_THIS_DISK`].
    pub is_chosen: bool,
    /// Another folder of this node, to which the configured path has come to lead.
    pub mounted: Option<FolderId>,
}

/// What a node's driver has to do about its folder.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum FolderDuty {
    /// Delete [`USE_THIS_DISK`], so that the file chooses only once.
    DropChoice,
    /// Start again, on [`FolderSeen::mounted`].
    Move,
    /// Tell the operator why the node gets no map.
    Explain(Wait),
}

/// The leader's word on a node's folder.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Verdict {
    Committed(FolderId),
    Waits(Wait),
}

/// Why a node that runs gets no map.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wait {
    /// The node's release states no folder.
    OldRelease,
    /// The node runs on another folder, and the committed folder may have the last copy of something.
    LastCopy,
    /// The same, but these nodes may have copies. They are not known to run on their own folders.
    Away(Vec<NodeId>),
}

impl Wait {
    /// The cause and the remedy, as the rest of a sentence that begins with the node.
    pub fn advice(&self, role: Role) -> String {
        let other_copies = match self {
            Self::OldRelease => return "runs an older release than the cluster. Upgrade it".to_owned(),
            Self::LastCopy => String::new(),
            Self::Away(nodes) => {
                let nodes = Vec::from_iter(nodes.iter().map(NodeId::to_string));
                format!(", or bring back {}", nodes.join(", "))
            }
        };
        let data = if role == Role::Gateway { "readings" } else { "history" };
        format!(
            "runs on another data folder than before, and the former one may have the last copy of some {data}. \
             Mount the former disk{other_copies}. If that disk is lost, or you have copied it to the new folder, \
             create the empty file {USE_THIS_DISK} in the data folder"
        )
    }
}
