//! What an intake does with each kind of frame.

mod batches;
mod old;
mod pace;
mod trains;

use std::collections::BTreeMap;
use std::sync::Arc;

use itertools::Itertools;
use nordlicht_core::ClusterTime;
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::roster::{Run, SeatSet, SeatTable};
use nordlicht_store::{Encoder, Row, Store};
use nordlicht_wire::*;

use crate::disk::recall::recall;
use crate::feeder::Ledger;
use crate::intake::pool::Worker;
use crate::intake::seats::vouching::Vouched;
use crate::intake::{self, Closing, Context, Intake};
use crate::replication::receipts::Receipts;

const MASTER: MasterKey = MasterKey([7; 32]);
const NOW_MS: u64 = 1_800_000_000_100;
const NOW: Window = Window::of_ms(NOW_MS);
const CREDIT: u8 = 2;

struct Bench {
    intake: Intake,
    table: SeatTable,
    ledger: Ledger,
    worker: Worker,
    /// The lane then takes old readings as soon as they have come.
    has_rested: bool,
    lane_is_full: bool,
    is_late: bool,
    now_ms: u64,
    commits: u64,
    /// The port that frames come from.
    port: u16,
    store: Store,
    vouched: Vouched,
    takes_no_frequency: bool,
}

/// Seat `n` is device `n`. Seats 0 to 9 are enrolled, 10 was revoked and 11 moved, both ten windows ago.
fn bench() -> Bench {
    let run = |first, count, until, moved| Run {
        first_seat: first,
        first_device: first,
        count,
        from: Window(0),
        until,
        moved,
    };
    let runs = vec![
        run(0, 10, Window::NEVER, false),
        run(10, 1, NOW.minus(10), false),
        run(11, 1, NOW.minus(10), true),
    ];
    let (mut intake, table) = (Intake::new(0, NOW), runs.into_iter().collect::<SeatTable>());
    intake.enrol(&table, &MASTER.into());
    let (ledger, worker) = Default::default();
    let store = Store::open(Arc::new(MemoryDisk::default())).unwrap();
    let mut vouched = Vouched::default();
    vouched.extend(Window::NEVER, SeatSet::default());
    Bench {
        vouched,
        intake,
        table,
        ledger,
        worker,
        has_rested: true,
        lane_is_full: false,
        is_late: false,
        now_ms: NOW_MS,
        commits: 0,
        port: 1,
        store,
        takes_no_frequency: true,
    }
}

fn reading(index: u32, age_ms: i64) -> Reading {
    let (seat, time_ms) = (Seat { feeder: 0, index }, NOW_MS.strict_sub_signed(age_ms));
    let head = ReadingHead { seat, time_ms, interval: Interval::Ms200, boot: 1, report: 1 };
    Reading { head, values: Values::new(100, 50_000, State(0)) }
}

fn sealed(reading: Reading) -> [u8; Reading::LEN] {
    reading.seal(&MASTER.device_key(reading.head.seat.index))
}

fn opened(frame: &[u8]) -> Ack {
    Ack::open(frame, &MASTER.device_key(Kind::Ack.seat(frame).unwrap().index)).unwrap()
}

impl Bench {
    fn take(&mut self, frames: &[[u8; Reading::LEN]]) {
        self.take_any(intake::Frames::Single(frames));
    }

    fn take_any(&mut self, frames: intake::Frames<'_>) {
        let from = ([127, 0, 0, 1], self.port).into();
        self.with_context(|intake, context| intake.take(&intake::Run { feeder: 0, from, frames }, context));
        if self.has_rested {
            self.take_old();
        }
    }

    fn take_old(&mut self) {
        while self.with_context(Intake::take_old) > 0 {}
    }

    fn with_context<T>(&mut self, work: impl FnOnce(&mut Intake, &mut Context<'_>) -> T) -> T {
        let context = &mut Context {
            time: ClusterTime(self.now_ms * 1000),
            time_is_sure: true,
            takes_no_frequency: self.takes_no_frequency,
            vouched: &self.vouched,
            has_rested: self.has_rested,
            lane: intake::Limits {
                is_full: self.lane_is_full,
                is_late: self.is_late,
                resent_before_ms: self.now_ms - 10_000,
                step: 100,
            },
            table: &self.table,
            ledger: &mut self.ledger,
            worker: &mut self.worker,
            coming: Default::default(),
        };
        work(&mut self.intake, context)
    }

    /// The new readings since the last commit.
    fn rows(&self) -> Vec<Row> {
        let mut rows = Vec::from_iter(self.intake.cells.iter().map(|cell| cell.row()));
        self.intake.old.taken.blocks.iter().for_each(|block| block.rows(&mut rows).unwrap());
        rows.into_iter().sorted().collect()
    }

    fn taken(&self) -> u64 {
        self.rows().len() as u64
    }

    /// Reads from the log what the summaries want, and saves the new readings.
    fn commit(&mut self) -> Receipts {
        let wanted = self.intake.summaries.start_recall(&self.ledger, &mut 0);
        let live = self.intake.cells.iter().map(|row| Encoder::default().encode(0, &[row.row()]));
        for block in live.chain(self.intake.old.taken.blocks.drain(..)) {
            self.ledger.add_own(&block);
            self.store.append(block);
        }
        self.store.commit().unwrap();
        let mut all = BTreeMap::from_iter(wanted.map(|it| (0, it)));
        recall(&self.store.reader(), &mut all);
        for recall in all.into_values() {
            self.worker.counters.readings_recalled += recall.readings;
            self.intake.on_recalled(recall, &mut self.worker.counters);
        }
        self.commits += 1;
        let (time, credit) = (ClusterTime(self.now_ms * 1000), Credit::whole(CREDIT));
        let closing = Closing { number: self.commits, time, floor: Window(0), credit, has_next: true };
        self.intake.close(closing, &self.ledger, &mut 0, Default::default())
    }

    /// The acks of a commit that both gateways agree on, each with the port that it goes to.
    fn acks(&mut self) -> Vec<(u16, Ack)> {
        self.acks_if(|_| false)
    }

    fn acks_if(&mut self, differs: impl Fn(Window) -> bool) -> Vec<(u16, Ack)> {
        let mut receipts = self.commit();
        receipts.confirm(differs);
        receipts.sent().iter().map(|(to, frame)| (to.port(), opened(frame))).collect()
    }

    /// Sends these again, and returns the acks.
    fn retry(&mut self, readings: &[Reading]) -> Vec<(u16, Ack)> {
        self.take(&Vec::from_iter(readings.iter().copied().map(sealed)));
        self.acks()
    }

    /// The gateway has been the copy, and becomes the owner.
    fn take_over(&mut self) {
        self.intake = Intake::new(0, Window::of_ms(self.now_ms));
        self.intake.enrol(&self.table, &MASTER.into());
    }

    fn refusals(&self) -> Vec<Verdict> {
        self.worker.refusals.iter().map(|(_, frame)| opened(frame).verdict).collect()
    }
}

#[test]
fn a_reading_that_cannot_count_is_refused_with_its_reason() {
    let mut bench = bench();
    let absurd = Reading { values: Values { power_w: i32::MIN, ..reading(2, 0).values }, ..reading(2, 0) };
    bench.take(&[reading(0, 601_000), reading(1, -6000), absurd, reading(10, 0), reading(11, 0)].map(sealed));
    assert_eq!(
        bench.refusals(),
        [Refusal::TooOld, Refusal::FutureDated, Refusal::Invalid].map(Verdict::Refused)
    );
    assert_eq!(Vec::from_iter(bench.worker.misseated.iter().map(|it| it.device)), [10, 11]);
    assert!(bench.acks().is_empty());

    bench.take(&[reading(2, 0), reading(10, 3000), reading(0, 599_000)].map(sealed));
    assert_eq!(bench.taken(), 3, "a refusal doesn't take the slot, and older windows were enrolled");
}

#[test]
fn a_reading_without_a_frequency_counts_once_all_are_upgraded() {
    let (mut bench, measured) = (Bench { takes_no_frequency: false, ..bench() }, reading(0, 0));
    let lacking =
        Reading { values: Values { frequency_mhz: Values::NO_FREQUENCY, ..measured.values }, ..measured };
    bench.retry(&[lacking]);
    assert_eq!(bench.refusals(), [Verdict::Refused(Refusal::Invalid)]);
    let backlog = [5200, 5000].map(|age_ms| Reading { values: lacking.values, ..reading(1, age_ms) });
    bench.take_any(intake::Frames::Batch(&batch(&backlog)));
    assert_eq!(bench.refusals(), [Verdict::Refused(Refusal::Invalid); 3]);

    bench.takes_no_frequency = true;
    let [(_, ack)] = bench.retry(&[lacking])[..] else { panic!("not one ack") };
    assert_eq!((ack.verdict, ack.fingerprint), (Verdict::Saved, lacking.print()));
    let totals = bench.ledger.get(lacking.head.window()).unwrap().totals();
    assert_eq!((totals.readings, totals.without_frequency, totals.frequency_sum_mhz), (1, 1, 0));
}

#[test]
fn a_carried_reading_counts_in_its_window_and_never_in_a_load() {
    let (mut bench, measured) = (bench(), reading(0, 600));
    let carried = Reading { values: measured.values.carried(), ..reading(0, 0) };
    bench.retry(&[measured]);
    let [(_, ack)] = bench.retry(&[carried, carried])[..] else { panic!("not one ack") };
    assert_eq!((ack.verdict, ack.fingerprint), (Verdict::Saved, carried.print()));
    let totals = bench.ledger.get(carried.head.window()).unwrap().totals();
    assert_eq!((totals.readings, totals.watt_eighths), (1, 800));
    let load = bench.intake.headrooms.load(0, ClusterTime(NOW_MS * 1000), &bench.table, u32::MAX).unwrap();
    assert_eq!((load.devices, load.age_ms), (1, 600));
}

#[test]
fn a_saved_reading_whose_retry_crosses_the_horizon_is_acked_and_not_refused() {
    let (mut bench, [saved, unsaved]) = (bench(), [0, 1].map(|seat| reading(seat, 599_000)));
    bench.take(&[sealed(saved)]);
    bench.commit();
    bench.now_ms += 2000;
    bench.take(&[saved, unsaved].map(sealed));
    assert_eq!(summarised(&bench.acks(), &[saved]), [saved]);
    assert_eq!(bench.refusals(), [Verdict::Refused(Refusal::TooOld)]);
}

#[test]
fn a_reading_is_not_acked_as_the_duplicate_of_an_invalid_one() {
    let mut bench = bench();
    let valid = reading(0, 2000);
    bench
        .take(&[Reading { values: Values { frequency_mhz: 0, ..valid.values }, ..valid }, valid].map(sealed));
    assert_eq!(bench.refusals(), [Verdict::Refused(Refusal::Invalid)]);
    assert_eq!(bench.intake.summaries.waiting(), 0);
    assert_eq!(bench.rows(), [intake::row(&valid.head, valid.values)], "it is saved in its own right");
}

#[test]
fn forged_unknown_and_early_frames_change_nothing() {
    let mut bench = bench();
    let forged = (0..20).map(|step| reading(0, 200 * step).seal(&MASTER.device_key(1)));
    bench.take(&forged.chain([reading(12, 0), reading(0, -1000)].map(sealed)).collect::<Vec<_>>());
    let counters = &bench.worker.counters;
    assert_eq!((counters.rejected_forged, counters.rejected_unknown_seat, counters.shed_early), (20, 1, 1));
    assert!(bench.intake.cells.is_empty() && bench.refusals().is_empty());

    bench.take(&[reading(0, 0), reading(0, 1000)].map(sealed));
    assert_eq!(bench.intake.cells.len(), 2, "neither the slots nor the quota were spent");
}

/// Those of one device's `own` readings that a summary covers with the right fingerprint.
fn summarised(acks: &[(u16, Ack)], own: &[Reading]) -> Vec<Reading> {
    let mut settled = Vec::new();
    for (_, ack) in acks.iter().filter(|(_, ack)| ack.seat == own[0].head.seat) {
        for summary in ack.summaries {
            let covered = own.iter().filter(|Reading { head, .. }| {
                Stretch::of(head.window()) == summary.stretch(ack.first)
                    && summary.covers(head.window(), head.slot())
            });
            if covered.clone().fold(0u32, |sum, it| sum.wrapping_add(it.print())) == summary.fingerprint {
                settled.extend(covered);
            }
        }
    }
    own.iter().filter(|it| settled.contains(it)).copied().collect()
}

/// Seat 3 reports for so many commits of 400 ms. Returns its readings, and the last commit's acks.
fn report(bench: &mut Bench, interval: Interval, commits: usize) -> (Vec<Reading>, Vec<(u16, Ack)>) {
    let (mut own, mut acks) = (Vec::new(), Vec::new());
    for _ in 0..commits {
        for _ in 0..2 << interval as u8 {
            bench.now_ms += u64::from(interval.ms());
            let head = ReadingHead { time_ms: bench.now_ms, interval, ..reading(3, 0).head };
            own.push(Reading { head, ..reading(3, 0) });
            bench.take(&[sealed(own[own.len() - 1])]);
        }
        acks = bench.acks();
    }
    (own, acks)
}

#[test]
fn every_ack_repeats_the_last_five_seconds_at_any_interval() {
    for interval in (0..4).map(Interval::from_bits) {
        let (mut bench, mut own) = (bench(), Vec::new());
        for _ in 0..40 {
            let (new, acks) = report(&mut bench, interval, 1);
            own.extend(new);
            let recent = own.partition_point(|it| it.head.time_ms + 5000 < bench.now_ms);
            assert!(acks.len() == 1 && summarised(&acks, &own).ends_with(&own[recent..]), "{interval:?}");
        }
    }
}

#[test]
fn one_duplicate_settles_ten_seconds_of_a_backlog_of_minutes_without_the_log() {
    let mut bench = bench();
    let (own, _) = report(&mut bench, Interval::Ms200, 500);
    let (mut left, mut retries) = (&own[..950], 0);
    while let Some(oldest) = left.first().filter(|_| retries < 100) {
        let settled = summarised(&bench.retry(&[*oldest]), &own).len();
        (left, retries) = (&left[settled.min(left.len())..], retries + 1);
    }
    assert_eq!((retries, bench.worker.counters.readings_recalled), (20, 0));
}

#[test]
fn a_batch_of_sixteen_duplicates_settles_forty_seconds_with_four_acks() {
    let mut bench = bench();
    let (own, _) = report(&mut bench, Interval::Ms200, 200);
    bench.take_any(intake::Frames::Batch(&batch(&own[24..40])));
    let acks = bench.acks();
    assert_eq!((acks.len(), &summarised(&acks, &own)[..]), (4, &own[24..224]));
}

#[test]
fn a_new_owners_first_ack_repeats_its_ledger_and_older_stretches_are_read_once() {
    let mut bench = bench();
    let (mut own, _) = report(&mut bench, Interval::Ms200, 70);
    bench.take_over();
    let (new, acks) = report(&mut bench, Interval::Ms200, 1);
    own.extend(new);
    assert_eq!(summarised(&acks, &own), own[99..]);

    assert_eq!(bench.retry(&own[..1]), []);
    assert_eq!(summarised(&bench.acks(), &own), own[..49], "the question waits for the log");
    assert_eq!(summarised(&bench.retry(&own[1..2]), &own), own[..49]);
    assert_eq!(bench.worker.counters.readings_recalled, 41 + 49);
}

#[test]
fn a_duplicate_counts_once_and_is_acked_only_where_the_copies_agree() {
    let mut bench = bench();
    let [agreed, differing, live] = [reading(0, 12_000), reading(1, 3000), reading(1, 0)];
    let frames = [agreed, agreed, differing].map(sealed);
    bench.take(&frames[1..]);
    assert_eq!(bench.commit().readings, 2);

    bench.take(&[sealed(live)]);
    for named in [&[][..], &[], &[Verdict::Saved]] {
        bench.take(&frames);
        assert!(bench.intake.cells.iter().all(|row| row.window() == NOW));
        let acks = bench.acks_if(|window| window == differing.head.window());
        assert_eq!((summarised(&acks, &[agreed]), &verdicts(&acks, 1, agreed)[..]), (vec![agreed], named));
        assert_eq!((summarised(&acks, &[differing]), verdicts(&acks, 1, differing)), (vec![], vec![]));
    }
}

#[test]
fn a_slot_is_acked_only_to_the_reading_that_the_log_has() {
    let mut bench = bench();
    let saved = [0, 1, 2, 3].map(|seat| reading(seat, 2000));
    bench.retry(&saved[..3]);
    bench.ledger.merge(&Encoder::default().encode(0, &[intake::row(&saved[3].head, saved[3].values)]));
    bench.take_over();

    let other_power = Reading { values: Values { power_w: 101, ..saved[1].values }, ..saved[1] };
    let sent = [saved[0], other_power, reading(2, 1999), saved[3]];
    let acks = [bench.retry(&sent), bench.retry(&sent), bench.acks()].concat();
    assert_eq!(sent.map(|it| summarised(&acks, &[it]).len()), [1, 0, 0, 0]);
    let refused = Verdict::Refused(Refusal::Invalid);
    assert_eq!(
        sent.map(|it| verdicts(&acks, 1, it)),
        [&[Verdict::Saved][..], &[refused], &[refused], &[]],
        "and none for what is not in the log"
    );
}

fn verdicts(acks: &[(u16, Ack)], port: u16, reading: Reading) -> Vec<Verdict> {
    let is_for =
        |ack: &Ack| ack.seat == reading.head.seat && ack.covers(reading.head.window(), reading.head.slot());
    acks.iter().filter(|(to, ack)| *to == port && is_for(ack)).map(|(_, ack)| ack.verdict).dedup().collect()
}

#[test]
fn a_second_device_with_the_same_id_that_sends_only_a_backlog_is_refused() {
    let mut bench = bench();
    let first = [0, 200, 400].map(|age_ms| reading(0, age_ms));
    let second = first.map(|it| Reading { values: Values { power_w: 2000, ..it.values }, ..it });
    bench.take(&first.map(sealed));
    bench.commit();

    bench.now_ms += 2000;
    for _ in 0..2 {
        bench.port = 1;
        bench.take(&[sealed(first[1])]);
        bench.port = 2;
        bench.retry(&second);
    }
    let acks = bench.acks();
    assert_eq!(verdicts(&acks, 1, first[1]), [Verdict::Saved]);
    assert_eq!(second.map(|it| verdicts(&acks, 2, it)), [[Verdict::Refused(Refusal::Invalid)]; 3]);
}

#[test]
fn a_twin_that_loses_a_live_slot_is_refused_without_a_retry_and_a_doubled_frame_costs_no_recall() {
    let (mut bench, own) = (bench(), reading(0, 0));
    let twins = Reading { values: Values { power_w: 2000, ..own.values }, ..own };
    bench.take(&[own, own].map(sealed));
    assert_eq!(bench.intake.summaries.waiting(), 0);
    bench.port = 2;
    bench.retry(&[twins]);
    assert_eq!(verdicts(&bench.acks(), 2, twins), [Verdict::Refused(Refusal::Invalid)]);
}

#[test]
fn replays_that_the_next_live_ack_covers_are_shed_unopened_until_the_device_falls_silent() {
    let mut bench = bench();
    let (own, _) = report(&mut bench, Interval::Ms200, 5);
    bench.take(&[sealed(own[5]); 40]);
    assert_eq!((bench.worker.counters.frames_opened, bench.worker.counters.shed_duplicates), (10, 40));
    bench.commit();
    assert!(summarised(&bench.retry(&[own[5]]), &own).contains(&own[5]));
}

#[test]
fn a_retry_and_a_late_commit_cost_no_ack_of_their_own() {
    let (mut bench, ages_ms) = (bench(), (-3000..=1400).step_by(200));
    bench.now_ms += 3000;
    let all = Vec::from_iter(itertools::iproduct!(ages_ms, 0..2).map(|(age_ms, seat)| reading(seat, age_ms)));
    let acks = bench.retry(&all);
    assert!(acks.len() == 2 && all.iter().all(|it| verdicts(&acks, 1, *it) == [Verdict::Saved]));
}

#[test]
fn two_devices_with_one_id_are_each_acked_only_for_the_slots_that_they_won() {
    let mut bench = bench();
    let readings = [reading(0, 200), reading(0, 0)];
    for (port, reading) in (1..).zip(readings) {
        bench.port = port;
        bench.take(&[sealed(reading)]);
    }
    let acks = bench.acks();
    let acked = |port| readings.map(|it| verdicts(&acks, port, it) == [Verdict::Saved]);
    assert_eq!([acked(1), acked(2)], [[true, false], [false, true]]);
}

#[test]
fn a_seat_has_one_interval_in_a_window_also_after_a_change_of_owner() {
    let at = |interval, offset_ms: i64| {
        let it = reading(0, 2100 - offset_ms);
        Reading { head: ReadingHead { interval, ..it.head }, ..it }
    };
    let all = [(Interval::Ms200, 0), (Interval::Ms100, 0), (Interval::Ms100, 100), (Interval::Ms25, 50)];
    let all = all.map(|(interval, offset_ms)| at(interval, offset_ms));
    for (first, second) in all.iter().cartesian_product(&all).filter(|(a, b)| a.head.slot() != b.head.slot())
    {
        for is_moved in [false, true] {
            let mut bench = bench();
            if is_moved {
                bench.ledger.merge(&Encoder::default().encode(0, &[intake::row(&first.head, first.values)]));
            } else {
                bench.take(&[sealed(*first)]);
                bench.commit();
            }
            bench.take(&[sealed(*second)]);
            let is_same = first.head.interval == second.head.interval;
            assert_eq!(bench.taken(), u64::from(is_same), "{first:?}, then {second:?}");
            assert_eq!(bench.refusals(), [Verdict::Refused(Refusal::Invalid)][usize::from(is_same)..]);
        }
    }
}

#[test]
fn a_reading_waits_while_an_enrolment_may_have_ended_its_seat() {
    let mut bench = bench();
    bench.vouched = Vouched::default();
    bench.vouched.extend(NOW.minus(5), SeatSet::default());
    let frames = [reading(0, 2000), reading(0, 0), reading(1, 0)].map(sealed);
    bench.take(&frames);
    assert_eq!((bench.taken(), bench.worker.counters.shed_roster_unsure), (1, 2));

    bench.vouched.extend(NOW.plus(5), [0].into_iter().collect());
    bench.take(&frames);
    assert_eq!(Vec::from_iter(bench.rows().iter().map(|row| row.seat)), [0, 1]);
    assert!(bench.refusals().is_empty());
}

#[test]
fn one_devices_replays_do_not_crowd_out_anothers_duplicate() {
    let (mut bench, frames) = (bench(), [0, 9].map(|seat| sealed(reading(seat, 6000))));
    bench.take(&frames);
    bench.commit();
    bench.take(&[frames[0]; 100]);
    bench.take(&[frames[1]]);
    assert_eq!((bench.worker.counters.duplicates_accepted, bench.worker.counters.shed_duplicates), (5, 96));
    assert_eq!(summarised(&bench.acks(), &[reading(9, 6000)]).len(), 1);
}

fn batch(readings: &[Reading]) -> Vec<u8> {
    let key = MASTER.device_key(readings[0].head.seat.index);
    Batch::seal(1, readings.iter().copied(), &key, &mut [0; MAX_DATAGRAM]).unwrap().0.to_vec()
}

#[test]
fn each_ack_of_a_batch_has_the_fingerprint_of_what_it_covers() {
    let (mut bench, mut acked) = (bench(), Vec::new());
    let old = Vec::from_iter((0..40).rev().map(|age| reading(1, 5000 + 200 * age)));
    let all = [&old[..], &[reading(1, 0), reading(2, 0)]].concat();
    for _ in 0..2 {
        bench.take_any(intake::Frames::Batch(&batch(&old)));
        bench.take(&[all[40], all[41]].map(sealed));
        for (_, ack) in bench.acks() {
            let is_covered = |it: &&Reading| it.head.seat == ack.seat && ack.covers(it.head.window(), 0);
            let covered = Vec::from_iter(all.iter().filter(is_covered).copied());
            assert_eq!(covered.iter().fold(0u32, |sum, it| sum.wrapping_add(it.print())), ack.fingerprint);
            acked.extend(covered.iter().map(|it| (it.head.seat, it.head.time_ms)));
        }
    }
    assert_eq!(std::collections::BTreeSet::from_iter(acked).len(), all.len());
}

#[test]
fn a_forged_batch_spends_nothing_and_a_flood_of_them_is_shed_unopened() {
    let (mut bench, genuine) = (bench(), batch(&[reading(1, 5200), reading(1, 5000)]));
    let mut forged = genuine.clone();
    forged[20] ^= 1;
    for frame in [&forged, &genuine] {
        (0..100).for_each(|_| bench.take_any(intake::Frames::Batch(frame)));
    }
    let counters = &bench.worker.counters;
    assert_eq!((counters.rejected_forged, bench.taken(), counters.shed_over_credit), (100, 2, 2 * 68));
}

#[test]
fn a_device_whose_readings_arrive_gets_one_join_answered_in_each_commit() {
    let (mut bench, key) = (bench(), MASTER.device_key(3));
    for counter in 1..=2 {
        bench.take(&[sealed(reading(3, 200 * i64::from(counter)))]);
        let join = Join { seat: Seat { feeder: 0, index: 3 }, boot: 1, counter, servers: Servers::Relays }
            .seal(&key);
        let is_answered =
            [(); 2].map(|()| bench.intake.admit_join(3, &join, &mut bench.worker.counters).is_some());
        assert_eq!(is_answered, [true, false]);
        bench.commit();
    }
}
