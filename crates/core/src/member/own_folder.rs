//! A gateway's or aggregator's side of having its data folder [committed](crate::folder).

use crate::folder::{FolderDuty, FolderId, FolderSeen, Verdict};

#[derive(Debug, Default)]
pub struct OwnFolder {
    pub seen: FolderSeen,
    /// A coordinator has offered a map to this very boot. Any earlier offer or map was meant for a former boot, which may
    /// have had another folder.
    pub is_admitted: bool,
    pub verdict: Option<Verdict>,
}

impl OwnFolder {
    /// A node without a map has saved nothing, so the node may leave its folder unasked.
    pub fn duty(&self, has_map: bool) -> Option<FolderDuty> {
        let is_committed = |folder: FolderId| self.verdict == Some(Verdict::Committed(folder));
        match (self.seen.mounted, &self.verdict) {
            (Some(mounted), _) if !has_map || is_committed(mounted) => Some(FolderDuty::Move),
            (_, Some(Verdict::Waits(wait))) if !has_map => Some(FolderDuty::Explain(wait.clone())),
            _ => (self.seen.is_chosen && is_committed(self.seen.id)).then_some(FolderDuty::DropChoice),
        }
    }
}
