//! Gives a gateway that is new, or has come back empty, its share of the sealed files.
//!
//! One pass goes from the newest period to the oldest, and keeps each such gateway level with the others in what it has
//! passed. So it gets a part of every day, and stays level as retention takes the oldest. A move is a third copy, and
//! the donor's goes by [shedding](super::shedding), once the two that stay have been read whole.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::{Catalogue, File, FileId, has_archive};
use nordlicht_core::message::sealed::{CopyJob, Progress};
use nordlicht_wire::Window;

use super::FILES_IN_A_ROUND;
use crate::catalogue::gateways::States;

/// For each gateway that takes its share.
const BYTES_PER_S: f64 = (32 << 20) as f64;
const MOST_MOVES: usize = 16;
/// A gateway gets files if it has less than this of the mean, and so many files of the usual size would not make up for it.
const LEAST_PERCENT: u64 = 80;
const LEAST_FILES: u64 = 16;

struct Pass {
    /// It goes on with the period before this window.
    cursor: Window,
    /// The period that it is at, if it has counted that.
    counted: Option<Window>,
    /// Each gateway's bytes of the periods so far, as they will be after the moves.
    held: BTreeMap<u16, u64>,
    /// Each with when it may be given its next file.
    takers: BTreeMap<u16, Mono>,
}

pub struct Move {
    pub donor: u16,
    pub taker: u16,
}

#[derive(Default)]
pub struct Balance {
    /// The gateways and their boots, when their shares were last looked at.
    looked: Vec<(u16, u64)>,
    pass: Option<Pass>,
    /// Until the donor is no holder any more.
    pub moves: BTreeMap<FileId, Move>,
}

impl Balance {
    /// Call it only while no file needs repair. Returns the copies to begin, each with its target.
    pub fn plan(&mut self, now: Mono, catalogue: &Catalogue, states: &States) -> Vec<(CopyJob, u16)> {
        // One that has surveyed its disk knows its room.
        let boot = |it: &Progress| it.survey.as_ref().map(|_| it.stamp.boot);
        let boots = states.staying().map(|(gateway, state)| Some((gateway, boot(state.progress?)?)));
        let Some(boots) = boots.collect::<Option<Vec<_>>>() else { return Vec::new() };
        if self.pass.is_none() && boots != self.looked {
            (self.pass, self.looked) = (Pass::new(now, catalogue, states), boots);
        }
        let (mut copies, mut seen) = (Vec::new(), 0);
        while let Some(pass) = self.pass.as_mut().filter(|_| seen < FILES_IN_A_ROUND) {
            pass.takers.retain(|taker, _| states.stays(*taker));
            let Some((&from, period)) = catalogue.periods.range(..pass.cursor).next_back() else {
                self.pass = None;
                break;
            };
            let files = || period.files.iter().filter(|file| !file.is_archived());
            if pass.counted.replace(from) != Some(from) {
                for file in files() {
                    file.holders.iter().for_each(|it| *pass.held.entry(*it).or_default() += file.seal.bytes);
                }
            }
            // A supplement has to stay with the file that it adds to.
            let may_move = period.is_of_one_attempt() || !period.is_supplemented();
            while let Some((file, Move { donor, taker })) = pass.best(
                files().filter(|it| may_move && !self.moves.contains_key(&it.id)),
                catalogue,
                states,
            ) {
                let under_way = self.moves.values().filter(|it| it.taker == taker).count();
                if now < pass.takers[&taker] || under_way >= MOST_MOVES {
                    return copies;
                }
                let rest = Duration::from_secs_f64(file.seal.bytes as f64 / BYTES_PER_S);
                // Rounds are too rare for small files to go one in each.
                let since = pass.takers[&taker].max(Mono(now.0.saturating_sub(1_000_000)));
                pass.takers.insert(taker, since + rest);
                *pass.held.entry(taker).or_default() += file.seal.bytes;
                pass.held.entry(donor).and_modify(|held| *held -= file.seal.bytes);
                self.moves.insert(file.id, Move { donor, taker });
                copies.push((CopyJob { file: file.id, seal: file.seal, source: donor }, taker));
            }
            (pass.cursor, seen) = (from, seen + period.files.len());
        }
        copies
    }
}

impl Pass {
    /// None if every gateway has its share. Archived files don't count, since they leave the gateways anyway.
    fn new(now: Mono, catalogue: &Catalogue, states: &States) -> Option<Self> {
        let (mut held, mut copies) = (BTreeMap::from_iter(states.staying().map(|(it, _)| (it, 0))), 0);
        for set in catalogue.periods.held().filter(|set| !has_archive(&set.holders)) {
            set.holders.iter().for_each(|it| _ = held.entry(*it).and_modify(|held| *held += set.bytes));
            copies += (set.files * set.holders.len()) as u64;
        }
        let all: u64 = held.values().sum();
        let (mean, usual) = (all.checked_div(held.len() as u64)?, all.checked_div(copies)?);
        held.retain(|_, bytes| *bytes * 100 < mean * LEAST_PERCENT && *bytes + usual * LEAST_FILES < mean);
        let takers = BTreeMap::from_iter(held.into_keys().map(|gateway| (gateway, now)));
        (!takers.is_empty()).then_some(Self {
            cursor: Window::NEVER,
            counted: None,
            held: BTreeMap::new(),
            takers,
        })
    }

    /// The move that narrows the widest gap, and leaves the file on two machines, in two sites if there are any.
    fn best<'a>(
        &self,
        files: impl Iterator<Item = &'a File>,
        catalogue: &Catalogue,
        states: &States,
    ) -> Option<(&'a File, Move)> {
        let held = |gateway| self.held.get(&gateway).copied().unwrap_or(0);
        let gap = |file: &File, donor: u16, taker: u16| {
            let staying = *file.holders.iter().find(|it| **it != donor)?;
            let has_room = states.progress(taker).is_some_and(|it| it.spare_bytes / 2 > file.seal.bytes);
            let fits = || {
                file.holders.len() == 2
                    && staying != taker
                    && states.stays(donor)
                    && states.are_safe([staying, taker].into_iter())
                    && !states.share_a_machine(staying, taker)
                    && states.present(taker).is_some_and(|report| !report.disk_failed)
                    && !catalogue.disks[&taker].surplus.contains(&file.id)
            };
            held(donor).checked_sub(held(taker) + 2 * file.seal.bytes).filter(|_| has_room && fits())
        };
        let copies = files.flat_map(|file| file.holders.iter().map(move |donor| (file, *donor)));
        let moves =
            copies.flat_map(|(file, donor)| self.takers.keys().map(move |taker| (file, donor, *taker)));
        let ranked = moves
            .filter_map(|(file, donor, taker)| Some((gap(file, donor, taker)?, file, Move { donor, taker })));
        ranked.max_by_key(|(gap, ..)| *gap).map(|(_, file, chosen)| (file, chosen))
    }
}
