//! Honest meters fall silent as the rest of their region starts to lie. No controller can know.

use nordlicht_deterministic::{Fault, Party, Plan, play};
use rayon::prelude::*;

#[test]
fn devices_do_not_follow_liars_that_are_most_of_the_meters_heard() {
    let misled = (0..16).into_par_iter().map(|seed| {
        // Feeders 0 and 2 still get their commands. Feeder 4 is the rest of their region.
        let unheard = |feeder| Fault::Cut { from: Some(Party::Feeder(feeder)), to: None, delay: None };
        let lie_from = 4_000_000 + seed * 200_000;
        let faults = vec![
            (4_000_000..10_000_000, unheard(0)),
            (4_000_000..10_000_000, unheard(2)),
            (lie_from..10_000_000, Fault::Stuck(4)),
        ];
        let plan = Plan::draw(seed * 1000);
        let steps = vec![(0, 50_000), (plan.healed, 49_750)];
        let tally = play(Plan { faults, steps, lone: None, ..plan }, seed);
        tally.unwrap_or_else(|failure| panic!("seed {seed}: {failure}")).misled_commands
    });
    assert!(misled.sum::<u64>() > 0, "no controller was misled, so the devices' check was not tried");
}
