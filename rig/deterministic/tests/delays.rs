//! A controller whose messages are delayed keeps its regions only while it can serve them on time.

use nordlicht_core::Role;
use nordlicht_deterministic::{Plan, Ways, play};
use rayon::prelude::*;

const PEERS: [&[Role]; 5] =
    [&[Role::Coordinator], &[Role::Relay], &[Role::Gateway], &[Role::Relay, Role::Coordinator], &Role::ALL];

/// Prints the longest takeover for each case, in ms. A dash means that the controller kept its regions.
fn sweep(delays_ms: &[u64], seeds: u64) {
    println!("{delays_ms:?}");
    let mut failures = Vec::new();
    for (peers, ways) in PEERS.iter().flat_map(|peers| Ways::ALL.map(|ways| (peers, ways))) {
        let case = |&delay_ms: &u64| {
            let run = |seed| play(Plan::delayed_controller(seed, peers, ways, delay_ms * 1000), seed);
            let mut takeovers = (0..seeds).map(|seed| run(seed + delay_ms).map(|tally| tally.takeover_us));
            takeovers
                .try_fold(0, |longest, takeover| takeover.map(|us| longest.max(us / 1000)))
                .map_err(|failure| format!("{peers:?} {ways:?} {delay_ms} ms: {failure}"))
        };
        let outcomes: Vec<_> = delays_ms.par_iter().map(case).collect();
        let cell = |outcome: &Result<u64, String>| match outcome {
            Ok(0) => "   -".to_owned(),
            Ok(ms) => format!("{ms:4}"),
            Err(_) => "   X".to_owned(),
        };
        println!("{} {ways:?} {peers:?}", outcomes.iter().map(cell).collect::<String>());
        failures.extend(outcomes.into_iter().filter_map(Result::err));
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn a_delay_costs_at_most_one_takeover() {
    sweep(&[45, 150, 700], 1);
}

#[test]
#[ignore = "takes minutes"]
fn so_does_every_delay() {
    sweep(&[20, 25, 30, 40, 50, 75, 100, 125, 150, 200, 250, 300, 400, 700, 2000], 8);
}
