//! How full a node's disk is, and whether its folder is still the configured one. Both are asked from a thread of its
//! own, since a stalled disk must not stall a report.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use nordlicht_core::disk::{Disk, Space};
use nordlicht_core::lock;
use nordlicht_core::message::member::Report;

use crate::RealDisk;
use crate::files::folder_of;
use crate::link::Links;

const EVERY: Duration = Duration::from_secs(2);

#[derive(Clone)]
pub struct FolderWatch(Arc<Mutex<Seen>>);

#[derive(Clone, Copy, Default)]
struct Seen {
    space: Option<Space>,
    is_displaced: bool,
}

impl FolderWatch {
    /// `real` is the folder under `disk`, and `owner` the path of the file that names a folder as this node's.
    /// The thread ends after the disk's last user.
    pub fn start(
        disk: &Arc<dyn Disk>,
        real: &Arc<RealDisk>,
        owner: PathBuf,
        links: &Arc<Links>,
    ) -> io::Result<Self> {
        let (disk, real, links) = (Arc::downgrade(disk), Arc::downgrade(real), Arc::downgrade(links));
        let watch = Self(Arc::default());
        let shared = watch.clone();
        let look = move || {
            let space = disk.upgrade()?.space().ok();
            lock(&shared.0).space = space;
            if shared.may_change_folder(&*real.upgrade()?, &owner).unwrap_or(false) {
                links.upgrade()?.start_again("its own data folder has been mounted");
            }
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

    /// A folder with readings is left only once they have been brought along, which is the gateway's to do.
    fn may_change_folder(&self, held: &RealDisk, owner: &Path) -> io::Result<bool> {
        let is_displaced = held.is_displaced()?;
        let may_change = is_displaced
            && !crate::interim::awaits_its_disk(held)
            && owner.exists()
            && !held.has_files_to_bring()?;
        let stays = is_displaced && !may_change;
        if !std::mem::replace(&mut lock(&self.0).is_displaced, stays) && stays {
            tracing::error!(
                "{} is not the folder that this node writes to. See DiskDisplaced in the runbook",
                folder_of(owner).display()
            );
        }
        Ok(may_change)
    }

    pub fn add_to(&self, report: &mut Report) {
        let Seen { space, is_displaced } = *lock(&self.0);
        report.gauges.insert("disk_displaced".to_owned(), is_displaced.into());
        if let Some(Space { free, total }) = space {
            report.gauges.insert("disk_free_bytes".to_owned(), free as f64);
            report.gauges.insert("disk_size_bytes".to_owned(), total as f64);
        }
    }
}
