//! Deletes a copy that is one too many, once those that stay have been read whole.

use std::collections::BTreeMap;

use nordlicht_core::catalogue::{Catalogue, Change, File, FileId};

use super::MOST_SURPLUS;
use crate::catalogue::gateways::States;

/// What one gateway is given to read at a time.
const MOST_VERIFIES: usize = 256;

struct Shed {
    going: u16,
    staying: Vec<u16>,
}

#[derive(Default)]
pub struct Shedding {
    files: BTreeMap<FileId, Shed>,
    loads: BTreeMap<u16, usize>,
}

impl Shedding {
    /// It does nothing unless the file has a copy too many, on another gateway than the `needed` ones.
    pub fn consider(&mut self, file: &File, needed: &[u16], states: &States) {
        let Some(shed) = one_too_many(file, needed, states).filter(|_| !self.files.contains_key(&file.id))
        else {
            return;
        };
        if shed.staying.iter().all(|it| self.loads.get(it).is_none_or(|load| *load < MOST_VERIFIES)) {
            shed.staying.iter().for_each(|it| *self.loads.entry(*it).or_default() += 1);
            self.files.insert(file.id, shed);
        }
    }

    pub fn verifies(&self, gateway: u16) -> Vec<FileId> {
        self.files.iter().filter(|(_, shed)| shed.staying.contains(&gateway)).map(|(id, _)| *id).collect()
    }

    pub fn plan(&mut self, catalogue: &Catalogue, states: &States, changes: &mut Vec<Change>) {
        self.files.retain(|id, shed| {
            let file = catalogue.file(*id).filter(|file| !file.is_archived());
            let rest = file.and_then(|file| without(shed.going, file, states));
            rest.is_some_and(|rest| rest == shed.staying)
        });
        self.loads.clear();
        let mut surplus = BTreeMap::<u16, Vec<FileId>>::new();
        for (id, Shed { going, staying }) in &self.files {
            staying.iter().for_each(|it| *self.loads.entry(*it).or_default() += 1);
            let has_read =
                |it: &u16| states.progress(*it).is_some_and(|it| it.verified.binary_search(id).is_ok());
            let waiting = catalogue.disks.get(going).map_or(0, |disk| disk.surplus.len());
            if staying.iter().all(has_read) && waiting + surplus.get(going).map_or(0, Vec::len) < MOST_SURPLUS
            {
                surplus.entry(*going).or_default().push(*id);
            }
        }
        changes.extend(surplus.into_iter().map(|(gateway, files)| Change::Surplus { gateway, files }));
    }
}

/// The holders that are present and stay without `going`, if they are two or more, and that leaves them in two sites if the file is.
fn without(going: u16, file: &File, states: &States) -> Option<Vec<u16>> {
    let is_present = |holder: &u16| states.present(*holder).is_some();
    let is_spread = |holders: &[u16]| holders.iter().any(|it| states.site(*it) != states.site(holders[0]));
    let all: Vec<u16> = file.holders.iter().copied().filter(|holder| !states.is_lost(*holder)).collect();
    let rest: Vec<u16> =
        all.iter().copied().filter(|it| *it != going && states.stays(*it) && is_present(it)).collect();
    let keeps_sites = is_spread(&rest) || !is_spread(&all);
    let is_held = file.holders.contains(&going) && is_present(&going);
    (is_held && rest.len() >= 2 && keeps_sites).then_some(rest)
}

/// Of the holders that can be done without: one that drains, or else the fullest.
fn one_too_many(file: &File, needed: &[u16], states: &States) -> Option<Shed> {
    let spare = file
        .holders
        .iter()
        .filter(|it| !needed.contains(it))
        .filter_map(|&going| Some(Shed { going, staying: without(going, file, states)? }));
    spare.min_by_key(|shed| (states.stays(shed.going), states.progress(shed.going).map(|it| it.spare_bytes)))
}
