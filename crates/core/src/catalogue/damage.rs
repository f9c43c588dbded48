//! Files that are short of sound copies: the damaged ones that may mend them, and copies that were to be deleted.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

use super::logs::common;
use super::{ARCHIVE, Catalogue, File, FileId, Loss, Remains, SALVAGED, Seal};
use crate::ranges::{merged, without};

/// Of the files that may make up for a lost one, so many of the oldest are also tried without.
const OPTIONAL_PARTS: usize = 10;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Damage {
    /// By gateway, or the [`ARCHIVE`]. They count as no copy, and yet have most of their blocks.
    pub copies: BTreeMap<u16, BTreeSet<FileId>>,
    /// Files that nobody could mend. Their sound blocks are in others.
    pub salvaged: BTreeMap<FileId, Remains>,
    /// Surplus files that have other readings than the listed file of their id, each with its gateway.
    pub rivals: BTreeSet<(u16, FileId)>,
}

impl Catalogue {
    pub fn is_damaged_on(&self, holder: u16, id: FileId) -> bool {
        self.damage.copies.get(&holder).is_some_and(|files| files.contains(&id))
    }

    /// Whether it has no sound copy, and its sound blocks are in no other file.
    pub fn is_wanted(&self, file: &File) -> bool {
        file.holders.is_empty() && !self.damage.salvaged.contains_key(&file.id)
    }

    /// The files of which the holder has a damaged copy, and nobody a sound one.
    pub fn last_blocks_on(&self, holder: u16) -> impl Iterator<Item = &File> {
        let damaged = self.damage.copies.get(&holder).into_iter().flatten();
        damaged.filter_map(|id| self.file(*id)).filter(|file| self.is_wanted(file))
    }

    /// A copy that repair has long replaced is left out, so that a ruined disk doesn't swell the catalogue.
    pub(super) fn note_damaged(&mut self, gateway: u16, files: &[FileId]) {
        let matters = |id: &FileId| self.file(*id).is_none_or(|file| file.holders.len() <= 2);
        let files = files.iter().copied().filter(matters).collect();
        self.damage.copies.insert(gateway, files);
        self.damage.copies.retain(|_, files| !files.is_empty());
    }

    /// Whether it knows all that these remains of a damaged file would tell it.
    pub fn has_salvaged(&self, damaged: FileId, remains: &Remains) -> bool {
        let is_as_narrow = |known: &Remains| {
            known.lost_feeders.iter().all(|feeder| remains.lost_feeders.binary_search(feeder).is_ok())
                && without(&known.lost_ranges(), &remains.lost_ranges()).is_empty()
        };
        self.file(remains.id).is_some() && self.damage.salvaged.get(&damaged).is_some_and(is_as_narrow)
    }

    pub(super) fn salvage(&mut self, gateway: u16, damaged: FileId, remains: &Remains) {
        let Some(old) = self.file(damaged).filter(|file| file.holders.is_empty()) else { return };
        let (id, feeders, seal) = (remains.id, old.feeders.clone(), remains.seal);
        self.list(&File { id, feeders, seal, holders: vec![gateway] });
        self.set_late_parts(id, merged([damaged, id].into_iter().flat_map(|it| self.late_parts(it))));
        let mut remains = remains.clone();
        // The file of an earlier salvage stays, so only what both lack is lost.
        if let Some(earlier) = self.damage.salvaged.get(&damaged) {
            remains.lost_feeders.retain(|feeder| earlier.lost_feeders.binary_search(feeder).is_ok());
            remains.lost_windows = common(&remains.lost_windows, &earlier.lost_windows);
            remains.sound = merged(remains.sound.iter().chain(&earlier.sound).copied());
        }
        self.damage.salvaged.insert(damaged, remains);
        self.review_losses();
    }

    /// Finds the period's lost files of which later files have every reading. Fingerprints add up, so they prove it.
    /// Those files then count as the lost one did, since they change no total.
    pub(super) fn note_made_up(&mut self, period: &Range<Window>) {
        let made_up = |lost: &File| {
            let is_part = |it: &&File| {
                it.id > lost.id && !it.holders.is_empty() && it.feeders.iter().all(|it| lost.has_feeder(*it))
            };
            let parts = adding_up(&Vec::from_iter(self.files_in(period).filter(is_part)), lost.seal)?;
            let File { id, seal, .. } = **parts.last()?;
            Some((
                lost.id,
                Vec::from_iter(parts.iter().map(|it| it.id)),
                Remains { id, seal, ..Remains::default() },
            ))
        };
        let found =
            Vec::from_iter(self.files_in(period).filter(|it| it.holders.is_empty()).filter_map(made_up));
        for (lost, parts, remains) in found {
            if self.additions.is_some() {
                let counted = without(&[(lost.from, lost.until)], &self.late_parts(lost));
                for id in parts {
                    self.set_late_parts(id, without(&self.late_parts(id), &counted));
                }
            }
            self.damage.salvaged.insert(lost, remains);
        }
        self.review_losses();
    }

    /// Whether the loss [is proven](Loss::is_proven), and no later files may have made it up. If those have other
    /// readings too, no fingerprint tells.
    pub fn is_sure(&self, loss: &Loss) -> bool {
        let is_short = |lost: &File| {
            let is_part = |it: &&File| {
                it.id > lost.id && !it.holders.is_empty() && it.feeders.iter().any(|it| lost.has_feeder(*it))
            };
            let windows = lost.id.windows();
            let (salvaged, others): (Vec<_>, Vec<_>) =
                self.files_in(&windows).filter(is_part).partition(|it| it.id.number() == SALVAGED);
            // Salvages share most of their blocks.
            let salvaged = salvaged.iter().map(|it| it.seal.readings).max().unwrap_or(0);
            salvaged + others.iter().map(|it| it.seal.readings).sum::<u64>() < lost.seal.readings
        };
        let is_named = |file: &&File| file.feeders.iter().any(|it| loss.touches(*it, &file.id.windows()));
        match loss.sealed && self.kept_from <= loss.windows.start {
            true => self
                .periods
                .days_in(&loss.windows)
                .flat_map(|it| &it.summary().lost)
                .filter(is_named)
                .any(is_short),
            false => loss.is_proven(),
        }
    }

    /// Narrows each loss of sealed files to what is still gone, and withdraws it if that is nothing. What has expired is left out.
    pub(super) fn review_losses(&mut self) {
        let mut losses = std::mem::take(&mut self.losses);
        losses.retain_mut(|loss| {
            if !loss.sealed || loss.windows.end <= self.kept_from {
                return true;
            }
            let (ranges, mut lost) = (loss.ranges(), Vec::new());
            for file in self.periods.days_in(&loss.windows).flat_map(|day| &day.summary().lost) {
                let (gone, during) = match self.damage.salvaged.get(&file.id) {
                    Some(remains) => (&remains.lost_feeders[..], remains.lost_ranges()),
                    None => (&file.feeders[..], vec![(file.id.from, file.id.until)]),
                };
                for (from, until) in without(&ranges, &without(&ranges, &during)) {
                    let named = gone.iter().filter(|feeder| loss.feeders.binary_search(feeder).is_ok());
                    lost.extend(named.map(|feeder| (*feeder, from..until)));
                }
            }
            loss.name(lost);
            !loss.is_withdrawn()
        });
        self.losses = losses;
    }

    /// Calls off the deletion of copies that are needed after all. Each counts again once its gateway has listed it
    /// anew, since it may be gone already. `checking` is doing so now.
    pub(super) fn spare_needed(&mut self, checking: Option<u16>) {
        let surplus =
            self.disks.iter().flat_map(|(gateway, disk)| disk.surplus.iter().map(|id| (*gateway, *id)));
        let is_short = |id| self.file(id).is_some_and(|file| file.holders.len() < 2 && !file.is_archived());
        let needed: Vec<_> =
            surplus.filter(|it| is_short(it.1) && !self.damage.rivals.contains(it)).collect();
        for (gateway, id) in needed {
            let disk = self.disks.entry(gateway).or_default();
            disk.surplus.remove(&id);
            if checking != Some(gateway) {
                disk.stamp.damaged = u64::MAX;
            }
        }
    }

    /// Forgets what concerns no file or copy any more.
    pub(super) fn tidy_damage(&mut self) {
        let mut damage = std::mem::take(&mut self.damage);
        for (holder, files) in &mut damage.copies {
            let is_mended = |id: &FileId| self.file(*id).is_some_and(|file| file.holders.contains(holder));
            files.retain(|id| id.until > self.kept_from && !is_mended(id));
        }
        damage
            .copies
            .retain(|it, files| !files.is_empty() && (*it == ARCHIVE || self.disks.contains_key(it)));
        damage.salvaged.retain(|id, _| self.file(*id).is_some_and(|file| file.holders.is_empty()));
        damage
            .rivals
            .retain(|(gateway, id)| self.disks.get(gateway).is_some_and(|it| it.surplus.contains(id)));
        self.damage = damage;
    }
}

/// Some `parts` that add up to `whole`. Others may have late readings, or be an earlier salvage.
fn adding_up<'a>(parts: &[&'a File], whole: Seal) -> Option<Vec<&'a File>> {
    (0..1u32 << parts.len().min(OPTIONAL_PARTS)).find_map(|left_out| {
        let chosen =
            parts.iter().enumerate().filter(|(at, _)| *at >= OPTIONAL_PARTS || left_out >> at & 1 == 0);
        let sum = chosen.clone().fold((0, 0u64), |(readings, fingerprint), (_, file)| {
            (readings + file.seal.readings, fingerprint.wrapping_add(file.seal.fingerprint))
        });
        (sum == (whole.readings, whole.fingerprint)).then(|| chosen.map(|(_, file)| *file).collect())
    })
}
