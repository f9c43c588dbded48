//! The carried readings of slow meters are saved and counted once like any other, and stay out of the median.

use nordlicht_deterministic::{Plan, play};
use rayon::prelude::*;

#[test]
fn every_promise_holds_under_faults() {
    (0..20).into_par_iter().for_each(|seed| {
        // One home in eleven, and all of feeder 3.
        let slow = (0..120).filter(|home| home % 11 == 0 || (74..86).contains(home)).collect();
        let tally = play(Plan { slow, ..Plan::swept(seed) }, seed);
        let tally = tally.unwrap_or_else(|failure| panic!("seed {seed}: {failure}"));
        assert!(tally.carried > 500, "seed {seed}: {tally:?}");
    });
}
