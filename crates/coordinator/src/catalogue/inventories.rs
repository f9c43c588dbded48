//! What gateways tell with their inventories, beyond their sound files.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{Catalogue, Change, CheckedDisk, DiskStamp, FileId, Holes};
use nordlicht_wire::Window;

pub struct Told {
    pub stamp: DiskStamp,
    pub damaged: Vec<FileId>,
    /// Its retention has gone this far.
    pub kept_from: Window,
    pub had_log: bool,
    pub had_memo: bool,
    pub was_open_from: Option<Window>,
    pub holes: Vec<Holes>,
}

#[derive(Default)]
pub struct Inventories {
    told: BTreeMap<u16, Told>,
    /// The furthest that retention has gone on any disk that is known to be this cluster's.
    kept_from: Window,
}

impl Inventories {
    pub fn on_inventory(&mut self, gateway: u16, told: Told) {
        self.told.insert(gateway, told);
    }

    pub fn was_open_from(&self, gateway: u16) -> Option<Window> {
        self.told.get(&gateway)?.was_open_from
    }

    /// Completes the `changes` that check gateways.
    pub fn add_to(&mut self, now: Window, catalogue: &Catalogue, changes: &mut Vec<Change>) {
        let mut more = Vec::new();
        for change in changes.iter_mut() {
            let &mut Change::Checked { gateway, stamp, log_from, ref mut log_is_whole, ref mut log, .. } =
                change
            else {
                continue;
            };
            let Some(Told { damaged: files, kept_from, had_log, had_memo, was_open_from, holes, .. }) =
                self.told.get(&gateway).filter(|it| it.stamp == stamp)
            else {
                continue;
            };
            // A backup from before its first readings can't tell a new disk from its own, which has a memo.
            *log_is_whole &= *had_log || *had_memo || !catalogue.is_unchecked(gateway);
            // It may have begun a backlog since the catalogue last heard of it.
            if let (Some(restart), Some(from)) = (&mut log.restart, was_open_from) {
                restart.open_from = restart.open_from.min(*from);
            }
            // Another cluster's disk, or one from a trial, would have the whole history deleted.
            // A note is news only to a catalogue that has gone back.
            let is_behind = |disk: &&CheckedDisk| {
                log_from > disk.log_sealed_until
                    || catalogue.may_have_untracked(gateway, &(Window(0)..Window::NEVER))
            };
            let known = catalogue.disks.get(&gateway).filter(is_behind).map(CheckedDisk::log_mark);
            let known = known.filter(|it| it.position > 0);
            if known.zip(log.restart.as_ref()).is_some_and(|(mark, restart)| mark.is_within(&restart.found)) {
                self.kept_from = self.kept_from.max(log_from.min(*kept_from));
            }
            if !files.is_empty() || catalogue.damage.copies.contains_key(&gateway) {
                more.push(Change::Damaged { gateway, files: files.clone() });
            }
            more.extend(holes.iter().cloned().map(|holes| Change::Holes { gateway, holes }));
            if *had_log
                && (!catalogue.disks.contains_key(&gateway) || catalogue.may_have_gone_on(gateway, now))
            {
                more.push(Change::Untracked { gateway });
            }
        }
        changes.append(&mut more);
        // First, or a catalogue from a backup would take the files that have expired since for lost.
        if self.kept_from.min(catalogue.cut_until) > catalogue.kept_from {
            changes.insert(0, Change::Expire { before: self.kept_from });
        }
    }
}
