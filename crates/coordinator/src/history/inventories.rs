//! What gateways tell with their inventories, beyond their sound files.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{Catalogue, Change, DiskStamp, FileId};
use nordlicht_wire::Window;

#[derive(Default)]
pub struct Inventories {
    damaged: BTreeMap<u16, (DiskStamp, Vec<FileId>)>,
    /// The furthest that retention has gone on any gateway.
    kept_from: Window,
}

impl Inventories {
    pub fn on_inventory(&mut self, gateway: u16, stamp: DiskStamp, damaged: Vec<FileId>, kept_from: Window) {
        self.damaged.insert(gateway, (stamp, damaged));
        self.kept_from = self.kept_from.max(kept_from);
    }

    /// Completes the `changes` that check gateways.
    pub fn add_to(&self, catalogue: &Catalogue, changes: &mut Vec<Change>) {
        let damage = changes.iter().filter_map(|change| {
            let &Change::Checked { gateway, stamp, .. } = change else { return None };
            let (_, files) = self.damaged.get(&gateway).filter(|(listed, _)| *listed == stamp)?;
            let is_news = !files.is_empty() || catalogue.damage.copies.contains_key(&gateway);
            is_news.then(|| Change::Damaged { gateway, files: files.clone() })
        });
        changes.extend(Vec::from_iter(damage));
        // First, or a catalogue from a backup would take the files that have expired since for lost.
        if self.kept_from.min(catalogue.sealed_until) > catalogue.kept_from {
            changes.insert(0, Change::Expire { before: self.kept_from });
        }
    }
}
