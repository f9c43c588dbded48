//! Live batches keep every promise, and make windows later but no less whole.

use nordlicht_deterministic::{Plan, newest_windows, play};
use rayon::prelude::*;

#[test]
fn every_promise_holds_under_faults() {
    (100..116).into_par_iter().for_each(|seed| {
        let tally = play(Plan { batched: vec![0, 1], ..Plan::draw(seed) }, seed);
        let tally = tally.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert!(tally.live_batches > 500, "seed {seed}: {tally:?}");
    });
}

#[test]
fn no_window_is_shown_before_its_batches_are_in() {
    for batched in [vec![0], vec![0, 1]] {
        let plan = Plan { batched, faults: Vec::new(), ..Plan::draw(3) };
        let shown =
            Vec::from_iter(newest_windows(plan, 1).unwrap().into_iter().filter(|(at, _)| *at > 5_000_000));
        let coverage = shown.iter().map(|(_, it)| it.coverage).sum::<f64>() / shown.len() as f64;
        assert!(coverage > 0.97 && shown.iter().all(|(_, it)| !it.stale), "coverage {coverage}");
    }
}
