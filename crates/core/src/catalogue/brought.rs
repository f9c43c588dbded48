//! Files that other coordinators have had sealed, from a gateway's check until the catalogue has all their readings.
//!
//! One that fits the periods here is listed as it is. Any other is a *misfit*, and counts as a part of its gateway's log:
//! the gateway is its own witness for that time, seals supplements from the file, and only then deletes it.

use std::collections::BTreeSet;

use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::{Catalogue, File, FileId, Loss, Unvouched};
use crate::ClusterTime;

/// One gateway's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Brought {
    /// But for the misfits, all that it has before this window is in listed files, or will be.
    trimmed: Window,
    /// Those that may yet be listed.
    unlisted: BTreeSet<FileId>,
    misfits: BTreeSet<FileId>,
}

impl Catalogue {
    /// In rising order.
    pub fn misfits(&self, gateway: u16) -> impl Iterator<Item = FileId> {
        self.brought(gateway).into_iter().flat_map(|it| it.misfits.iter().copied())
    }

    pub(super) fn brought(&self, gateway: u16) -> Option<&Brought> {
        self.additions.as_ref()?.brought.get(&gateway)
    }

    fn brought_mut(&mut self, gateway: u16) -> Option<&mut Brought> {
        self.additions.as_mut()?.brought.get_mut(&gateway)
    }

    /// A check has found that the gateway has trimmed its log for exactly these files that aren't listed.
    pub(super) fn note_brought(&mut self, at: ClusterTime, gateway: u16, mut unlisted: BTreeSet<FileId>) {
        if self.additions.is_none() {
            unlisted.retain(|id| self.can_adopt(*id));
            return self.disks.entry(gateway).or_default().unlisted = unlisted;
        }
        self.lose_misfits(at, self.misfits(gateway).filter(|id| !unlisted.contains(id)).collect());
        let disk = self.disks.entry(gateway).or_default();
        disk.unlisted.clear();
        let brought = Brought { trimmed: disk.log_sealed_until, unlisted, misfits: BTreeSet::new() };
        self.additions.get_or_insert_default().brought.insert(gateway, brought);
        self.sort_brought();
    }

    /// The gateway has set these files aside. Nothing can be sealed from a misfit among them.
    pub(super) fn note_damaged_misfits(&mut self, at: ClusterTime, gateway: u16, files: &[FileId]) {
        let is_misfit = |id: &FileId| {
            self.additions.is_some()
                && (self.kept_from < id.until && id.until <= self.cut_until)
                && self.file(*id).is_none()
                && !self.can_adopt(*id)
        };
        let is_sound_somewhere = |id: &FileId| {
            self.disks
                .iter()
                .any(|(it, disk)| disk.surplus.contains(id) || self.misfits(*it).any(|own| own == *id))
        };
        let new = files.iter().copied().filter(|id| !self.is_damaged_on(gateway, *id));
        self.lose_misfits(at, new.filter(|id| is_misfit(id) && !is_sound_somewhere(id)).collect());
    }

    fn lose_misfits(&mut self, at: ClusterTime, files: Vec<FileId>) {
        let loss = Loss::new(at, files.iter().flat_map(|id| self.feeders().map(|it| (it, id.windows()))));
        if !self.has_named(&loss) {
            self.add_loss(loss);
        }
    }

    /// See [`super::Change::Adopted`].
    pub(super) fn take_described(&mut self, at: ClusterTime, gateway: u16, asked: &[FileId], files: &[File]) {
        for file in files {
            let fits =
                self.file(file.id).is_some() || self.can_adopt(file.id) && !self.is_partly_closed(file);
            if fits || self.brought(gateway).is_none() {
                self.adopt(at, file);
                self.set_holder(file.id, gateway, true);
            } else {
                self.note_misfit(gateway, file.id);
            }
        }
        self.disks.entry(gateway).and_modify(|disk| disk.unlisted.retain(|id| !asked.contains(id)));
        self.brought_mut(gateway).into_iter().for_each(|it| it.unlisted.retain(|id| !asked.contains(id)));
        self.review_losses();
    }

    /// Lets go of the misfits that have been sealed anew, and decides on the files whose time has been cut.
    pub(super) fn sort_brought(&mut self) {
        for gateway in Vec::from_iter(self.additions.iter().flat_map(|it| it.brought.keys().copied())) {
            let (kept_from, cut_until) = (self.kept_from, self.cut_until);
            let brought = self.additions.as_mut().and_then(|it| it.brought.get_mut(&gateway));
            let Some((brought, disk)) = brought.zip(self.disks.get_mut(&gateway)) else { continue };
            let done_until = disk.log_sealed_until.max(kept_from);
            disk.surplus.extend(brought.misfits.extract_if(.., |id| id.until <= done_until));
            let next = brought.misfits.first().map_or(brought.trimmed, |id| id.from);
            disk.log_sealed_until = disk.log_sealed_until.max(next);
            let due = brought.unlisted.iter().take_while(|id| id.from < cut_until);
            for id in Vec::from_iter(due.filter(|id| !disk.unlisted.contains(id)).copied()) {
                if self.can_adopt(id) {
                    self.disks.entry(gateway).or_default().unlisted.insert(id);
                    continue;
                }
                self.brought_mut(gateway).into_iter().for_each(|it| _ = it.unlisted.remove(&id));
                if self.file(id).is_some() {
                    self.set_holder(id, gateway, true);
                } else {
                    self.note_misfit(gateway, id);
                }
            }
        }
        if let Some(additions) = &mut self.additions {
            let is_open = |it: &Brought| !it.unlisted.is_empty() || !it.misfits.is_empty();
            additions.brought.retain(|gateway, it| self.disks.contains_key(gateway) && is_open(it));
        }
    }

    fn note_misfit(&mut self, gateway: u16, id: FileId) {
        if id.until <= self.kept_from {
            return;
        }
        self.brought_mut(gateway).into_iter().for_each(|it| _ = it.misfits.insert(id));
        self.disks.entry(gateway).and_modify(|it| it.log_sealed_until = it.log_sealed_until.min(id.from));
        let (feeders, windows) = (Vec::from_iter(self.feeders()), id.windows());
        self.add_unvouched(Unvouched { gateway, witness: gateway, feeders, windows, is_torn: true });
    }
}
