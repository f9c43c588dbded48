use std::collections::BTreeMap;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use crate::bench::*;

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 64, ..ProptestConfig::default() })]

    /// A header is a nonce, so it may repeat only with the whole frame.
    #[test]
    fn no_nonce_repeats_whatever_the_clock_does(
        steps in prop::collection::vec((-4000i64..1000, 0u8..4, any::<[bool; 4]>(), 1u64..2500), 8..24),
    ) {
        let (mut bench, mut boot, mut sent) = (Bench::boot(1, DeviceTime(0), true), 1, Vec::new());
        for (step_ms, interval, [reboots, moves, answers, acks], ms) in steps {
            if reboots && moves {
                boot += 1;
                sent.append(&mut bench.wires.sent);
                let (step_us, seat) = (bench.step_us, bench.seat);
                bench = Bench::boot(boot, bench.now, true);
                (bench.step_us, bench.seat) = (step_us, seat);
            }
            (bench.rank, bench.answers, bench.step_us) = (0, [answers; 2], bench.step_us + step_ms * 1000);
            bench.seat.index = SEAT.index + u32::from(moves);
            bench.device.set_interval(Interval::from_bits(interval));
            for reading in bench.device.unacked().filter(|_| acks).collect::<Vec<_>>() {
                bench.give(if moves { Verdict::Moved } else { Verdict::Saved }, &reading);
            }
            for _ in 0..ms / 25 {
                bench.wires.meter_mhz += 1;
                bench.run_ms(25);
            }
        }
        sent.append(&mut bench.wires.sent);
        let mut by_nonce = BTreeMap::new();
        for (.., frame) in sent.iter().filter(|(.., frame)| Notice::parse(frame).is_err()) {
            prop_assert_eq!(*by_nonce.entry(&frame[..HEADER]).or_insert(frame), frame);
        }
    }
}
