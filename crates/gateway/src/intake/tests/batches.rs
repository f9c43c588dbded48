//! Live batches.

use nordlicht_core::message::control::Load;

use super::*;

/// Five readings of seat 0, the newest of this age, and their frame.
fn batch(age_ms: i64) -> ([Reading; 5], [u8; LiveBatch::LEN]) {
    let readings = [800, 600, 400, 200, 0].map(|more_ms| reading(0, age_ms + more_ms));
    (readings, LiveBatch::seal(readings, &MASTER.device_key(0)).unwrap().0)
}

#[test]
fn a_gateway_whose_lane_is_full_takes_a_live_batch_whole_and_opens_no_replay_or_late_one() {
    let (mut bench, (readings, frame)) =
        (Bench { has_rested: false, lane_is_full: true, ..bench() }, batch(900));
    bench.take(&[8000, 7800].map(|age_ms| sealed(reading(1, age_ms))));
    let opened = bench.worker.counters.frames_opened;
    for frame in [frame, frame, batch(3000).1] {
        bench.take_any(intake::Frames::Live(&[frame]));
    }
    let counters = &bench.worker.counters;
    assert_eq!([counters.frames_opened - opened, counters.shed_duplicates, counters.shed_backlog], [5, 1, 5]);
    let (_, ack) = bench.acks()[0];
    assert_eq!(ack.fingerprint, readings.iter().map(Reading::print).fold(0, u32::wrapping_add));
}

#[test]
fn a_forged_batch_takes_no_slot_and_a_doubled_one_counts_once() {
    let (mut bench, (_, frame)) = (bench(), batch(0));
    let mut forged = frame;
    forged[HEADER] ^= 1;
    bench.take_any(intake::Frames::Live(&[forged, frame, frame]));
    assert_eq!((bench.worker.counters.rejected_forged, bench.commit().readings), (1, 5));
}

#[test]
fn acks_allow_batches_only_where_the_region_does_and_the_feeder_is_far_from_its_limit() {
    let (mut bench, limit) = (bench(), Some(100_000));
    let loads = [
        (0, None),
        (0, limit),
        (75_000, limit),
        (-85_000, limit),
        (75_000, limit),
        (65_000, limit),
        (0, None),
    ];
    let allows = |((power_w, limit_w), seat)| {
        bench.intake.allow_batches(&Load { power_w, devices: 10, ..Load::default() }, limit_w);
        bench.retry(&[reading(seat, 0)])[0].1.allows_batches
    };
    assert_eq!(
        loads.into_iter().zip(0..).map(allows).collect_vec(),
        [false, true, true, false, false, true, false]
    );
}
