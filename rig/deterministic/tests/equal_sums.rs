//! Two contests in one window whose differences cancel, so that the marks of owner and copy agree.

use nordlicht_core::Role;
use nordlicht_deterministic::{Damage, Fault, Party, Plan, TwinPlan, play};
use rayon::prelude::*;

#[test]
fn a_retry_is_acked_only_once_the_copy_has_that_very_reading() {
    let failure = |seed: u64| {
        let owner = Role::Gateway.node(seed as u16 % 2);
        let cut = Fault::Cut { from: Some(Party::Node(owner)), to: None, delay: None };
        let faults =
            vec![(1_900_000..3_000_000, cut), (2_900_000..6_000_000, Fault::PowerCut(owner, Damage::Intact))];
        let twins = (0..120).step_by(3).map(|home| TwinPlan { home, lag: 0, bundled: false }).collect();
        let plan = Plan { faults, twins, twins_differ_alike: true, lone: None, ..Plan::draw(seed * 1000) };
        play(plan, seed).err().map(|it| format!("seed {seed}: {it}"))
    };
    let found: Vec<_> = (42..54).into_par_iter().filter_map(failure).collect();
    assert!(found.is_empty(), "{found:#?}");
}
