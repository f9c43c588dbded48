//! Every server stands still until the readings that it has taken are about to become final.

use nordlicht_deterministic::{Fault, Plan, play};
use rayon::prelude::*;

#[test]
fn no_word_passes_over_the_readings_that_wait_in_an_intake() {
    let late_totals = |seed: u64| {
        let (drawn, during) = (Plan::draw(seed * 1000), 4_000_000..637_000_000);
        let faults = drawn.nodes.iter().map(|node| Fault::Pause(*node)).chain((0..6).map(Fault::DevicesOff));
        let faults = faults.map(|fault| (during.clone(), fault)).collect();
        let (twins, thresholds, lone) = Default::default();
        let tally =
            play(Plan { faults, healed: during.end, twins, thresholds, lone, ..drawn }, seed).unwrap();
        assert_eq!(tally.unforetold_totals, 0, "seed {seed}");
        tally.late_totals
    };
    assert!((0..2).into_par_iter().map(late_totals).sum::<u64>() > 0);
}
