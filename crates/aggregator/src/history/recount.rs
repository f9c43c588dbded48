//! Settles each chunk that left memory without being final, as happens in an outage of over ten minutes.
//!
//! The holders that the catalogue names count the region's feeders again. A chunk's number is also that of the gateways' span.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::Step;
use nordlicht_core::catalogue::{ARCHIVE, Catalogue};
use nordlicht_core::message::history::{ChunkSummary, Recounted};
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{FeederId, Window};

use crate::chunk::{Chunk, ChunkKey, Grade};
use crate::copies::Copies;
use crate::recent::{FINAL_WINDOWS, KEPT_WINDOWS};

const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(8);
/// After a start, what is not final is refused for at most this long.
const AWAITED_FOR: Duration = Duration::from_secs(30);
/// The gateways rest this many times as long as they took, so that the work costs live readings little.
const REST: u32 = 2;
const CHUNKS_PER_TICK: usize = 1000;

/// One chunk on its way from the gateways.
struct Count {
    chunk: Chunk,
    grade: Grade,
    /// The feeders that each gateway has yet to count.
    awaited: BTreeMap<u16, Vec<FeederId>>,
    asked: Mono,
    /// Zero until they have been asked.
    patience: Duration,
}

#[derive(Default)]
pub struct Recount {
    /// The region's, in rising order.
    feeders: Arc<[FeederId]>,
    copies: Option<Arc<Copies>>,
    /// The chunks that this round has yet to look at, from the end.
    round: Range<u64>,
    /// The next round takes the chunks from this one on.
    next_from: u64,
    /// The end of the newest round, and so of all.
    until: u64,
    /// The oldest chunk that could not be made final for want of a gateway, and the oldest that stayed stale.
    missed: Option<u64>,
    left_stale: Option<u64>,
    count: Option<Count>,
    rest_until: Mono,
    has_begun: bool,
    awaited_until: Option<Mono>,
}

fn number(window: Window) -> u64 {
    ChunkKey::containing(Step::Window, window).number
}

fn key(number: u64) -> ChunkKey {
    ChunkKey::new(Step::Window, number)
}

fn is_final(key: ChunkKey, summary: ChunkSummary) -> bool {
    summary.grades == ChunkKey::rows_of(key.step) * Grade::Final as u64
}

/// Of a chunk that isn't stored: whether the coarser one is final, and the stored parts have all its readings.
fn had_no_readings(key: ChunkKey, stored: &impl Fn(ChunkKey) -> Option<ChunkSummary>) -> bool {
    let Some(parent) = key.parent() else { return false };
    let Some(whole) = stored(parent) else { return had_no_readings(parent, stored) };
    let [first, end] =
        [parent.windows().start, parent.windows().end].map(|it| ChunkKey::containing(key.step, it));
    let parts = (first.number..end.number).filter_map(|number| stored(ChunkKey::new(key.step, number)));
    is_final(parent, whole) && parts.map(|part| part.readings).sum::<u64>() == whole.readings
}

/// Whether a gateway that was awaited has had its say, a loss is withdrawn, or a supplement has moved.
fn is_supplemented(old: &Catalogue, new: &Catalogue) -> bool {
    old.version != new.version
        && ((&old.awaited, &old.unvouched, &old.losses) != (&new.awaited, &new.unvouched, &new.losses)
            || new.periods.values().any(|period| period.version > old.version && period.is_supplemented()))
}

impl Recount {
    /// What could not be settled may be once a gateway returns, or a period is sealed or supplemented.
    pub fn follow(&mut self, feeders: Arc<[FeederId]>, copies: Arc<Copies>) {
        self.feeders = feeders;
        let sealed = |copies: &Copies| copies.catalogue().map_or(0, |it| number(it.sealed_until));
        if let Some(old) = &self.copies {
            if let Some(from) = self.missed
                && (copies.present().any(|gateway| !old.is_present(gateway))
                    || old
                        .catalogue()
                        .zip(copies.catalogue())
                        .is_some_and(|(old, new)| is_supplemented(old, new)))
            {
                self.next_from = self.next_from.min(from);
            }
            if sealed(old) != sealed(&copies) {
                self.next_from = self.next_from.min(sealed(old));
            }
            // Whoever has gone, or lost something, will not give the answer that was planned on.
            let stamp = |copies: &Copies, gateway| copies.report(gateway).map(|report| report.stamp);
            self.count.take_if(|it| it.awaited.keys().any(|it| stamp(old, *it) != stamp(&copies, *it)));
        }
        self.copies = Some(copies);
    }

    pub fn start_over(&mut self) {
        self.next_from = 0;
    }

    /// Whether an earlier life of this aggregator may have shown more than history has so far.
    pub fn is_awaited(&mut self, now: Mono) -> bool {
        now < *self.awaited_until.get_or_insert(now + AWAITED_FOR)
    }

    /// Whether a round is under way.
    pub fn is_counting(&self) -> bool {
        !self.round.is_empty()
    }

    /// Whether the next tick has work that waits for nobody.
    pub fn is_busy(&self, now: Mono) -> bool {
        self.count.is_none() && !self.round.is_empty() && now >= self.rest_until
    }

    pub fn on_recounted(&mut self, from: NodeId, answer: &Recounted) {
        let Some(count) = self.count.as_mut().filter(|it| it.chunk.key.number == answer.span) else { return };
        let report = self.copies.as_ref().and_then(|copies| copies.report(from.index));
        let is_sound = report.is_some_and(|report| report.stamp.damaged == answer.damaged);
        if !is_sound || count.awaited.get(&from.index) != Some(&answer.feeders) {
            return;
        }
        let key = count.chunk.key;
        for new in answer.windows.iter().filter(|new| key.windows().contains(&new.window)) {
            if let Ok(place) = self.feeders.binary_search(&new.feeder) {
                Arc::make_mut(&mut count.chunk.rows[key.row_of(new.window)].1).revise(place, new.totals);
            }
        }
        count.awaited.remove(&from.index);
    }

    /// Returns a chunk to save. Retention has removed all before `kept_from`.
    pub fn tick(
        &mut self,
        now: Mono,
        (kept_from, window): (Window, Window),
        stored: impl Fn(ChunkKey) -> Option<ChunkSummary>,
        out: &mut Outbox,
    ) -> Option<Chunk> {
        let copies = self.copies.clone()?;
        let catalogue = copies.catalogue()?;
        if self.round.is_empty() {
            // What is in memory gets its chance to become final there, and at a start nothing that old is.
            let age =
                if std::mem::replace(&mut self.has_begun, true) { KEPT_WINDOWS + 50 } else { FINAL_WINDOWS };
            self.until = self.until.max(number(window.minus(age)));
            self.round = std::mem::replace(&mut self.next_from, self.until)..self.until;
            self.missed.take_if(|from| *from >= self.round.start);
            self.left_stale.take_if(|from| *from >= self.round.start);
        }
        self.round.start = self.round.start.max(number(kept_from.max(catalogue.kept_from)));
        for _ in 0..CHUNKS_PER_TICK {
            if self.is_busy(now) {
                self.look(&copies, catalogue, &stored);
            }
        }
        let counted = self.count.take_if(|count| count.ask(now, out));
        if let Some(count) = &counted {
            self.round.end = count.chunk.key.number;
            let took =
                if count.chunk.summary().readings == 0 { Duration::ZERO } else { now.since(count.asked) };
            self.rest_until = now + took.min(LONGEST_PATIENCE) * REST;
        } else if self.round.is_empty() {
            self.count = None;
            if self.left_stale.is_none() && self.next_from == self.until {
                self.awaited_until = Some(Mono(0));
            }
        }
        let Count { mut chunk, grade, .. } = counted?;
        if chunk.summary().readings + stored(chunk.key).map_or(0, |it| it.readings) > 0 {
            chunk.rows.iter_mut().for_each(|row| row.0 = grade);
            return Some(chunk);
        }
        // Without readings, the cluster may have been off. A chunk that says nothing keeps this from being asked again.
        (grade == Grade::Final && stored(chunk.key).is_none()).then_some(chunk)
    }

    /// Passes over the last chunk of the round, or begins its count.
    fn look(
        &mut self,
        copies: &Copies,
        catalogue: &Catalogue,
        stored: impl Fn(ChunkKey) -> Option<ChunkSummary>,
    ) {
        let key = key(self.round.end - 1);
        let (windows, summary) = (key.windows(), stored(key));
        let is_settled = |it| is_final(key, it) || it == ChunkSummary::default();
        if summary.map_or_else(|| had_no_readings(key, &stored), is_settled) {
            self.round.end -= 1;
        } else if windows.start >= catalogue.sealed_until {
            let is_begun = catalogue.tenures.iter().flatten().any(|it| it.windows.start < windows.end);
            // After a boot, the logs may differ in what is older than their ledgers. Sealing will soon unite them.
            if is_begun && catalogue.seal_due <= catalogue.sealed_until {
                return self.begin(Count::new(key, &self.feeders, copies, catalogue));
            }
            self.round.end = number(catalogue.sealed_until);
            if is_begun {
                self.miss(self.round.end, Grade::Stale);
            }
        } else if catalogue.files_in(&windows).next().is_none() {
            let earlier = catalogue.periods.range(..windows.start).next_back();
            self.round.end = earlier.map_or(0, |(_, period)| number(period.files[0].id.until));
            if catalogue.awaits(&(self::key(self.round.end).windows().start..windows.end)) {
                self.miss(self.round.end, Grade::Open);
            }
        } else {
            // Only gateways count.
            match catalogue.files_in(&windows).all(|file| file.holders == [ARCHIVE]) {
                true => {
                    self.round.end =
                        catalogue.files_in(&windows).map(|file| number(file.id.from)).min().unwrap_or(0)
                }
                false => self.begin(Count::new(key, &self.feeders, copies, catalogue)),
            }
        }
    }

    fn begin(&mut self, count: Count) {
        if count.grade < Grade::Final {
            self.miss(count.chunk.key.number, count.grade);
        }
        self.count = Some(count);
    }

    fn miss(&mut self, number: u64, grade: Grade) {
        let oldest = |known: Option<u64>| Some(known.map_or(number, |from| from.min(number)));
        self.missed = oldest(self.missed);
        if grade <= Grade::Stale {
            self.left_stale = oldest(self.left_stale);
        }
    }
}

impl Count {
    fn new(key: ChunkKey, feeders: &[FeederId], copies: &Copies, catalogue: &Catalogue) -> Self {
        let (windows, (awaited, asked, patience)) = (key.windows(), Default::default());
        // A gateway that was away when the time was sealed may yet add to it.
        let grade = if catalogue.awaits(&windows) { Grade::Open } else { Grade::Final };
        let mut count = Self { chunk: Chunk::empty(key), grade, awaited, asked, patience };
        for &feeder in feeders {
            let sets = BTreeSet::from_iter(catalogue.holders(feeder, &windows));
            let gateways = copies.cover(feeder, sets.iter().copied());
            // The totals of two gateways can't be added up, since they may share readings.
            if gateways.len() > 1
                || sets.iter().any(|set| copies.needs_archive(set))
                || copies.lacks(feeder, &windows)
            {
                count.grade = Grade::Stale;
            } else if windows.end > catalogue.sealed_until
                && !sets.iter().copied().flatten().all(|it| copies.is_present(*it))
            {
                count.grade = count.grade.min(Grade::Open);
            }
            gateways.into_iter().for_each(|gateway| count.awaited.entry(gateway).or_default().push(feeder));
        }
        count
    }

    /// Asks those who owe an answer, when that is due. True once nobody does.
    fn ask(&mut self, now: Mono, out: &mut Outbox) -> bool {
        if !self.awaited.is_empty() && now.since(self.asked) >= self.patience {
            (self.asked, self.patience) = (now, (self.patience * 2).clamp(FIRST_PATIENCE, LONGEST_PATIENCE));
            for (gateway, feeders) in &self.awaited {
                let ask = QueryMessage::Recount { span: self.chunk.key.number, feeders: feeders.clone() };
                out.send(Role::Gateway.node(*gateway), Message::Query(ask));
            }
        }
        self.awaited.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_missing_chunk_had_no_readings_only_if_a_final_sum_leaves_none_for_it() {
        let summary = |step, readings, grade: Grade| {
            let grades = ChunkKey::rows_of(step) * grade as u64;
            (ChunkKey::new(step, 0), ChunkSummary { readings, grades, commands: 0 })
        };
        let is_empty = |number, in_sums, grade| {
            let sums = [Step::Second, Step::Minute].map(|step| summary(step, in_sums, grade));
            let stored =
                BTreeMap::from_iter(sums.into_iter().chain([summary(Step::Window, 7, Grade::Final)]));
            had_no_readings(key(number), &|key| stored.get(&key).copied())
        };
        let [next_minute, next_hour] =
            [Step::Second, Step::Minute].map(|step| number(ChunkKey::new(step, 1).windows().start));
        assert!(is_empty(1, 7, Grade::Final) && is_empty(next_minute, 7, Grade::Final));
        assert!(!is_empty(1, 8, Grade::Final), "a chunk with a reading is lost");
        assert!(!is_empty(1, 7, Grade::Open) && !is_empty(next_hour, 7, Grade::Final));
    }
}
