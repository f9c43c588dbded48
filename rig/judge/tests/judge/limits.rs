//! A feeder that stays beyond its limit fails the drill.

use nordlicht_record::Fault;

use crate::stage::{Stage, fault, found, judged};

#[test]
fn an_overload_of_over_two_seconds_fails_the_drill_while_control_could_end_it() {
    // Its batteries have no order before 1.2 s, and from 3 s to the end at 8 s.
    let overloaded = |faults: &[Fault]| {
        let verdict = judged(Stage::default(), |record| {
            record.run.feeders[2].limit_w = 49_000;
            record.run.faults = faults.to_vec();
        });
        (found(&verdict), verdict.exit_code())
    };
    let failed = (vec![("overloaded feeders", 1)], 1);
    assert_eq!(overloaded(&[]), failed);
    assert_eq!(overloaded(&[fault("kill", &["aggregator:0"], 3000..8000)]), failed);
    assert_eq!(overloaded(&[fault("kill", &["aggregator:all"], 3000..3700)]), failed);
    assert_eq!(overloaded(&[fault("kill", &["aggregator:all"], 3000..3900)]), (vec![], 0));
    let slow = |delay_ms| Fault {
        delay_ms,
        from: vec!["devices".into()],
        ..fault("cut", &["gateway:all"], 0..8000)
    };
    assert_eq!(overloaded(&[slow(Some(430.0))]), failed, "slow readings are no excuse");
    assert_eq!(overloaded(&[slow(None)]), (vec![], 0));
}
