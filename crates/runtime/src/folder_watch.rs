//! How full a node's disk is, whether its folder is still the configured one, and whether the operator has chosen it.
//! A thread of its own looks, since a stalled disk must not stall a report.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::disk::{Disk, Space};
use nordlicht_core::folder::{FolderDuty, FolderSeen, USE_THIS_DISK, Wait, needs_committing};
use nordlicht_core::message::member::Report;
use nordlicht_core::{NodeId, lock};

use crate::files::folder_of;
use crate::folder::is_saved_data;
use crate::link::Links;
use crate::{RealDisk, folder_id};

const EVERY: Duration = Duration::from_millis(500);
/// Why a node starts again.
pub const MOUNTED: &str = "its own data folder has been mounted";

#[derive(Clone)]
pub struct FolderWatch(Arc<Mutex<Shared>>);

#[derive(Default)]
struct Shared {
    space: Option<Space>,
    is_displaced: bool,
    folder: FolderSeen,
    duty: Option<FolderDuty>,
}

impl FolderWatch {
    /// `real` is the folder under `disk`, and `owner` the path of the file that names a folder as this node's.
    /// The thread ends after the disk's last user.
    pub fn start(
        node: NodeId,
        disk: &Arc<dyn Disk>,
        real: &Arc<RealDisk>,
        owner: PathBuf,
        links: &Arc<Links>,
    ) -> io::Result<Self> {
        let mut folder = FolderSeen { id: real.id()?, ..FolderSeen::default() };
        real.for_each_name(&mut |name| folder.has_served |= is_saved_data(name))?;
        let (disk, real, links) = (Arc::downgrade(disk), Arc::downgrade(real), Arc::downgrade(links));
        let watch = Self(Arc::new(Mutex::new(Shared { folder, ..Shared::default() })));
        let (shared, mut waits) = (watch.clone(), [None, None]);
        let mut look = move || {
            let space = disk.upgrade()?.space().ok();
            lock(&shared.0).space = space;
            shared.look_at_choice(&*real.upgrade()?);
            shared.look_at_path(&*real.upgrade()?, &owner).ok();
            // The other roles keep nothing that a mount could hide.
            if shared.seen().mounted.is_some() && !needs_committing(node.role) {
                links.upgrade()?.start_again(MOUNTED);
            }
            // Any node on a new disk waits for a moment, which is not worth a line.
            let (wait, [older, last]) = (shared.wait(), std::mem::take(&mut waits));
            if let Some(wait) = wait.as_ref().filter(|_| wait == last && wait != older) {
                tracing::error!("not serving: {node} {}", wait.advice(node.role));
            }
            waits = [last, wait];
            Some(())
        };
        look();
        std::thread::Builder::new().name("folder".into()).spawn(move || {
            loop {
                std::thread::sleep(EVERY);
                let Some(()) = look() else { break };
            }
        })?;
        Ok(watch)
    }

    pub fn seen(&self) -> FolderSeen {
        lock(&self.0).folder
    }

    pub fn set_duty(&self, duty: Option<FolderDuty>) {
        lock(&self.0).duty = duty;
    }

    pub fn wait(&self) -> Option<Wait> {
        match &lock(&self.0).duty {
            Some(FolderDuty::Explain(wait)) => Some(wait.clone()),
            _ => None,
        }
    }

    fn look_at_choice(&self, held: &RealDisk) {
        let must_drop = lock(&self.0).duty == Some(FolderDuty::DropChoice);
        if must_drop && held.remove(USE_THIS_DISK).and_then(|()| held.sync_folder()).is_ok() {
            tracing::info!("this data folder is committed, so its file {USE_THIS_DISK} is deleted");
        }
        let is_chosen = held.stat(USE_THIS_DISK).is_ok();
        lock(&self.0).folder.is_chosen = is_chosen;
    }

    fn look_at_path(&self, held: &RealDisk, owner: &Path) -> io::Result<()> {
        let (path, is_displaced) = (folder_of(owner), held.is_displaced()?);
        let is_own = is_displaced && (owner.exists() || path.join(USE_THIS_DISK).exists());
        let mounted = if is_own { Some(folder_id(&path.metadata()?)) } else { None };
        let mut shared = lock(&self.0);
        shared.folder.mounted = mounted.filter(|mounted| *mounted != shared.folder.id);
        if !std::mem::replace(&mut shared.is_displaced, is_displaced) && is_displaced {
            tracing::error!(
                "{} is not the folder that this node writes to. See DiskDisplaced in the runbook",
                path.display()
            );
        }
        Ok(())
    }

    pub fn add_to(&self, report: &mut Report) {
        let Shared { space, is_displaced, .. } = *lock(&self.0);
        report.gauges.insert("disk_displaced".to_owned(), is_displaced.into());
        if let Some(Space { free, total }) = space {
            report.gauges.insert("disk_free_bytes".to_owned(), free as f64);
            report.gauges.insert("disk_size_bytes".to_owned(), total as f64);
        }
    }
}
