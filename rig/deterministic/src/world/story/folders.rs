//! The data folders of a story's nodes: the true one of each, and the wrong ones that it may start on.

use std::collections::BTreeMap;

use nordlicht_core::NodeId;
use nordlicht_core::disk::Snapshot;
use nordlicht_core::folder::{FolderDuty, FolderId};

use super::Stage;
use crate::Micros;
use crate::fault::{Damage, Fault};
use crate::server::Server;
use crate::story::Wrong;

/// A folder that no node runs on.
#[derive(Clone, Default)]
struct Folder {
    id: FolderId,
    files: Snapshot,
}

#[derive(Default)]
pub struct Folders {
    last_id: u64,
    /// The true folder of each node that runs on a wrong one.
    unmounted: BTreeMap<NodeId, Folder>,
    /// What each node has left in its mount point.
    beneath: BTreeMap<NodeId, Folder>,
    copies: BTreeMap<NodeId, Snapshot>,
    pub copied_at: Micros,
}

impl Folders {
    pub fn are_mounted(&self) -> bool {
        self.unmounted.is_empty()
    }

    fn make(&mut self, files: Snapshot) -> Folder {
        self.last_id += 1;
        Folder { id: FolderId(self.last_id), files }
    }

    fn last_copy(&self, node: NodeId) -> Snapshot {
        self.copies.get(&node).cloned().unwrap_or_default()
    }
}

impl Stage {
    fn server(&mut self, node: NodeId) -> &mut Server {
        self.world.servers.iter_mut().find(|server| server.id == node).expect("a node of the story")
    }

    /// The node loses power, and starts again on this folder. Returns the one that it ran on.
    fn restart_on(&mut self, node: NodeId, new: Folder) -> Folder {
        self.apply(&[Fault::PowerCut(node, Damage::Intact)]);
        let server = self.server(node);
        let old =
            Folder { id: server.folder.take().unwrap_or_default().seen.id, files: server.disk.snapshot() };
        server.disk.restore(&new.files);
        server.folder.insert(Default::default()).seen.id = new.id;
        self.apply(&[]);
        old
    }

    pub fn copy_folders(&mut self) {
        let all = self.world.servers.iter().map(|server| (server.id, server.disk.snapshot()));
        self.folders.copies.extend(all);
        self.folders.copied_at = self.now();
    }

    pub fn misplace(&mut self, node: NodeId, wrong: Wrong) {
        if self.folders.unmounted.contains_key(&node) {
            return;
        }
        let folder = match (wrong, self.folders.beneath.remove(&node)) {
            (Wrong::Bare, Some(used)) => used,
            (Wrong::Bare, None) => self.folders.make(Snapshot::default()),
            (Wrong::OldCopy, _) => self.folders.make(self.folders.last_copy(node)),
        };
        let true_one = self.restart_on(node, folder);
        self.folders.unmounted.insert(node, true_one);
        self.tally.wrong_folders += 1;
    }

    /// Restarts the `chosen` nodes that run on a wrong folder on their true one.
    pub fn mount(&mut self, chosen: impl Fn(&Server) -> bool) {
        for node in Vec::from_iter(self.folders.unmounted.keys().copied()) {
            if chosen(self.server(node)) {
                let true_one = self.folders.unmounted.remove(&node).expect("it is listed");
                let hidden = self.restart_on(node, true_one);
                self.folders.beneath.insert(node, hidden);
            }
        }
    }

    pub fn mount_while_running(&mut self) {
        for server in &mut self.world.servers {
            let mounted = self.folders.unmounted.get(&server.id).map(|folder| folder.id);
            server.folder.iter_mut().for_each(|folder| folder.seen.mounted = mounted);
        }
    }

    /// Does what a node's driver does once the node may move to the disk that was mounted while it ran.
    pub fn follow_moves(&mut self) {
        self.mount(|server| server.folder.as_ref().is_some_and(|it| it.duty == Some(FolderDuty::Move)));
    }

    /// Creates `use-this-disk` for each node that waits. Call it only when every true folder is mounted.
    pub fn choose_folders(&mut self) {
        let running = self.world.servers.iter_mut().filter(|server| server.is_running());
        for folder in running.filter_map(|server| server.folder.as_mut()) {
            if matches!(folder.duty, Some(FolderDuty::Explain(_))) && !folder.seen.is_chosen {
                folder.seen.is_chosen = true;
                self.tally.chosen_folders += 1;
            }
        }
    }

    pub fn lose_disk(&mut self, node: NodeId) {
        self.doubt_register();
        self.folders.unmounted.remove(&node);
        self.folders.beneath.remove(&node);
        let new = self.folders.make(Snapshot::default());
        self.restart_on(node, new);
    }

    /// For a node that is off.
    pub fn roll_back(&mut self, node: NodeId) {
        let files = self.folders.last_copy(node);
        self.server(node).disk.restore(&files);
    }
}
