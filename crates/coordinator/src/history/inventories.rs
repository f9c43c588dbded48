//! What gateways tell with their inventories, beyond their sound files.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{Catalogue, Change, DiskStamp, FileId, Holes};
use nordlicht_wire::Window;

pub struct Told {
    pub stamp: DiskStamp,
    pub damaged: Vec<FileId>,
    pub had_log: bool,
    pub holes: Option<Holes>,
}

#[derive(Default)]
pub struct Inventories {
    told: BTreeMap<u16, Told>,
    /// The furthest that retention has gone on any gateway.
    kept_from: Window,
}

impl Inventories {
    pub fn on_inventory(&mut self, gateway: u16, told: Told, kept_from: Window) {
        self.told.insert(gateway, told);
        self.kept_from = self.kept_from.max(kept_from);
    }

    /// Completes the `changes` that check gateways.
    pub fn add_to(&self, catalogue: &Catalogue, changes: &mut Vec<Change>) {
        let mut more = Vec::new();
        for change in changes.iter() {
            let &Change::Checked { gateway, stamp, .. } = change else { continue };
            let Some(Told { damaged: files, had_log, holes, .. }) =
                self.told.get(&gateway).filter(|it| it.stamp == stamp)
            else {
                continue;
            };
            if !files.is_empty() || catalogue.damage.copies.contains_key(&gateway) {
                more.push(Change::Damaged { gateway, files: files.clone() });
            }
            more.extend(holes.clone().map(|holes| Change::Holes { gateway, holes }));
            if *had_log && !catalogue.disks.contains_key(&gateway) {
                more.push(Change::Untracked { gateway });
            }
        }
        changes.append(&mut more);
        // First, or a catalogue from a backup would take the files that have expired since for lost.
        if self.kept_from.min(catalogue.sealed_until) > catalogue.kept_from {
            changes.insert(0, Change::Expire { before: self.kept_from });
        }
    }
}
