//! Reading again the files whose reading has failed, since what could not be read is not thereby lost.
//!
//! A file that keeps failing is set aside, and one that can be read again is taken back.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::FileId;

use super::scrub::OPENING_BYTES;
use super::{Check, Sealed, Verifier, is_damage};

/// It doubles with each failure.
const FIRST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE_IF_UNREADABLE: Duration = Duration::from_secs(20);
const LONGEST_PAUSE_IF_DAMAGED: Duration = Duration::from_secs(3600);
/// So a file is set aside after 7 s of errors.
const TRIES: u32 = 3;
/// Files are taken back together, since the coordinators have to check the whole folder each time.
const TAKE_BACK_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Default)]
struct Trial {
    /// Where the next turn begins.
    block: usize,
    failures: u32,
    /// Nothing speaks against the file but that this place could not be read.
    is_unreadable: bool,
    /// Its bytes have been seen to be wrong, or its name says so.
    is_damaged: bool,
}

#[derive(Default)]
pub(super) struct Retrial {
    trials: BTreeMap<FileId, Trial>,
    queue: BTreeSet<(Mono, FileId)>,
    passed: Vec<FileId>,
    next_taking_back: Mono,
    credit: i64,
}

impl Retrial {
    /// It may read about `allowance` bytes.
    pub fn step(&mut self, now: Mono, sealed: &Sealed, allowance: i64) {
        for (id, is_damaged) in sealed.take_doubts() {
            self.passed.retain(|other| *other != id);
            let trial = self.trials.entry(id).or_insert_with(|| {
                self.queue.insert((now + FIRST_PAUSE, id));
                Trial::default()
            });
            if is_damaged && !trial.is_damaged {
                *trial = Trial { is_damaged, ..Trial::default() };
            }
        }
        self.credit = self.credit.min(0) + allowance;
        let is_out = LazyCell::new(|| sealed.disk().look(now).is_err());
        while let Some(&(due, id)) = self.queue.first().filter(|(due, _)| *due <= now && self.credit > 0) {
            self.queue.remove(&(due, id));
            if let Some(trial) = self.trials.remove(&id)
                && let Some((pause, trial)) = self.take_turn(sealed, id, trial, &is_out)
            {
                self.trials.insert(id, trial);
                self.queue.insert((now + pause, id));
            }
        }
        if !self.passed.is_empty() && now >= self.next_taking_back {
            self.next_taking_back = now + TAKE_BACK_EVERY;
            self.passed.drain(..).for_each(|id| sealed.take_back(id));
        }
    }

    /// Returns the next turn, if one is needed.
    fn take_turn(
        &mut self,
        sealed: &Sealed,
        id: FileId,
        trial: Trial,
        is_out: &LazyCell<bool, impl FnOnce() -> bool>,
    ) -> Option<(Duration, Trial)> {
        self.credit -= OPENING_BYTES as i64;
        if sealed.with_files(|files| Ok(!files.contains_key(&id))).unwrap_or(false) {
            return None;
        }
        let opened = sealed.unwatched(id);
        let has_opened = opened.is_ok();
        let outcome: io::Result<_> = opened.and_then(|file| {
            let mut verifier = Verifier::new(file, Check::Bytes).starting_at(trial.block);
            let start = verifier.offset();
            let is_done = verifier.step()?.is_some();
            self.credit -= (verifier.offset() - start) as i64;
            Ok((!is_done).then_some(verifier.done))
        });
        let error = match outcome {
            Ok(Some(block)) if !trial.is_unreadable => {
                return Some((Duration::ZERO, Trial { block, ..trial }));
            }
            Ok(_) => {
                self.passed.push(id);
                return None;
            }
            Err(error) => error,
        };
        // While the whole disk is out none of its copies count, and afterwards this file must count at once.
        if !is_damage(&error) && **is_out {
            return Some((FIRST_PAUSE, trial));
        }
        let (failures, is_damaged) = (trial.failures + 1, trial.is_damaged || is_damage(&error));
        if is_damaged || failures >= TRIES {
            // If even the index can't be read, the whole disk may be out, and the name stays as it is.
            sealed.set_aside(id, &error, is_damaged || has_opened);
        }
        let longest = if is_damage(&error) { LONGEST_PAUSE_IF_DAMAGED } else { LONGEST_PAUSE_IF_UNREADABLE };
        let block = if is_damage(&error) { 0 } else { trial.block };
        let next = Trial { block, failures, is_unreadable: !is_damaged, is_damaged };
        Some((longest.min(FIRST_PAUSE * (1 << failures.min(16))), next))
    }
}
