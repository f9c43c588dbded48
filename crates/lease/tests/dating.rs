//! When a promise ends: never before the lease, and no later for a request that was delayed.

use nordlicht_core::message::lease::{Ask, Request, Stamp, Voters};
use nordlicht_core::{Mono, Role};
use nordlicht_lease::{Grantor, PROMISE, TERM};
use nordlicht_wire::Epoch;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

const MS: u64 = 1000;

/// Renews, with a stamp of 50 ms before `sent_by`, and returns the end of the promise. All but `sent` are on the
/// coordinator's clock.
fn renew(grantor: &mut Grantor, sent: u64, sent_by: u64, arrives: u64) -> u64 {
    let voters = Voters { current: vec![0], ..Voters::default() };
    let terms = nordlicht_lease::Terms { voters, regions: 1, floor: Epoch(0), ceiling: Epoch(9) };
    let stamp = Some(Stamp { boot: 1, clock: Mono(sent_by - 50 * MS) });
    let [holders, rivals] = [(0, Ask::Renew(Epoch(1))), (1, Ask::Watch)].map(|(index, ask)| {
        let request = Request { boot: 2, sent: Mono(sent), stamp, settings: 0, asks: vec![(0, ask)] };
        let from = Role::Controller.node(index);
        grantor.on_request(Mono(arrives), from, &request, &terms, &mut Vec::new()).unwrap().answers[0]
    });
    assert!(holders.granted);
    arrives + u64::from(rivals.busy_us)
}

#[test]
fn a_promise_outlasts_the_lease_and_not_by_the_delay() {
    let rng = &mut StdRng::seed_from_u64(1);
    for (holders_rate, grantors_rate) in [(0.999, 1.001), (1.001, 0.999)] {
        let mut grantor = Grantor::new(Mono(0), 1);
        let clock = |true_us: f64| (true_us * grantors_rate) as u64;
        // Only the first request is prompt.
        for (round, at) in (1000 * MS..11_000 * MS).step_by(250_000).enumerate() {
            let (at, delay) = (at as f64, if round == 0 { 0.0 } else { rng.random_range(0.0..100e3) });
            let sent = 7_000_000_000 + (at * holders_rate) as u64;
            let end = renew(&mut grantor, sent, clock(at), clock(at + delay));
            assert!(end >= clock(at + TERM.as_micros() as f64 / holders_rate));
            assert!(end <= clock(at) + PROMISE.as_micros() as u64 + 1300 * round as u64);
        }
    }
}

#[test]
fn a_clock_that_stood_still_shortens_no_later_promise() {
    let mut grantor = Grantor::new(Mono(0), 1);
    renew(&mut grantor, 100 * MS, 1000 * MS, 1000 * MS);
    assert_eq!(renew(&mut grantor, 150 * MS, 3000 * MS, 3000 * MS), 3220 * MS);
}
