//! What an owner can tell each device about its saved readings, without their values.
//!
//! The ledger knows which slots are taken, but not whether by this device: another may have the same id. So for each
//! seat and stretch an owner keeps the sum of the saved readings' prints, which costs about as much as the ledger's bits.
//! The two make a [`Summary`], and the device does the comparing. Every live ack has the last two stretches, and a duplicate
//! is answered with its own and the next.
//!
//! The log is [read](crate::disk::recall) in two cases. A new owner lacks the sums. And a device that can't match a
//! summary sends the reading again, which then gets a verdict of its own.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::ops::RangeInclusive;

use itertools::Itertools;
use multiversion::multiversion;
use nordlicht_runtime::preload;
use nordlicht_store::{Block, Cell, Decoder, Row};
use nordlicht_wire::{SeatId, Stretch, Summary, Window};

use crate::disk::recall::{Dispute, Recall, Resum};
use crate::feeder::{Entry, Ledger};

/// Each time that a seat has sent so many more duplicates, it is told of two more stretches. So a small credit soon gets
/// past minutes of saved readings, to the lost ones behind them.
const DUPLICATES_FOR_AN_ACK: u8 = 4;
/// The tables of more seats would not stay in a core's cache.
const MOST_PRELOADED: usize = 8192;
/// Of one feeder. The devices of any beyond these send again.
const MOST_DISPUTES: usize = 1024;
/// One recall decodes about so many readings for disputes, in a few milliseconds. There is one recall in a tick at most.
pub const MOST_READINGS_COMPARED: u64 = 100_000;
/// A giant feeder commits two windows at a time, and a twin's refusals have to keep up with that.
const LEAST_WINDOWS_COMPARED: usize = 4;

#[inline]
pub fn print(row: &Row) -> u32 {
    row.values.print(row.window.0 * nordlicht_wire::WINDOW_MS + u64::from(row.offset_ms), row.interval)
}

/// The prints of some of one seat's readings, added up.
pub struct Sum {
    place: (Stretch, SeatId),
    prints: u32,
    readings: u32,
}

impl Sum {
    #[inline(always)]
    pub fn of(place: (Stretch, SeatId), prints: u32, readings: u32) -> Self {
        Self { place, prints, readings }
    }
}

/// Each seat's fingerprint in one stretch.
#[derive(Default)]
pub struct Sums {
    by_seat: Vec<u32>,
    readings: u64,
}

impl Sums {
    /// Takes readings of one plane, which are in the order of their seats.
    pub fn add(&mut self, cells: &[Cell]) {
        let Some(last) = cells.last() else { return };
        self.make_room(last.seat() as usize + 1);
        add_plane(cells, &mut self.by_seat);
        self.readings += cells.len() as u64;
    }

    /// Exact sizes, because these are kept for the whole horizon.
    fn make_room(&mut self, seats: usize) {
        self.by_seat.reserve_exact(seats.saturating_sub(self.by_seat.len()));
        self.by_seat.resize(seats.max(self.by_seat.len()), 0);
    }

    fn merge(&mut self, other: &Self) {
        self.make_room(other.by_seat.len());
        self.by_seat.iter_mut().zip(&other.by_seat).for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
        self.readings += other.readings;
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Resumming {
    Wanted,
    /// The sums have only what was committed since it began.
    Running,
    /// It has ended since the last commit. The sums are as good as they get, though the log has lost so many readings.
    Ended(u64),
}

/// One seat's duplicates in a stretch.
#[derive(Clone, Copy, Default)]
struct Asked {
    /// How many await an answer.
    count: u8,
    /// The last slot of those, and of the answered ones, counted from 1.
    waiting: u8,
    answered: u8,
}

#[derive(Default)]
struct Column {
    sums: Sums,
    /// By seat. Empty until a duplicate comes.
    asked: Vec<Asked>,
}

/// A device that is owed the summaries of this stretch and the next.
#[derive(Clone, Copy)]
pub struct Ask {
    pub stretch: Stretch,
    pub seat: SeatId,
    pub from: SocketAddr,
}

/// One feeder's. The sums have only readings that its ledger has counted, so a wrong one costs a retry and no reading.
#[derive(Default)]
pub struct Summaries {
    columns: BTreeMap<Stretch, Column>,
    resumming: BTreeMap<Stretch, Resumming>,
    /// The older of the two that live acks have.
    live: Stretch,
    asks: Vec<Ask>,
    disputes: Vec<Dispute>,
    /// How many of them are from before the last commit. The slots of later ones may not be in the log yet.
    ripe: usize,
    /// The seats that have had two readings for a slot. Their duplicates are compared at the first try.
    contested: BTreeSet<SeatId>,
}

impl Summaries {
    /// Its first acks will repeat what a former owner has saved.
    pub fn new(now: Window) -> Self {
        let live = [Stretch::of(now).previous(), Stretch::of(now)];
        let resumming = live.map(|stretch| (stretch, Resumming::Wanted)).into();
        Self { resumming, live: live[0], ..Self::default() }
    }

    /// The duplicates that await an answer.
    #[cfg(test)]
    pub fn waiting(&self) -> usize {
        self.asks.len() + self.disputes.len()
    }

    /// Takes a commit's new readings, and also adds their prints to `by_seat`, which has every seat.
    pub fn add(&mut self, mut cells: &[Cell], by_seat: &mut [u32], floor: Window) {
        while let Some(oldest) = self.columns.first_entry().filter(|it| *it.key() < Stretch::of(floor)) {
            oldest.remove();
        }
        while let Some(stretch) = cells.first().map(|cell| Stretch::of(cell.window())) {
            let sums = &mut self.columns.entry(stretch).or_default().sums;
            sums.make_room(by_seat.len());
            let count = add_prints(cells, stretch, [&mut sums.by_seat, by_seat]);
            (sums.readings, cells) = (sums.readings + count as u64, &cells[count..]);
        }
    }

    /// Takes a commit's old readings.
    pub fn add_sums(&mut self, all: &[Sum], seats: usize) {
        for &Sum { place: (stretch, seat), prints, readings } in all {
            let sums = &mut self.columns.entry(stretch).or_default().sums;
            sums.make_room(seats);
            sums.by_seat[seat as usize] = sums.by_seat[seat as usize].wrapping_add(prints);
            sums.readings += u64::from(readings);
        }
    }

    /// Takes a block from another gateway, which `ledger` has just counted. Sums that were whole stay so, or each commit of
    /// a handover would have the log read again. Returns how many readings it has decoded.
    pub fn add_block(&mut self, block: &Block, ledger: &Ledger) -> u64 {
        let mut wanted = Vec::new();
        for (stretch, planes) in &block.planes().chunk_by(|it| Stretch::of(it.window)) {
            let new: u64 = planes.map(|it| u64::from(it.totals.readings)).sum();
            let summed = self.columns.get(&stretch).map_or(0, |it| it.sums.readings);
            let is_running = self.resumming.get(&stretch) == Some(&Resumming::Running);
            let is_of_use = summed > 0 || stretch >= self.live;
            let is_wanted = is_running || is_of_use && summed + new == total(ledger.counts(stretch));
            wanted.extend(is_wanted.then_some(stretch));
        }
        let add = |window, cells: &[Cell]| {
            if wanted.contains(&Stretch::of(window)) {
                self.columns.entry(Stretch::of(window)).or_default().sums.add(cells);
            }
        };
        let is_decoded = !wanted.is_empty() && Decoder::default().each_plane(block, add).is_ok();
        if is_decoded { block.readings().into() } else { 0 }
    }

    /// Takes an authentic reading whose slot is taken.
    pub fn on_duplicate(&mut self, row: Row, from: SocketAddr, seats: usize) {
        let (stretch, seat) = (Stretch::of(row.window), row.seat);
        let slot = (row.window.0 % Stretch::WINDOWS) as u8 * 8 + row.slot() + 1;
        let before = self.ask(Ask { stretch, seat, from }, slot, seats);
        if slot <= before.answered || self.contested.contains(&seat) {
            self.dispute(row, from);
        } else if before.count > 0 && before.count.is_multiple_of(DUPLICATES_FOR_AN_ACK) {
            let stretch = Stretch(stretch.0 + 2 * u64::from(before.count / DUPLICATES_FOR_AN_ACK));
            if stretch < self.live {
                self.ask(Ask { stretch, seat, from }, 0, seats);
            }
        }
    }

    /// Returns how it was before.
    fn ask(&mut self, ask: Ask, slot: u8, seats: usize) -> Asked {
        let all = &mut self.columns.entry(ask.stretch).or_default().asked;
        all.resize(seats, Asked::default());
        let asked = &mut all[ask.seat as usize];
        self.asks.extend((asked.count == 0).then_some(ask));
        let (count, waiting) = (asked.count.saturating_add(1), asked.waiting.max(slot));
        std::mem::replace(asked, Asked { count, waiting, ..*asked })
    }

    /// These seats' summaries were emptied before they left, or those of all seats. A device that sends such a reading
    /// again has had nothing to match, so it gets another summary, and the log is not read.
    pub fn on_withheld(&mut self, stretches: RangeInclusive<Stretch>, seats: Option<&[SeatId]>) {
        for (_, Column { asked, .. }) in self.columns.range_mut(stretches) {
            match seats {
                None => asked.iter_mut().for_each(|it| it.answered = 0),
                Some(seats) => {
                    seats.iter().for_each(|it| _ = asked.get_mut(*it as usize).map(|it| it.answered = 0))
                }
            }
        }
    }

    /// Has a duplicate compared with the log.
    pub fn dispute(&mut self, row: Row, from: SocketAddr) {
        let dispute = Dispute { row, from, is_saved: None };
        if self.disputes.len() < MOST_DISPUTES && self.disputes.last() != Some(&dispute) {
            self.disputes.push(dispute);
        }
    }

    /// Takes out the asks whose sums are ready, sorted. The others wait for a recall, which the `live` stretches get too.
    pub fn take_asks(&mut self, live: [Stretch; 2], ledger: &Ledger) -> Vec<Ask> {
        let (mut all, mut ready) = (std::mem::take(&mut self.asks), Vec::new());
        all.sort_unstable_by_key(|it| (it.stretch, it.seat));
        for asks in all.chunk_by(|a, b| a.stretch == b.stretch) {
            let stretch = asks[0].stretch;
            if !self.want([stretch, stretch.next()], ledger) {
                self.asks.extend(asks);
            } else if let Some(column) = self.columns.get_mut(&stretch) {
                for ask in asks {
                    let Some(asked) = column.asked.get_mut(ask.seat as usize) else { continue };
                    *asked = Asked { count: 0, waiting: 0, answered: asked.answered.max(asked.waiting) };
                }
                ready.extend(asks);
            }
        }
        self.want(live, ledger);
        self.live = live[0];
        ready
    }

    /// Returns whether both are ready.
    fn want(&mut self, stretches: [Stretch; 2], ledger: &Ledger) -> bool {
        let lacking = stretches.map(|it| (!self.is_ready(it, ledger)).then_some(it));
        for stretch in lacking.into_iter().flatten() {
            self.resumming.entry(stretch).or_insert(Resumming::Wanted);
        }
        lacking == [None; 2]
    }

    fn is_ready(&self, stretch: Stretch, ledger: &Ledger) -> bool {
        matches!(self.resumming.get(&stretch), Some(Resumming::Ended(_))) || self.is_whole(stretch, ledger)
    }

    /// Whether the sums have all of the ledger, but for what the log has just failed to show.
    fn is_whole(&self, stretch: Stretch, ledger: &Ledger) -> bool {
        let lost = if let Some(Resumming::Ended(lost)) = self.resumming.get(&stretch) { *lost } else { 0 };
        self.columns.get(&stretch).map_or(0, |it| it.sums.readings) + lost == total(ledger.counts(stretch))
    }

    /// `ledger` must have counted every bit that is claimed. A stretch whose sums are not whole has empty summaries.
    pub fn of<'a>(&'a self, stretch: Stretch, ledger: &'a Ledger) -> Table<'a> {
        let column = self.columns.get(&stretch).filter(|_| self.is_whole(stretch, ledger));
        let entries = if column.is_some() { ledger.of(stretch) } else { &[] };
        entries.iter().for_each(Entry::preload_bits);
        Table {
            stretch,
            sums: column.map_or(&[], |it| &it.sums.by_seat),
            entries,
            group: usize::MAX,
            bits: [[0; _]; _],
        }
    }

    /// A commit has taken its summaries.
    pub fn on_committed(&mut self) {
        self.resumming.retain(|_, it| !matches!(it, Resumming::Ended(_)));
        self.ripe = self.disputes.len();
    }

    /// What it wants of the log, which has to have all of `ledger` first. The result, which always comes, goes to
    /// [`Self::on_recalled`]. `compared` counts the readings that this recall decodes for any feeder's disputes.
    pub fn start_recall(&mut self, ledger: &Ledger, compared: &mut u64) -> Option<Recall> {
        let mut recall = Recall::default();
        let wanted = Vec::from_iter(self.resumming.extract_if(.., |_, it| *it == Resumming::Wanted));
        for (stretch, _) in wanted {
            if !self.is_whole(stretch, ledger) {
                let left = ledger.counts(stretch);
                self.columns.entry(stretch).or_default().sums = Sums::default();
                self.resumming.insert(stretch, Resumming::Running);
                recall.resums.push(Resum { stretch, left, sums: Sums::default() });
                recall.readings += total(left);
            }
        }
        if *compared < MOST_READINGS_COMPARED {
            let mut all = Vec::from_iter(self.disputes.drain(..std::mem::take(&mut self.ripe)));
            all.sort_unstable_by_key(|it| (it.row, it.from));
            all.dedup();
            for (count, disputes) in all.chunk_by(|a, b| a.row.window == b.row.window).enumerate() {
                if count < LEAST_WINDOWS_COMPARED || *compared < MOST_READINGS_COMPARED {
                    let readings = u64::from(ledger.mark(disputes[0].row.window).readings);
                    (*compared, recall.readings) = (*compared + readings, recall.readings + readings);
                    recall.disputes.extend(disputes);
                }
            }
        }
        (!recall.resums.is_empty() || !recall.disputes.is_empty()).then_some(recall)
    }

    pub fn wants_recall(&self) -> bool {
        self.ripe > 0 || self.resumming.values().any(|it| *it == Resumming::Wanted)
    }

    pub fn on_recalled(&mut self, resums: &[Resum], disputes: &[Dispute]) {
        self.contested.extend(disputes.iter().filter(|it| it.is_saved == Some(false)).map(|it| it.row.seat));
        for Resum { stretch, sums, left } in resums {
            // An intake that was opened since has not asked for it.
            if let Some(state @ Resumming::Running) = self.resumming.get_mut(stretch) {
                self.columns.entry(*stretch).or_default().sums.merge(sums);
                *state = Resumming::Ended(total(*left));
            }
        }
    }
}

/// Adds the prints of the first cells to their seats' sums, while they are in the stretch. Returns how many those are.
#[multiversion(targets = "simd")]
fn add_prints(cells: &[Cell], stretch: Stretch, sums: [&mut [u32]; 2]) -> usize {
    let ([kept, added], windows, mut prints, mut done) = (sums, stretch.windows(), [0; 64], 0);
    for some in cells.chunks(prints.len()) {
        let is_in = |cell: &&Cell| cell.window().0.wrapping_sub(windows.start.0) < Stretch::WINDOWS;
        let are_all_in = some.iter().filter(is_in).count() == some.len();
        let count = if are_all_in { some.len() } else { some.iter().take_while(is_in).count() };
        // Cells come in no order of seats, so each would wait for its own cache line.
        if done == 0 && count == prints.len() && kept.len() <= cells.len().min(MOST_PRELOADED) {
            preload(kept);
            preload(added);
        }
        print_all(&some[..count], &mut prints);
        for (print, cell) in prints.iter().zip(&some[..count]) {
            let seat = cell.seat() as usize;
            (kept[seat], added[seat]) = (kept[seat].wrapping_add(*print), added[seat].wrapping_add(*print));
        }
        done += count;
        if count < some.len() {
            break;
        }
    }
    done
}

#[multiversion(targets = "simd")]
fn add_plane(cells: &[Cell], by_seat: &mut [u32]) {
    let mut prints = [0; 64];
    for some in cells.chunks(prints.len()) {
        print_all(some, &mut prints);
        for (print, cell) in prints.iter().zip(some) {
            by_seat[cell.seat() as usize] = by_seat[cell.seat() as usize].wrapping_add(*print);
        }
    }
}

/// In a loop of its own, which the compiler vectorises.
#[inline(always)]
fn print_all(cells: &[Cell], prints: &mut [u32]) {
    for (sum, cell) in prints.iter_mut().zip(cells) {
        *sum = print(&cell.row());
    }
}

fn total(counts: [u32; Stretch::WINDOWS as usize]) -> u64 {
    counts.into_iter().map(u64::from).sum()
}

/// The words of the ledger that are transposed together: a cache line.
const LANES: usize = 8;
type Squares = [[u64; LANES]; 32];

/// Each seat's summary of one stretch. It is quickest for seats in order.
pub struct Table<'a> {
    pub stretch: Stretch,
    sums: &'a [u32],
    entries: &'a [Entry],
    /// The [`Summary::bits`] of this group of seats. Each word of the ledger makes one lane, with its first 32 seats in the
    /// low halves.
    group: usize,
    bits: Squares,
}

impl Table<'_> {
    /// It has yet to be placed.
    #[inline(always)]
    pub fn summary(&mut self, seat: SeatId) -> Option<Summary> {
        let fingerprint = *self.sums.get(seat as usize)?;
        let (group, lane) = (seat as usize / 64 / LANES, seat as usize / 64 % LANES);
        if std::mem::replace(&mut self.group, group) != group {
            load(self.entries, group * LANES, &mut self.bits);
        }
        let bits = self.bits[seat as usize % 32][lane] >> (seat & 32);
        Some(Summary::from_bits(bits as u32, fingerprint))
    }
}

/// Turns the ledger's bits by window, from word `first` on, into bits by seat. So it transposes squares of 32 by 32
/// bits, by swapping ever smaller corners.
#[multiversion(targets = "simd")]
fn load(entries: &[Entry], first: usize, rows: &mut Squares) {
    *rows = [[0; _]; _];
    for (step, entry) in entries.iter().enumerate() {
        for (slot, bits) in entry.slot_bits().enumerate() {
            let bits = bits.get(first..).unwrap_or_default();
            let seats = bits.first_chunk::<LANES>().copied().unwrap_or_else(|| padded(bits));
            rows[step] = std::array::from_fn(|lane| rows[step][lane] | seats[lane]);
            for (digit, row) in rows[Summary::SLOT_SHIFT..][..3].iter_mut().enumerate() {
                let digit = (slot as u64 >> digit & 1).wrapping_neg();
                *row = std::array::from_fn(|lane| row[lane] & !seats[lane] | seats[lane] & digit);
            }
        }
    }
    swap_corners::<16>(rows);
    swap_corners::<8>(rows);
    swap_corners::<4>(rows);
    swap_corners::<2>(rows);
    swap_corners::<1>(rows);
}

#[inline(always)]
fn padded(bits: &[u64]) -> [u64; LANES] {
    let mut all = [0; LANES];
    all.iter_mut().enumerate().for_each(|(lane, word)| *word = bits.get(lane).copied().unwrap_or(0));
    all
}

#[inline(always)]
fn swap_corners<const SIDE: usize>(rows: &mut Squares) {
    let low_bits = u64::MAX / ((1 << SIDE) + 1);
    for square in rows.chunks_exact_mut(2 * SIDE) {
        let (upper, lower) = square.split_at_mut(SIDE);
        for (upper, lower) in upper.as_flattened_mut().iter_mut().zip(lower.as_flattened_mut()) {
            let differing = (*upper >> SIDE ^ *lower) & low_bits;
            (*upper, *lower) = (*upper ^ differing << SIDE, *lower ^ differing);
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_store::Encoder;
    use nordlicht_wire::{Interval, Values};
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const STRETCH: Stretch = Stretch(7);

    /// 200 seats at all intervals, with this share of their readings.
    fn saved(share: f64) -> (Vec<Row>, Ledger, Summaries) {
        let (rng, mut rows) = (&mut SmallRng::seed_from_u64(1), Vec::new());
        for (window, seat) in itertools::iproduct!(STRETCH.each_window(), 0..200) {
            let interval = Interval::from_bits(rng.random());
            for offset_ms in (0..200).step_by(interval.ms().into()) {
                let values = Values { power_w: rng.random_range(0..9), ..Values::default() };
                rows.extend(rng.random_bool(share).then_some(Row {
                    window,
                    seat,
                    offset_ms,
                    interval,
                    values,
                }));
            }
        }
        let (mut ledger, mut summaries) = (Ledger::default(), Summaries::default());
        ledger.merge(&Encoder::default().encode(0, &rows));
        summaries.add(&Vec::from_iter(rows.iter().copied().map(Cell::from)), &mut [0; 200], Window(0));
        (rows, ledger, summaries)
    }

    #[test]
    fn each_seats_summary_is_that_of_its_own_readings() {
        for share in [0.01, 0.5, 1.0] {
            let (rows, ledger, summaries) = saved(share);
            let mut table = summaries.of(STRETCH, &ledger);
            for seat in (0..200).map(|it| it * 77 % 200) {
                let mut expected = Summary { place: 1, ..Summary::default() };
                for row in rows.iter().filter(|row| row.seat == seat) {
                    expected.windows |= 1 << (row.window.0 % 25);
                    expected.last_slot = row.slot();
                    expected.fingerprint = expected.fingerprint.wrapping_add(print(row));
                }
                assert_eq!(table.summary(seat).unwrap().placed(STRETCH, STRETCH.windows().start), expected);
            }
        }
    }

    #[test]
    fn another_gateways_block_leaves_the_sums_whole_without_a_recall() {
        let (_, mut ledger, mut summaries) = saved(0.5);
        let rows = [STRETCH.previous(), STRETCH].map(|stretch| Row {
            window: stretch.windows().start,
            seat: 200,
            ..Row::default()
        });
        let block = Encoder::default().encode(0, &rows);
        ledger.merge(&block);
        summaries.add_block(&block, &ledger);
        summaries.take_asks([STRETCH.previous(), STRETCH], &ledger);
        assert!(!summaries.wants_recall());
        assert_eq!(summaries.of(STRETCH, &ledger).summary(200).unwrap().fingerprint, print(&rows[1]));
    }

    #[test]
    fn a_duplicate_is_compared_with_the_log_only_once_its_summary_has_left() {
        for (withheld, disputed) in [(None, &[][..]), (Some(&[0][..]), &[1]), (Some(&[][..]), &[0, 1])] {
            let (rows, ledger, mut summaries) = saved(1.0);
            let repeat = |summaries: &mut Summaries| {
                let firsts = [0, 1].map(|seat| *rows.iter().find(|row| row.seat == seat).unwrap());
                firsts
                    .into_iter()
                    .for_each(|row| summaries.on_duplicate(row, ([127, 0, 0, 1], 1).into(), 200));
                assert_eq!(summaries.take_asks([STRETCH; 2], &ledger).len(), 2);
            };
            repeat(&mut summaries);
            summaries.on_withheld(STRETCH..=STRETCH, withheld);
            summaries.on_withheld(STRETCH.next()..=STRETCH.next(), None);
            repeat(&mut summaries);
            assert_eq!(Vec::from_iter(summaries.disputes.iter().map(|it| it.row.seat)), disputed);
        }
    }

    #[test]
    fn a_flood_of_replays_waits_in_bounded_room_and_the_horizon_takes_it_all() {
        let (rows, ledger, mut summaries) = saved(1.0);
        for expected in [200, 200 + MOST_DISPUTES, 200 + MOST_DISPUTES] {
            let flood = rows.iter().cycle().take(10 * rows.len());
            flood.for_each(|row| summaries.on_duplicate(*row, ([127, 0, 0, 1], 1).into(), 200));
            assert_eq!(summaries.waiting(), expected);
            assert_eq!(summaries.take_asks([STRETCH; 2], &ledger).len(), 200);
            summaries.on_committed();
        }
        assert!(
            summaries.start_recall(&ledger, &mut { MOST_READINGS_COMPARED }).is_none(),
            "it is not its turn"
        );
        assert!(summaries.start_recall(&ledger, &mut 0).is_some() && !summaries.wants_recall());
        summaries.add(&[], &mut [0; 200], STRETCH.windows().end);
        assert!(summaries.columns.is_empty());
    }
}
