//! Trains of many frames, which are opened together.

use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};

use super::*;

#[test]
fn a_mixed_train_saves_and_acks_what_its_frames_would_one_by_one() {
    for seed in 0..50 {
        let (rng, mut frames) = (&mut SmallRng::seed_from_u64(seed), Vec::new());
        for (seat, step) in itertools::iproduct!(0..13, 0..36) {
            let mut reading = reading(seat, 25 * step);
            reading.head.interval = Interval::from_bits(seat as u8);
            reading.values.power_w = rng.random_range(-9..9);
            if reading.head.offset_ms().is_multiple_of(reading.head.interval.ms()) {
                let forged = Reading { values: Values::new(77, 50_000, State(0)), ..reading };
                frames.extend([sealed(reading)].repeat(rng.random_range(0..6)));
                frames.extend(rng.random_bool(0.2).then(|| forged.seal(&Key([1; 16]))));
            }
        }
        frames.shuffle(rng);
        let [together, alone] = [frames.len(), 1].map(|count| {
            let mut bench = bench();
            frames.chunks(count).for_each(|train| bench.take(train));
            let rows = Vec::from_iter(bench.intake.cells.iter().map(|cell| cell.row()).sorted());
            let acks = bench.acks();
            let is_acked = |row: &nordlicht_store::Row| {
                acks.iter().any(|(_, ack)| ack.seat.index == row.seat && ack.covers(row.window, row.slot()))
            };
            assert!(rows.len() > 100 && rows.iter().all(is_acked), "seed {seed}");
            rows
        });
        assert_eq!(together, alone, "seed {seed}");
    }
}

#[test]
fn a_flood_in_any_order_costs_no_live_reading_its_ack_and_no_report() {
    for seed in 0..50 {
        let (rng, mut bench) = (&mut SmallRng::seed_from_u64(seed), bench());
        let at = |(seat, step): (u32, i64)| reading(seat, 200 * step);
        let (saved, new): (Vec<_>, Vec<_>) =
            itertools::iproduct!(0..10, 0..40).partition(|(_, step)| *step > 4 || rng.random_bool(0.5));
        let replays = Vec::from_iter(saved.into_iter().map(at).map(sealed));
        replays.chunks(20).for_each(|some| bench.take(some));
        assert_eq!(bench.commit().readings, replays.len() as u64);
        bench.take(&replays);
        bench.commit();
        bench.intake.old.repeats.on_commit(24);
        bench.take(&replays);

        bench.has_rested = seed % 2 == 0;
        let mut frames = replays.repeat(4);
        frames.extend(new.iter().copied().map(at).map(sealed).chain([report((1, MASTER))]));
        frames.shuffle(rng);
        let opened = bench.worker.counters.frames_opened;
        frames.chunks(rng.random_range(1..600)).for_each(|train| bench.take(train));
        let counters = &bench.worker.counters;
        assert_eq!((counters.frames_opened - opened, counters.headroom_reports), (new.len() as u64, 1));
        let acks = bench.acks();
        for Reading { head, .. } in new.into_iter().map(at) {
            assert!(acks.iter().any(|(_, ack)| ack.seat == head.seat && ack.covers(head.window(), 0)));
        }
    }
}

const NEXT: MasterKey = MasterKey([8; 32]);

fn report((counter, master): (u32, MasterKey)) -> [u8; Reading::LEN] {
    let (seat, headroom) = (Seat::default(), Headroom { baseline_w: 0, up_w: 1, down_w: 1 }.into());
    let (meter, connection) = Default::default();
    HeadroomReport { seat, number: (1, counter), edition: 1, meter, connection, headroom }
        .seal(&master.device_key(0))
}

fn changing_keys() -> Bench {
    let mut bench = Bench { intake: Intake::new(0, NOW), ..bench() };
    bench.intake.enrol(&bench.table, &MasterKeys { next: Some(NEXT), ..MASTER.into() });
    bench
}

#[test]
fn no_report_under_a_seats_last_key_is_taken_after_one_under_its_next() {
    let mut bench = changing_keys();
    bench.take(&[(1, MASTER), (2, NEXT), (3, MASTER), (4, NEXT)].map(report));
    let counters = &bench.worker.counters;
    assert_eq!((counters.headroom_reports, counters.rejected_forged), (3, 1));
}

#[test]
fn forged_frames_make_no_room_in_the_ledger() {
    let mut bench = bench();
    bench.take(&Vec::from_iter((0..10).map(|seat| reading(seat, 0).seal(&Key([1; 16])))));
    assert!(bench.ledger.is_empty() && bench.worker.counters.rejected_forged == 10);
}

#[test]
fn no_reading_under_a_seats_last_key_is_taken_after_one_under_its_next() {
    let mut bench = changing_keys();
    let changed = |seat| reading(seat, 400).seal(&NEXT.device_key(seat));
    let train = (0..10).flat_map(|seat| [changed(seat), sealed(reading(seat, 200))]);
    bench.take(&Vec::from_iter(train));
    let changes = bench.intake.cells.iter().filter(|cell| cell.window() == NOW.minus(2));
    assert_eq!((changes.count(), bench.intake.next_keys.taken), (10, 10));
    for seat in 0..10 {
        let last = bench.intake.cells.iter().rfind(|cell| cell.seat() == seat);
        assert_eq!(last.map(|cell| cell.window()), Some(NOW.minus(2)));
    }

    bench.take(&Vec::from_iter((0..10).map(|seat| sealed(reading(seat, 0)))));
    assert_eq!(bench.worker.counters.rejected_forged, 10);
}
