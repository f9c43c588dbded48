//! A node starts behind a link that is slow in one direction, so its first cluster time is wrong by half of the delay.

use nordlicht_core::Role;
use nordlicht_deterministic::{Plan, Ways, play};
use rayon::prelude::*;

#[test]
fn no_window_lacks_an_acked_reading_unmarked() {
    let starts =
        [Role::Gateway, Role::Aggregator].into_iter().flat_map(|role| [(role, Ways::Out), (role, Ways::In)]);
    let cases =
        Vec::from_iter(starts.flat_map(|start| [150_000, 300_000, 450_000].map(|delay| (start, delay))));
    let failure = |(seed, &((role, ways), delay)): (usize, &_)| {
        let plan = Plan::lopsided_start(seed as u64, Role::node(role, 0), ways, delay);
        play(plan, seed as u64).err().map(|failure| format!("{role:?} {ways:?} {delay} µs: {failure}"))
    };
    let failures: Vec<_> = cases.par_iter().enumerate().filter_map(failure).collect();
    assert!(failures.is_empty(), "{failures:#?}");
}
