//! Sheds frames by their header alone, where a closer look would make live readings late.
//!
//! Replays that no concentrator has marked, or whose mark the network has cleared, come among the live readings, and may
//! be nine times as many. So a feeder in a flood tests each frame's bit in the ledger before anything else. The usual way
//! of a duplicate takes several times as long, and its answer longer than a live reading. See `journal/unmarked-floods.md`.

use nordlicht_store::seats_of;
use nordlicht_wire::{Interval, Reading, ReadingHead, Stretch, WINDOW_MS, Window};

use super::admission::Admission;
use super::sieve::{Frame, Sieve, head};
use super::{Context, Intake};
use crate::feeder::{Entry, Ledger};

/// In a flood, each commit still gives the usual way to so many frames, and to one for so many live readings.
const LEAST_LOOKS: usize = 64;
const LIVE_FOR_A_LOOK: usize = 16;
/// Replays of the last 15 to 20 s are found the quickest.
const RECENT_STRETCHES: u64 = 4;
const RECENT_WINDOWS: usize = (RECENT_STRETCHES * Stretch::WINDOWS) as usize;
/// A shorter train is not worth a [`Recent`].
const SHORTEST_FILTERED: usize = 8;

/// Counts a feeder's single frames that are not both live and new.
#[derive(Default)]
pub struct Repeats {
    count: usize,
    /// So many of them get the usual way until the next commit.
    looks: Option<usize>,
    /// The frames of a flood that have had the usual way beyond those, since their slots were free.
    unheld: usize,
}

impl Repeats {
    /// The feeder has so many `usual` readings in a commit. Devices that keep to the protocol send at most as many single
    /// retries, so twice that is a flood.
    pub fn on_commit(&mut self, usual: usize) {
        let most = 2 * usual + LEAST_LOOKS;
        let is_flood = std::mem::take(&mut self.count) > most;
        self.looks = Some(if is_flood { LEAST_LOOKS + usual / LIVE_FOR_A_LOOK } else { most });
        self.unheld = 0;
    }

    /// Whether further ones belong to a flood that has had its looks.
    #[inline]
    pub(super) fn are_a_flood(&self) -> bool {
        self.looks.is_some_and(|looks| self.count >= looks)
    }

    /// Whether a busy gateway has searched enough of a flood's old frames for this commit: about one for each live reading,
    /// or until it has found more free slots than links lose. Such frames may be beyond the horizon, or wait in the lane already.
    #[inline]
    fn have_had_their_search(&self) -> bool {
        self.looks.is_some_and(|looks| self.count >= LIVE_FOR_A_LOOK * looks || self.unheld >= looks)
    }
}

/// A ledger's newest windows, each at a place that follows from the time alone. A flood's frames jump between windows, and
/// to find each one's span would take longer than all the rest.
struct Recent<'a> {
    ledger: &'a Ledger,
    first_ms: u64,
    entries: [&'a Entry; RECENT_WINDOWS],
}

impl<'a> Recent<'a> {
    /// `empty` stands for the windows that the ledger lacks.
    #[inline(always)]
    fn of(ledger: &'a Ledger, now: Window, empty: &'a Entry) -> Self {
        let first = Stretch(Stretch::of(now).next().0.saturating_sub(RECENT_STRETCHES));
        let mut entries = [empty; _];
        for (stretch, places) in (first.0..).map(Stretch).zip(entries.chunks_mut(Stretch::WINDOWS as usize)) {
            places.iter_mut().zip(ledger.of(stretch)).for_each(|(place, entry)| *place = entry);
        }
        Self { ledger, first_ms: first.windows().start.start_ms(), entries }
    }

    /// The same as [`Ledger::holds`].
    #[inline(always)]
    fn holds(&self, frame: &Frame) -> bool {
        let ReadingHead { seat, time_ms, interval, .. } = head(frame);
        let since_ms = time_ms.wrapping_sub(self.first_ms);
        if since_ms >= RECENT_WINDOWS as u64 * WINDOW_MS {
            return self.holds_at_any_time(frame);
        }
        let (step, offset_ms) = (since_ms as u32 / WINDOW_MS as u32, since_ms as u32 % WINDOW_MS as u32);
        let entry = self.entries[step as usize];
        // The branch is cheaper than the slot's arithmetic.
        if interval == Interval::Ms200 {
            entry.has(0, seat.index)
        } else {
            entry.has(interval.slot(offset_ms as u8), seat.index)
        }
    }

    #[cold]
    #[inline(never)]
    fn holds_at_any_time(&self, frame: &Frame) -> bool {
        self.ledger.holds(&head(frame))
    }
}

impl Intake {
    /// In a flood, it leaves out the readings whose slots are taken. A lost reading's retry is among the old frames.
    /// Without time to spare, only some of those are searched for it.
    #[inline]
    pub(super) fn start_sieve(
        &mut self,
        frames: &[Frame],
        sieve: &mut Sieve,
        admission: &Admission<'_>,
        Context { ledger, worker, time, has_rested, .. }: &mut Context<'_>,
    ) {
        let repeats = &mut self.old.repeats;
        let only_live = !*has_rested && repeats.have_had_their_search();
        if !repeats.are_a_flood() || frames.len() < SHORTEST_FILTERED && !only_live {
            return sieve.start(frames);
        }
        let shed =
            start_without_replays(frames, sieve, (ledger, time.window()), only_live.then_some(admission));
        repeats.count += shed;
        worker.counters.shed_duplicates += shed as u64;
    }

    /// Removes those of a train's `unusual` places whose frames get no closer look.
    #[inline]
    pub(super) fn shed_at_a_glance(
        &mut self,
        frames: &[Frame],
        unusual: &mut Vec<u16>,
        admission: &Admission<'_>,
        Context { ledger, worker, lane, .. }: &mut Context<'_>,
    ) {
        let are_a_flood = self.old.repeats.are_a_flood();
        self.old.repeats.count += unusual.len();
        if are_a_flood {
            worker.counters.shed_duplicates += keep(frames, unusual, |it| !ledger.holds(it));
            self.old.repeats.unheld += unusual.len();
        }
        if self.old.sheds_late(*lane) {
            let may_stay = |it: &ReadingHead| admission.is_live(it) || it.time_ms < lane.resent_before_ms;
            worker.counters.shed_backlog += keep(frames, unusual, may_stay);
        }
    }
}

/// Returns how many frames it has left out. With an `admission`, those include all readings that are not live.
#[inline(never)]
fn start_without_replays(
    frames: &[Frame],
    sieve: &mut Sieve,
    (ledger, now): (&Ledger, Window),
    admission: Option<&Admission<'_>>,
) -> usize {
    let empty = Entry::default();
    let recent = Recent::of(ledger, now, &empty);
    let is_replay = |frame: &Frame| Reading::is_one(frame) && recent.holds(frame);
    sieve.start_with(frames, |some| match admission {
        None => bits(some, |it| !recent.holds(it)),
        Some(admission) => {
            let young = bits(some, |it| admission.is_live(&head(it)));
            let held = seats_of(0, young).filter(|place| is_replay(&some[*place as usize]));
            held.fold(young, |kept, place| kept ^ 1 << place)
        }
    })
}

/// A bit for each of up to 64 frames, which is set for a report and for a reading that is `kept`. It has no branch on that,
/// since nothing tells which frames a flood puts where.
#[inline(always)]
fn bits(frames: &[Frame], is_kept: impl Fn(&Frame) -> bool) -> u64 {
    let mut bits = 0;
    for frame in frames.iter().rev() {
        bits = 2 * bits + u64::from(!Reading::is_one(frame) || is_kept(frame));
    }
    bits
}

/// Returns how many places it has removed.
#[inline(always)]
fn keep(frames: &[Frame], places: &mut Vec<u16>, is_kept: impl Fn(&ReadingHead) -> bool) -> u64 {
    let before = places.len();
    places.retain(|place| is_kept(&head(&frames[usize::from(*place)])));
    (before - places.len()) as u64
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Seat, Values};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn the_quick_way_leaves_out_exactly_the_readings_whose_slots_the_ledger_holds() {
        for seed in 0..25 {
            let (rng, mut ledger) = (&mut SmallRng::seed_from_u64(seed), Ledger::default());
            // The first seeds are near the start of time, and most leave a span without readings.
            let (now, gap) = (Window(seed.pow(7)), seed % 8 + 1);
            let mut head = |seats| {
                let time_ms = rng.random_range(now.minus(150).start_ms()..now.plus(40).start_ms());
                let seat = Seat { feeder: 0, index: 40 * rng.random_range(0..seats) };
                let interval = Interval::from_bits(rng.random());
                ReadingHead { seat, time_ms, interval, boot: 1, report: 0 }
            };
            for head in (0..1000).map(|_| head(4)).filter(|it| it.window().0 / 50 % 8 != gap) {
                let mut claims = ledger.claims(&head, 121, true).unwrap();
                if claims.is_free(head.seat.index) {
                    claims.claim(head.seat.index);
                }
            }
            let heads = Vec::from_iter((0..2000).map(|_| head(5)));
            let frames =
                Vec::from_iter(heads.iter().map(|&head| Reading { head, values: Values::default() }.draft()));
            let empty = Entry::default();
            let recent = Recent::of(&ledger, now, &empty);
            for (head, frame) in heads.iter().zip(&frames) {
                assert_eq!(recent.holds(frame), ledger.holds(head), "seed {seed}: {head:?}");
            }
            let held = heads.iter().filter(|head| ledger.holds(head)).count();
            assert_eq!(start_without_replays(&frames, &mut Sieve::default(), (&ledger, now), None), held);
            assert!(held > 100, "seed {seed}");
        }
    }
}
