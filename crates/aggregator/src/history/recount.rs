//! Has each chunk counted from the gateways' disks, or by this aggregator from the archive.
//!
//! That is how every window becomes final: it is counted from the sealed files, once its time is closed. Before that a
//! chunk is counted only if memory has left it in doubt, as happens in an outage of over ten minutes.
//! A chunk's number is also that of the gateways' span.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_api::reply::{StaleCause, Step};
use nordlicht_core::catalogue::{ARCHIVE, Catalogue, File, SPAN_WINDOWS, has_archive, settled_before};
use nordlicht_core::message::history::{ChunkSummary, Recounted};
use nordlicht_core::message::query::{self, QueryMessage};
use nordlicht_core::message::windows::FeederWindow;
use nordlicht_core::ranges::{hull, overlap, without};
use nordlicht_core::{Message, Mono, NodeId, Outbox, Role, Totals};
use nordlicht_wire::{FeederId, Window};

use super::RegionFiles;
use super::absences::Causes;
use crate::cluster::copies::Copies;
use crate::window::chunk::{Chunk, ChunkKey, Grade};

const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(8);
/// After a start, what is not final is refused for at most this long.
const AWAITED_FOR: Duration = Duration::from_secs(30);
/// The gateways rest this many times as long as they took, so that the work costs live readings little.
const REST: u32 = 2;
const CHUNKS_PER_TICK: usize = 1000;
/// Chunks are asked for together while their files have no more readings of their time than this. Fewer need no rest.
const LIGHT_READINGS: u64 = 200_000;
const CHUNKS_AT_ONCE: usize = 30;
/// Nobody knows how heavy unsealed chunks are. They go singly, or so many together after a light count.
const UNSEALED_AT_ONCE: u64 = 8;
/// This often it looks whether some chunks that stayed open could now be settled.
const REVIEW_EVERY: Duration = Duration::from_millis(500);
const REVIEWED_AT_ONCE: usize = 4;
/// After the archive has failed. A gateway that has not had what the catalogue says is asked again at the next review.
const RETRY_AFTER: Duration = Duration::from_secs(5);
const MAX_UNSETTLED: usize = 4096;
/// A catalogue that was the newest this long ago names every holder of what has settled by now, 40 s past the horizon.
const CURRENT_FOR_WINDOWS: u64 = 25;

#[derive(Default)]
pub struct Counted {
    pub chunks: Vec<Chunk>,
    /// Times that have no readings, and will get none.
    pub off: Vec<Range<Window>>,
}

/// One chunk on its way from the gateways.
struct Count {
    chunk: Chunk,
    /// All of the chunk's, unless a file is late for some of them. It then has a count for each part.
    windows: Range<Window>,
    /// That of its worst feeder.
    grade: Grade,
    /// The places of the feeders that are counted in full, as far as their readings are in reach.
    covered: Vec<usize>,
    /// The feeders that are counted from two logs, each with the first answer once that has come.
    paired: BTreeMap<FeederId, Option<Vec<FeederWindow>>>,
    /// What each gateway has yet to answer.
    awaited: BTreeMap<u16, query::Recount>,
    /// Set if one has not had what the catalogue says.
    retry_after: Option<Duration>,
    asked: Mono,
    /// Zero until they have been asked.
    patience: Duration,
}

#[derive(Default)]
pub struct Recount {
    pub has_archive: bool,
    /// Memory has yet to pass on the chunks from here on, empty ones too. It can't raise their grade any more.
    pub held_from: Window,
    /// The region's, in rising order.
    feeders: Arc<[FeederId]>,
    copies: Option<Arc<Copies>>,
    /// The chunks that this round has yet to look at, from the end.
    round: Range<u64>,
    /// What was left of a round when newer chunks came up, which don't wait for a long one.
    postponed: Option<Range<u64>>,
    /// When to try again what has been missed.
    retry: Option<Mono>,
    /// The next round takes the chunks from this one on.
    next_from: u64,
    /// The end of the newest round, and so of all.
    until: u64,
    /// The oldest chunk that could not be made final for want of a gateway, and the oldest that stayed stale.
    missed: Option<u64>,
    left_stale: Option<u64>,
    /// Some of those, each with the grade that it could be given, the next to be reviewed first.
    unsettled: VecDeque<(u64, Grade)>,
    next_review: Mono,
    /// They are asked for together, and given out together.
    counts: Vec<Count>,
    rest_until: Mono,
    /// The last ones had few readings.
    was_light: bool,
    awaited_until: Option<Mono>,
}

fn number(window: Window) -> u64 {
    ChunkKey::containing(Step::Window, window).number
}

fn key(number: u64) -> ChunkKey {
    ChunkKey::new(Step::Window, number)
}

/// Of a chunk that isn't stored: whether the coarser one is final, and the stored parts have all its readings.
fn had_no_readings(key: ChunkKey, stored: &impl Fn(ChunkKey) -> Option<ChunkSummary>) -> bool {
    let Some(parent) = key.parent() else { return false };
    let Some(whole) = stored(parent) else { return had_no_readings(parent, stored) };
    let [first, end] =
        [parent.windows().start, parent.windows().end].map(|it| ChunkKey::containing(key.step, it));
    let parts = (first.number..end.number).filter_map(|number| stored(ChunkKey::new(key.step, number)));
    parent.is_final(whole) && parts.map(|part| part.readings).sum::<u64>() == whole.readings
}

/// For a chunk that retention has removed, or would. `None` if it must be counted, since the finest step that is kept
/// doesn't have its time as final. Otherwise a window from which on, up to this chunk, that holds for none.
fn summed_from(key: ChunkKey, seconds_from: Window, files: &RegionFiles) -> Option<Window> {
    let [minute, hour] =
        [Step::Second, Step::Minute].map(|step| ChunkKey::containing(step, key.windows().start));
    let is_final = |sum: ChunkKey| files.summary(sum).is_some_and(|it| sum.is_final(it));
    let start = minute.windows().start;
    if minute.windows().end > seconds_from {
        is_final(minute).then_some(start)
    } else if is_final(hour) {
        Some(hour.windows().start)
    } else {
        let stored = files.load(hour).ok()??;
        (stored.rows[hour.row_of(start)].0 == Grade::Final).then_some(start)
    }
}

/// Whether a gateway that was awaited has had its say, or a loss is withdrawn.
fn has_ended_a_doubt(old: &Catalogue, new: &Catalogue) -> bool {
    old.version != new.version
        && (&old.awaited, &old.unvouched, &old.losses) != (&new.awaited, &new.unvouched, &new.losses)
}

/// The first window of the sealed periods that have more files than they had.
fn found_from(old: &Catalogue, new: &Catalogue) -> Option<Window> {
    let sealed = new.periods.days().filter(|day| day.summary().version > old.version);
    let sealed = sealed.flat_map(|day| day.periods().range(..old.cut_until));
    let mut changed = sealed.filter(|(_, period)| period.version > old.version);
    let had = |from| old.periods.get(from).map_or(0, |period| period.files.len());
    changed.find(|(from, period)| period.files.len() > had(*from)).map(|(from, _)| *from)
}

impl Recount {
    /// What could not be settled may be once a gateway returns, or a period is sealed, supplemented or closed.
    pub fn follow(&mut self, feeders: Arc<[FeederId]>, copies: Arc<Copies>) {
        self.feeders = feeders.clone();
        let sealed =
            |copies: &Copies| copies.catalogue().map_or(0, |it| number(it.sealed_until_for(&feeders)));
        if let Some(old) = &self.copies {
            let has_returned = copies.present().any(|gateway| !old.is_present(gateway));
            let catalogues = old.catalogue().zip(copies.catalogue());
            if let Some(from) = self.missed
                && (has_returned || catalogues.is_some_and(|(old, new)| has_ended_a_doubt(old, new)))
            {
                self.next_from = self.next_from.min(from);
            }
            let found = catalogues.and_then(|(old, new)| found_from(old, new));
            let closed = catalogues.filter(|(old, new)| old.version != new.version).and_then(|(old, new)| {
                let of =
                    |own: &[FeederId]| Some(without(&new.closed.of(own), &old.closed.of(own)).first()?.0);
                // Beside a loss, time closes only for some feeders.
                let each = feeders.chunks(1).filter(|_| !new.losses.is_empty() && new.closed != old.closed);
                each.chain([&feeders[..]]).filter_map(of).min()
            });
            for from in found.into_iter().chain(closed) {
                self.next_from = self.next_from.min(number(from));
            }
            if sealed(old) != sealed(&copies) {
                self.next_from = self.next_from.min(sealed(old));
            }
            // Whoever has gone, or lost something, will not give the answer that was planned on. Nor is a new file in it.
            let stamp = |copies: &Copies, gateway| copies.report(gateway).map(|report| report.stamp);
            let mut awaited = self.counts.iter().flat_map(|it| it.awaited.keys());
            if awaited.any(|it| found.is_some() || stamp(old, *it) != stamp(&copies, *it)) {
                self.round.end = self.counts[0].chunk.key.number + 1;
                self.counts.clear();
            }
        }
        self.copies = Some(copies);
    }

    pub fn look_again(&mut self, from: Window) {
        self.next_from = self.next_from.min(number(from));
    }

    pub fn start_over(&mut self) {
        (self.next_from, self.awaited_until) = (0, None);
    }

    /// Whether an earlier life of this aggregator may have shown more than history has so far.
    pub fn is_awaited(&mut self, now: Mono) -> bool {
        now < *self.awaited_until.get_or_insert(now + AWAITED_FOR)
    }

    /// Whether a round is under way.
    pub fn is_counting(&self) -> bool {
        !self.round.is_empty() || !self.counts.is_empty() || self.postponed.is_some()
    }

    /// Whether `windows` are closed, or lost, and all that can be counted of them has been.
    pub fn has_counted(&self, windows: &Range<Window>) -> bool {
        let Some((copies, catalogue)) = self.copies.as_deref().and_then(|it| Some((it, it.catalogue()?)))
        else {
            return false;
        };
        let is_idle = !self.is_counting() && self.retry.is_none() && self.next_from == self.until;
        if !is_idle || !self.is_closed_but_for_losses(catalogue, windows) {
            return false;
        }
        let lack = copies.lack_in(windows);
        key(self.until).windows().start >= windows.end
            && self.feeders.iter().all(|it| matches!(lack(*it), None | Some(StaleCause::Lost)))
    }

    fn is_closed_but_for_losses(&self, catalogue: &Catalogue, windows: &Range<Window>) -> bool {
        catalogue.is_closed(&self.feeders, windows)
            || !catalogue.losses.is_empty()
                && self.feeders.iter().all(|feeder| catalogue.is_closed_but_for_losses(*feeder, windows))
    }

    /// Whether a restore may have taken readings from a stored chunk's files unnoticed, or added some. The chunk is then
    /// counted even if it is final, or if no file is left of its time.
    fn must_compare(&self, key: ChunkKey, catalogue: &Catalogue, files: &RegionFiles) -> bool {
        let windows = key.windows();
        let Some((uncompared, stored)) = catalogue.uncompared().zip(files.summary(key)) else { return false };
        let may_fall_short = || {
            overlap(&uncompared, &windows)
                && stored.readings > 0
                && !self.feeders.iter().all(|it| catalogue.has_file_from_before_restore(*it, &windows))
        };
        let may_have_surplus = || {
            key.is_final(stored) && self.feeders.iter().any(|it| catalogue.may_have_surplus(*it, &windows))
        };
        (may_fall_short() || may_have_surplus()) && self.is_closed_but_for_losses(catalogue, &windows)
    }

    /// The windows of the chunks that are next, or on their way. Retention leaves the rest of their minutes until they have come.
    pub fn at_hand(&self) -> Range<Window> {
        let end = self.counts.first().map_or(self.round.end, |count| count.chunk.key.number + 1);
        let start = self.round.end - u64::from(!self.round.is_empty());
        key(start).windows().start..key(end).windows().start
    }

    /// Whether the next tick has work that waits for nobody.
    pub fn is_busy(&self, now: Mono) -> bool {
        self.counts.is_empty() && !self.round.is_empty() && now >= self.rest_until
    }

    pub fn on_recounted(&mut self, from: NodeId, answer: &Recounted) {
        let has_asked = |it: &&mut Count| it.awaited.get(&from.index) == Some(&answer.question);
        let Some(count) = self.counts.iter_mut().find(has_asked) else { return };
        let report = self.copies.as_ref().and_then(|copies| copies.report(from.index));
        let is_sound =
            from.index == ARCHIVE || report.is_some_and(|report| report.stamp.damaged == answer.damaged);
        if !is_sound {
            return;
        }
        // This replica of the catalogue may be behind a trim or a move.
        let pause = if from.index == ARCHIVE { RETRY_AFTER } else { REVIEW_EVERY };
        count.retry_after = count.retry_after.max(answer.windows.is_none().then_some(pause));
        let mut by_feeder = BTreeMap::from_iter(answer.question.feeders.iter().map(|it| (*it, Vec::new())));
        for new in answer.windows.iter().flatten().filter(|new| count.windows.contains(&new.window)) {
            by_feeder.entry(new.feeder).or_default().push(*new);
        }
        for (feeder, counted) in by_feeder {
            if let Ok(place) = self.feeders.binary_search(&feeder) {
                count.take((feeder, place, self.feeders.len()), counted);
            }
        }
        count.awaited.remove(&from.index);
    }

    /// Retention has removed each step's windows before the one given for it.
    pub fn tick(
        &mut self,
        now: Mono,
        ([finest_from, seconds_from, minutes_from], window): ([Window; 3], Window),
        files: &RegionFiles,
        out: &mut Outbox,
    ) -> Counted {
        // A new feeder may be this region's.
        let (mut counted, copies) =
            (Counted::default(), self.copies.clone().filter(|it| !it.lacks_feeders()));
        let Some((copies, catalogue)) = copies.as_deref().and_then(|it| Some((it, it.catalogue()?))) else {
            return counted;
        };
        if !self.is_counting() {
            self.review(now, copies, catalogue);
        }
        if self.counts.is_empty() {
            // By an old catalogue it would miss the gateways that a feeder has moved to, and their backlogs.
            let known = settled_before(copies.current_at.window().plus(CURRENT_FOR_WINDOWS));
            self.begin_round(known.max(catalogue.cut_until).min(settled_before(window)));
        }
        self.round.start =
            self.round.start.max(number(seconds_from.min(minutes_from).max(catalogue.kept_from)));
        if self.is_busy(now) {
            let mut readings = 0;
            for _ in 0..CHUNKS_PER_TICK {
                if self.round.is_empty() || readings >= LIGHT_READINGS || self.counts.len() >= CHUNKS_AT_ONCE
                {
                    break;
                }
                let key = key(self.round.end - 1);
                if key.windows().end <= finest_from
                    && let Some(from) = summed_from(key, seconds_from, files)
                {
                    self.round.end = number(from);
                    continue;
                }
                readings += self.look(copies, catalogue, files, &mut counted.off);
            }
        }
        // Retention may have taken what they wait for.
        self.counts.retain(|count| count.chunk.key.number >= self.round.start);
        self.counts.iter_mut().for_each(|count| count.ask(now, out));
        if self.counts.iter().all(|count| count.awaited.is_empty()) {
            self.close(now, catalogue, files, &mut counted);
        }
        let has_seen_all = self.next_from == self.until && self.until >= number(settled_before(window));
        if !self.is_counting() && self.left_stale.is_none() && has_seen_all {
            self.awaited_until = Some(Mono(0));
        }
        counted
    }

    fn begin_round(&mut self, until: Window) {
        self.until = self.until.max(number(until));
        let new = std::mem::replace(&mut self.next_from, self.until)..self.until;
        if new.is_empty() {
            if self.round.is_empty() {
                self.round = self.postponed.take().unwrap_or(new);
            }
            return;
        }
        let rest =
            [Some(std::mem::replace(&mut self.round, new)), self.postponed.take()].into_iter().flatten();
        let rest = rest.map(|it| it.start..it.end.min(self.round.start)).filter(|it| !it.is_empty());
        self.postponed = rest.reduce(|a, b| hull(&a, &b));
        self.missed.take_if(|from| *from >= self.round.start);
        self.left_stale.take_if(|from| *from >= self.round.start);
        self.unsettled.retain(|(number, _)| *number < self.round.start);
    }

    /// Whatever kept a chunk from a higher grade may have ended, as when a loss is withdrawn.
    fn review(&mut self, now: Mono, copies: &Copies, catalogue: &Catalogue) {
        if now < self.next_review {
            return;
        }
        self.next_review = now + REVIEW_EVERY;
        self.unsettled.retain(|(number, _)| key(*number).windows().end > catalogue.kept_from);
        let count = self.unsettled.len().min(REVIEWED_AT_ONCE);
        let is_better =
            |&(number, had): &_| self.plans(key(number), copies, catalogue).iter().all(|it| it.grade > had);
        if self.unsettled.iter().take(count).any(is_better) || self.retry.take_if(|due| now >= *due).is_some()
        {
            self.next_from = self.next_from.min(self.missed.unwrap_or(u64::MAX));
        }
        self.unsettled.rotate_left(count);
    }

    /// Passes over the last chunk of the round, or begins its count. Returns about how many readings that takes.
    fn look(
        &mut self,
        copies: &Copies,
        catalogue: &Catalogue,
        files: &RegionFiles,
        off: &mut Vec<Range<Window>>,
    ) -> u64 {
        let key = key(self.round.end - 1);
        let (windows, summary) = (key.windows(), files.summary(key));
        let must_compare = self.must_compare(key, catalogue, files);
        if summary.is_some_and(|it| it != ChunkSummary::default() && key.is_final(it)) && !must_compare {
            self.round.end -= 1;
            return 0;
        }
        let is_off = summary.is_none_or(|it| it.grades == 0) && files.absences().is_off(&windows);
        let in_files = Vec::from_iter(catalogue.files_in(&windows));
        let is_held = windows.start >= self.held_from;
        // Memory has given it every acked reading, so it is counted just once, to become final.
        let is_open = summary.is_some_and(|it| key.is_graded(it, Grade::Open));
        let is_blank = is_held || summary.is_some_and(|it| it.readings == 0 && it.grades > 0);
        let tenures = self.feeders.iter().flat_map(|it| catalogue.tenures(*it)).map(|it| &it.windows);
        let logged_until =
            tenures.filter(|it| it.start < windows.end).map(|it| it.end).max().unwrap_or_default();
        self.round.end -= 1;
        match summary {
            // Release 0.3 stored an empty chunk for a time without readings.
            Some(summary) if summary == ChunkSummary::default() => off.push(windows),
            None if !is_held && had_no_readings(key, &|key| files.summary(key)) => off.push(windows),
            _ if is_off && !is_held && !in_files.is_empty() => {}
            _ if is_open && !self.is_closed_but_for_losses(catalogue, &windows) => {}
            _ if logged_until > windows.start || is_blank && windows.start >= catalogue.cut_until => {
                self.begin(key, copies, catalogue);
                return LIGHT_READINGS / if self.was_light { UNSEALED_AT_ONCE } else { 1 };
            }
            _ if in_files.is_empty() && (is_blank || must_compare) => self.begin(key, copies, catalogue),
            _ if in_files.is_empty() => {
                let earlier = catalogue.periods.around(windows.start).0;
                let until = earlier.map_or(Window(0), |period| period.end).max(logged_until);
                self.skip_to(until.0.div_ceil(SPAN_WINDOWS), files);
            }
            _ if !self.has_archive && in_files.iter().all(|file| file.holders == [ARCHIVE]) => {
                self.round.end = in_files.iter().map(|file| number(file.id.from)).min().unwrap_or(0);
            }
            _ => {
                self.begin(key, copies, catalogue);
                let chunks = |file: &File| (number(file.id.until) - number(file.id.from)).max(1);
                return in_files.iter().map(|file| file.seal.readings / chunks(file)).sum();
            }
        }
        0
    }

    /// Passes over the chunks from `first` on, of a time without readings, as far as none of them is stored.
    fn skip_to(&mut self, first: u64, files: &RegionFiles) {
        let between = key(first.min(self.round.end))..key(self.round.end);
        self.round.end = files.entries().range(between).next_back().map_or(first, |(it, _)| it.number + 1);
    }

    fn begin(&mut self, key: ChunkKey, copies: &Copies, catalogue: &Catalogue) {
        let counts = self.plans(key, copies, catalogue);
        if let Some(grade) = counts.iter().map(|it| it.grade).min().filter(|it| *it < Grade::Final) {
            self.miss(key.number, grade);
            self.unsettled.push_back((key.number, grade));
            self.unsettled.truncate(MAX_UNSETTLED);
        }
        for mut count in counts {
            self.grade_rows(&mut count, copies, catalogue);
            self.counts.push(count);
        }
    }

    fn grade_rows(&self, count: &mut Count, copies: &Copies, catalogue: &Catalogue) {
        let rows = count.chunk.key.row_starts().zip(&mut count.chunk.rows);
        for (window, (grade, row)) in rows.filter(|(window, _)| count.windows.contains(window)) {
            *grade = count.grade;
            if count.grade == Grade::Stale {
                let is_sound = |place: &usize| !copies.lacks(self.feeders[*place], &(window..window.plus(1)));
                let sound = Vec::from_iter(count.covered.iter().copied().filter(is_sound));
                if sound.len() == self.feeders.len() {
                    let is_final = |it: &FeederId| catalogue.is_final(*it, &(window..window.plus(1)));
                    *grade = if self.feeders.iter().all(is_final) { Grade::Final } else { Grade::Open };
                } else {
                    Arc::make_mut(row).sound = sound.into_iter().collect();
                }
            }
        }
    }

    /// Heavy counts earn the gateways a rest. That of a time without readings asks nobody, and so dates nothing.
    fn rest(&mut self, now: Mono) {
        let readings: u64 = self.counts.iter().map(|count| count.chunk.summary().readings).sum();
        if let Some(asked) = self.counts.iter().map(|count| count.asked).max() {
            self.was_light = readings * 2 < LIGHT_READINGS;
            if !self.was_light {
                self.rest_until = now + now.since(asked).min(LONGEST_PATIENCE) * REST;
            }
        }
    }

    /// Every count has its answers.
    fn close(&mut self, now: Mono, catalogue: &Catalogue, files: &RegionFiles, counted: &mut Counted) {
        self.rest(now);
        self.counts.dedup_by(|part, whole| whole.absorb(part));
        for Count { chunk, grade, retry_after, .. } in std::mem::take(&mut self.counts) {
            if let Some(pause) = retry_after {
                self.miss(chunk.key.number, Grade::Open);
                self.retry = Some(now + pause);
                continue;
            }
            let stored = files.summary(chunk.key).unwrap_or_default();
            let windows = chunk.key.windows();
            let is_held = windows.start >= self.held_from;
            // A loss elsewhere in its period can keep it from becoming final, but can give it no reading.
            let is_settled = || {
                !catalogue.awaits(&windows)
                    && self.feeders.iter().all(|it| catalogue.is_sealed(*it, &windows))
            };
            if chunk.summary().readings + stored.readings + stored.grades > 0 || is_held {
                counted.chunks.push(chunk);
            } else if grade == Grade::Final || grade == Grade::Open && is_settled() {
                counted.off.push(windows);
            }
        }
    }

    fn miss(&mut self, number: u64, grade: Grade) {
        let oldest = |known: Option<u64>| Some(known.map_or(number, |from| from.min(number)));
        self.missed = oldest(self.missed);
        if grade <= Grade::Stale {
            self.left_stale = oldest(self.left_stale);
        }
    }

    /// Who must count a chunk, and how far their word can be trusted.
    fn plans(&self, key: ChunkKey, copies: &Copies, catalogue: &Catalogue) -> Vec<Count> {
        let parts = catalogue.alike_parts(&key.windows()).into_iter();
        parts.map(|windows| self.plan(Count { windows, ..Count::new(key) }, copies, catalogue)).collect()
    }

    fn plan(&self, mut count: Count, copies: &Copies, catalogue: &Catalogue) -> Count {
        let windows = count.windows.clone();
        for (place, &feeder) in self.feeders.iter().enumerate() {
            let (is_sealed, may_differ) =
                (catalogue.is_sealed(feeder, &windows), copies.may_differ(feeder, &windows));
            let files = Vec::from_iter(catalogue.counted_files(feeder, &windows));
            let sets = match is_sealed {
                true => BTreeSet::from_iter(files.iter().map(|file| &file.holders[..])),
                false => BTreeSet::from_iter(catalogue.holders(feeder, &windows)),
            };
            let mut gateways = copies.cover(feeder, sets.iter().copied());
            let mut needs_archive = sets.iter().any(|set| copies.needs_archive(set));
            if needs_archive && self.has_archive && sets.iter().all(|set| has_archive(set)) {
                (gateways, needs_archive) = (vec![ARCHIVE], false);
            }
            // The totals of two gateways can't be added up, since they may share readings.
            let is_covered = !may_differ && gateways.len() <= 1 && !needs_archive;
            count.covered.extend(is_covered.then_some(place));
            if !is_covered || copies.lacks(feeder, &windows) {
                count.grade = Grade::Stale;
            } else if !catalogue.is_final(feeder, &windows) {
                count.grade = count.grade.min(Grade::Open);
            }
            if may_differ {
                gateways =
                    Vec::from_iter(copies.present().filter(|it| sets.iter().any(|set| set.contains(it))));
            }
            // A log may also have readings that never reached the other, and so were not acked.
            let has_all = |it: &u16| !gateways.contains(it) && sets.iter().all(|set| set.contains(it));
            if is_covered
                && !is_sealed
                && gateways.len() == 1
                && let Some(other) = copies.present().find(has_all)
            {
                gateways.push(other);
                count.paired.insert(feeder, None);
            }
            for gateway in gateways {
                let question = count.awaited.entry(gateway).or_default();
                question.span = count.chunk.key.number;
                question.feeders.push(feeder);
                let has_log = catalogue.tenures_in(feeder, &windows).any(|it| it.holders.contains(&gateway));
                question.logged.extend(has_log.then_some(feeder));
                question
                    .files
                    .extend(files.iter().filter(|it| it.holders.contains(&gateway)).map(|it| it.id));
                question.files.sort_unstable();
                question.files.dedup();
            }
        }
        if self.feeders.is_empty() && !catalogue.is_closed(&self.feeders, &windows) {
            count.grade = Grade::Open;
        }
        count
    }
}

impl Count {
    fn new(key: ChunkKey) -> Self {
        let (covered, paired, awaited, retry_after, asked, patience) = Default::default();
        Self {
            chunk: Chunk::empty(key),
            windows: key.windows(),
            grade: Grade::Final,
            covered,
            paired,
            awaited,
            retry_after,
            asked,
            patience,
        }
    }

    /// Takes one gateway's count of a feeder, which has this `place` among so many `places`. Where two logs differ, the
    /// lower count stands, and is stale until they have been sealed into one file.
    fn take(&mut self, (feeder, place, places): (FeederId, usize, usize), counted: Vec<FeederWindow>) {
        let other = match self.paired.get_mut(&feeder) {
            Some(first @ None) => return *first = Some(counted),
            Some(Some(first)) => first,
            None => &counted,
        };
        let mut both = BTreeMap::<_, [Totals; 2]>::new();
        for (side, all) in [&counted, other].into_iter().enumerate() {
            all.iter().for_each(|it| both.entry(it.window).or_default()[side] = it.totals);
        }
        for (window, [one, other]) in both {
            let (grade, row) = &mut self.chunk.rows[self.chunk.key.row_of(window)];
            let row = Arc::make_mut(row);
            row.widen(places);
            row.revise(place, if one.readings <= other.readings { one } else { other });
            let sums = |it: Totals| (it.readings, it.watt_eighths, it.frequency_sum_mhz);
            if sums(one) != sums(other) {
                let is_sound =
                    |it: &usize| *it != place && (*grade >= Grade::Open || row.sound.contains(*it));
                (row.sound, *grade) = ((0..places).filter(is_sound).collect(), Grade::Stale);
            }
        }
    }

    /// False if that is of another chunk.
    fn absorb(&mut self, part: &Self) -> bool {
        let is_own = self.chunk.key == part.chunk.key;
        if is_own {
            self.chunk.merge(&part.chunk);
            (self.grade, self.retry_after) =
                (self.grade.min(part.grade), self.retry_after.max(part.retry_after));
        }
        is_own
    }

    /// Asks those who owe an answer, when that is due.
    fn ask(&mut self, now: Mono, out: &mut Outbox) {
        if !self.awaited.is_empty() && now.since(self.asked) >= self.patience {
            (self.asked, self.patience) = (now, (self.patience * 2).clamp(FIRST_PATIENCE, LONGEST_PATIENCE));
            if self.awaited.contains_key(&ARCHIVE) {
                self.patience = LONGEST_PATIENCE;
            }
            for (gateway, question) in &self.awaited {
                out.send(
                    Role::Gateway.node(*gateway),
                    Message::Query(QueryMessage::Recount(question.clone())),
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_empty_chunk_beside_a_heavy_one_does_not_lengthen_the_rest() {
        let (mut heavy, at) = (Count::new(key(1)), |ms: u64| Mono(ms * 1000));
        let row = Arc::make_mut(&mut heavy.chunk.rows[0].1);
        row.widen(1);
        row.revise(0, Totals { readings: LIGHT_READINGS as u32, ..Totals::default() });
        heavy.awaited.insert(0, query::Recount::default());
        let mut recount = Recount { counts: vec![Count::new(key(2)), heavy], ..Recount::default() };
        recount.counts.iter_mut().for_each(|count| count.ask(at(60_000), &mut Outbox::default()));
        recount.rest(at(60_100));
        assert_eq!(recount.rest_until, at(60_300));
    }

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
