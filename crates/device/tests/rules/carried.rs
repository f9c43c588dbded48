use nordlicht_wire::{Reading, Refusal, State, Values, Verdict, Vote};

use crate::bench::*;

/// The reading of a window in which its meter has nothing new.
fn carry(bench: &mut Bench) -> Option<Reading> {
    let before = bench.sampled().len();
    bench.wires.sent.clear();
    bench.wires.next_values = Some(Values::new(100, 49_000, State(0)).carried());
    bench.run_ms(200);
    bench.sampled().get(before).copied()
}

#[test]
fn a_carried_reading_is_sent_as_such_without_a_vote_and_not_for_a_minute_after_a_refusal() {
    let mut bench = Bench::served(SEAT, 0);
    let carried = carry(&mut bench).unwrap();
    assert!(carried.values.is_carried && bench.readings_sent().iter().any(|(_, it)| *it == carried));
    assert!(bench.wires.sent.iter().all(|(.., frame)| Vote::peek(frame).is_err()));

    bench.give(Verdict::Refused(Refusal::Invalid), &carried);
    bench.hellos(295, [true; 2]);
    assert_eq!(carry(&mut bench), None);
    bench.hellos(5, [true; 2]);
    assert!(carry(&mut bench).is_some());
}
