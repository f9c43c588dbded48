//! Old readings, while the lane has no time for them.

use super::*;

/// All its devices sample.
fn busy() -> Bench {
    let mut bench = Bench { has_rested: false, ..bench() };
    (0..10).for_each(|seat| bench.take(&[sealed(reading(seat, 200))]));
    bench.commit();
    bench
}

/// A batch of a seat's readings in these windows, counted from 200 s ago.
fn backlog(seat: u32, windows: std::ops::Range<i64>) -> Vec<Reading> {
    windows.map(|step| reading(seat, 200_000 - 200 * step)).collect()
}

fn send(bench: &mut Bench, readings: &[Reading]) {
    bench.take_any(intake::Frames::Batch(&batch(readings)));
}

#[test]
fn old_readings_are_acked_only_once_the_lane_has_taken_them_and_count_once() {
    let (mut bench, old) = (busy(), backlog(0, 0..32));
    for half in old.chunks(16).chain([&old[..16]]) {
        send(&mut bench, half);
    }
    bench.take(&[reading(1, 3000), reading(1, 1200), reading(1, 0)].map(sealed));
    assert_eq!((bench.intake.old.queued(), bench.commit().readings), (50, 1));

    bench.take_old();
    assert_eq!(bench.taken(), 34);
    let acks = bench.acks();
    let named = Vec::from_iter(acks.iter().filter(|(_, ack)| ack.seat.index == 0 && ack.slots != 0));
    let prints = old.iter().map(Reading::print).fold(0, u32::wrapping_add);
    assert_eq!((named.len(), named[0].1.slots, named[0].1.fingerprint), (1, u32::MAX, prints));
    assert_eq!(summarised(&acks, &old).len(), 32, "the sums have them too");
}

#[test]
fn the_live_readings_of_a_batch_do_not_wait() {
    let mut bench = busy();
    send(&mut bench, &[1400, 1200, 800, 600].map(|age_ms| reading(0, age_ms)));
    assert_eq!((bench.intake.old.queued(), bench.taken()), (2, 2));
}

#[test]
fn a_reading_that_ages_out_while_it_waits_is_refused() {
    let mut bench = busy();
    send(&mut bench, &[599_000, 590_000].map(|age_ms| reading(0, age_ms)));
    bench.now_ms += 2000;
    bench.take_old();
    assert_eq!((bench.taken(), bench.refusals()), (1, vec![Verdict::Refused(Refusal::TooOld)]));
}

#[test]
fn forged_batches_take_no_room_from_genuine_ones() {
    let mut bench = busy();
    for seat in (0..10).cycle().take(5000) {
        let mut forged = batch(&backlog(seat, 0..16));
        forged[20] ^= 1;
        bench.take_any(intake::Frames::Batch(&forged));
    }
    (0..10).for_each(|seat| send(&mut bench, &backlog(seat, 0..16)));
    assert_eq!((bench.worker.counters.rejected_forged, bench.intake.old.queued()), (5000, 160));
}

#[test]
fn a_device_that_ignores_its_credit_loses_only_its_own_old_readings_and_none_of_those_is_acked() {
    for is_batched in [false, true] {
        let (mut bench, own) = (busy(), backlog(0, 0..480));
        match is_batched {
            true => own.chunks(16).for_each(|some| send(&mut bench, some)),
            false => bench.take(&Vec::from_iter(own.iter().copied().map(sealed))),
        }
        let kept = bench.intake.old.queued();
        assert_eq!(
            (kept, bench.worker.counters.shed_backlog),
            (if is_batched { 80 } else { 72 }, 480 - kept as u64)
        );
        (1..10).for_each(|seat| send(&mut bench, &backlog(seat, 0..16)));
        assert_eq!(bench.intake.old.queued(), kept + 9 * 16);

        bench.take_old();
        let acks = bench.acks();
        let is_acked = |it: &&Reading| verdicts(&acks, 1, **it) == [Verdict::Saved];
        assert_eq!(own.iter().filter(is_acked).count(), kept);
    }
}

#[test]
fn devices_that_all_ignore_their_credit_fill_a_bounded_queue() {
    let mut bench = busy();
    for (step, seat) in itertools::iproduct!(0..30, 0..10) {
        send(&mut bench, &backlog(seat, 16 * step..16 * (step + 1)));
    }
    assert_eq!(bench.intake.old.queued(), 10 * 16);
}

#[test]
fn a_full_lane_leaves_each_feeder_its_ration_and_opens_nothing_more() {
    let mut bench = Bench { lane_is_full: true, ..busy() };
    bench.take(&[0, 1, 2].map(|seat| sealed(reading(seat, 3000))));
    let mut forged = batch(&backlog(3, 0..16));
    forged[20] ^= 1;
    bench.take_any(intake::Frames::Batch(&forged));
    let counters = &bench.worker.counters;
    assert_eq!((bench.intake.old.queued(), counters.shed_backlog, counters.rejected_forged), (1, 18, 0));
}

#[test]
fn a_late_thread_sheds_readings_that_have_grown_old_on_their_way_and_keeps_batches() {
    let mut bench = Bench { is_late: true, ..busy() };
    bench.take(&[0, 1, 2].map(|seat| sealed(reading(seat, 3000))));
    send(&mut bench, &backlog(3, 0..16));
    assert_eq!((bench.intake.old.queued(), bench.worker.counters.shed_backlog), (1 + 16, 2));
}

#[test]
fn a_device_that_does_not_sample_is_acked_in_each_commit_without_the_lane() {
    let mut bench = Bench { has_rested: false, ..bench() };
    for (commits, sent) in (1..).zip(backlog(0, 0..6).chunks(2)) {
        sent.iter().for_each(|it| bench.take(&[sealed(*it)]));
        assert_eq!(verdicts(&bench.acks(), 1, sent[0]), [Verdict::Saved]);
        assert_eq!(bench.intake.old.queued(), commits);
    }
}

#[test]
fn a_late_thread_still_acks_a_device_that_does_not_sample() {
    let mut bench = Bench { has_rested: false, is_late: true, ..bench() };
    let sent = [reading(0, 3000), reading(1, 3000), reading(2, 20_000), reading(2, 19_800)];
    sent.iter().for_each(|it| bench.take(&[sealed(*it)]));
    let acks = bench.acks();
    assert_eq!(sent.map(|it| verdicts(&acks, 1, it).len()), [0, 0, 1, 0]);
    assert_eq!((bench.intake.old.queued(), bench.worker.counters.shed_backlog), (1, 2));
}

#[test]
fn devices_that_keep_to_their_credit_lose_nothing_at_any_interval_though_the_lane_is_a_commit_late() {
    for interval in (0..4).map(Interval::from_bits) {
        let (mut bench, each) = (busy(), 2 << interval as u8);
        let found = intake::turn::Found { seats: 12, live: 12 * each, ..Default::default() };
        for _ in 0..3 {
            bench.intake.old.turn.on_commit(found);
        }
        assert!(bench.intake.old.turn.grant(), "the devices have just come back");
        let credit = usize::from(bench.intake.old.turn.tell().0.0 / 256);
        for seat in 0..10 {
            let old = (0..2 * each * credit)
                .map(|step| reading(seat, 100_000 - step as i64 * i64::from(interval.ms())));
            let old =
                Vec::from_iter(old.map(|it| Reading { head: ReadingHead { interval, ..it.head }, ..it }));
            old.chunks(32).for_each(|some| send(&mut bench, some));
        }
        bench.take_old();
        assert_eq!(bench.commit().readings as usize, 10 * 2 * each * credit, "{interval:?}");
    }
}

#[test]
fn duplicates_beyond_a_commits_ration_are_opened_only_with_time_to_spare() {
    for (has_rested, opened) in [(false, 1), (true, 10)] {
        let (mut bench, frames) =
            (bench(), Vec::from_iter((0..10).map(|seat| sealed(reading(seat, 20_000)))));
        bench.take(&frames);
        bench.has_rested = has_rested;
        for commit in 1..=2 {
            bench.commit();
            frames.iter().for_each(|frame| bench.take(&[*frame]));
            let counters = &bench.worker.counters;
            assert_eq!(
                [counters.duplicates_accepted, counters.shed_duplicates],
                [commit * opened, commit * (10 - opened)]
            );
        }
    }
}

#[test]
fn a_batch_that_spans_stretches_gaps_and_saved_readings_has_each_new_one_acked_once() {
    for interval in (0..4).map(Interval::from_bits) {
        let at = |step: i64| reading(0, 200_000 - step * i64::from(interval.ms()));
        let all = (0..150).filter(|step| step % 7 != 3).take(Batch::MAX).map(at);
        let all = Vec::from_iter(all.map(|it| Reading { head: ReadingHead { interval, ..it.head }, ..it }));
        let mut bench = busy();
        send(&mut bench, &all[40..45]);
        bench.take_old();
        bench.commit();
        send(&mut bench, &all);
        bench.take_old();
        assert_eq!(bench.taken() as usize, all.len() - 5);
        let acks = bench.acks();
        for (_, ack) in &acks {
            let named = all.iter().filter(|it| ack.covers(it.head.window(), it.head.slot()));
            assert_eq!(ack.fingerprint, named.map(Reading::print).fold(0, u32::wrapping_add));
        }
        let is_acked = |it: &Reading| verdicts(&acks, 1, *it) == [Verdict::Saved];
        assert!(all[..40].iter().chain(&all[45..]).all(is_acked), "{interval:?}");
    }
}

#[test]
fn a_flood_of_replays_is_shed_unopened_and_the_new_readings_among_them_are_kept() {
    for (has_rested, trains) in [(false, 1), (false, 6), (true, 1), (true, 6)] {
        let mut bench = bench();
        let replays =
            Vec::from_iter((0..200).map(|it| sealed(reading(it % 10, 20_000 + 200 * i64::from(it)))));
        replays.chunks(50).for_each(|some| bench.take(some));
        assert_eq!(bench.commit().readings, 200);
        bench.intake.old.repeats.on_commit(24);
        bench.has_rested = has_rested;
        (0..trains).for_each(|_| bench.take(&replays));
        let opened = bench.worker.counters.duplicates_accepted;
        bench.commit();
        bench.take(&[&replays[..], &[reading(0, 0), reading(1, 3000)].map(sealed)].concat());
        assert_eq!(
            (bench.worker.counters.duplicates_accepted, bench.taken()),
            (opened, 1 + u64::from(has_rested || trains == 1))
        );

        (0..2).for_each(|_| bench.intake.old.repeats.on_commit(24));
        bench.take(&replays[..1]);
        assert_eq!(bench.worker.counters.duplicates_accepted, opened + 1, "the flood has ended");
    }
}

#[test]
fn a_busy_gateway_opens_only_some_of_a_flood_from_beyond_the_horizon_and_keeps_the_live_readings() {
    let mut bench = bench();
    let replays = Vec::from_iter((0..100).map(|it| sealed(reading(it % 10, 700_000 + 200 * i64::from(it)))));
    (0..2).for_each(|_| bench.take(&replays));
    bench.commit();
    bench.intake.old.repeats.on_commit(24);
    (bench.has_rested, bench.worker.counters.frames_opened) = (false, 0);
    (0..10).for_each(|seat| bench.take(&[&replays[..], &[sealed(reading(seat, 0))]].concat()));
    assert_eq!((bench.worker.counters.frames_opened, bench.taken()), (2 * 100 + 10, 10));
}
