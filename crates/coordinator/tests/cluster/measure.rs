//! Measurements, not tests: `cargo test --release -p nordlicht-coordinator -- --ignored --nocapture --test-threads 1`.

use std::time::{Duration, Instant};

use nordlicht_core::message::admin::{MAX_ROWS_PER_PART, Order, Request, Row};
use nordlicht_runtime::Faults;

use crate::harness::{Cluster, until};

const RUNS: usize = 20;

fn print(what: &str, mut times: Vec<Duration>) {
    times.sort();
    let [least, median, most] = [0, times.len() / 2, times.len() - 1].map(|rank| times[rank].as_millis());
    println!("{what}: {least} / {median} / {most} ms (least, median, most of {})", times.len());
}

/// Lets every coordinator catch up, and shifts the phase of the next fault against the renewals.
fn rest(run: usize) {
    std::thread::sleep(Duration::from_millis(1200 + 7 * run as u64));
}

/// The time without a lease on region 0 since `from`.
fn gap(cluster: &Cluster, from: Instant) -> Duration {
    cluster.lease_above(0);
    let seen = cluster.seen();
    seen.tenures.windows(2).filter(|pair| pair[1].from > from).map(|pair| pair[1].from - pair[0].until).sum()
}

#[test]
#[ignore = "a measurement"]
fn leases() {
    let mut cluster = Cluster::start();
    let [mut plain, mut leaderless, mut deaths, mut stalls] = [const { Vec::new() }; 4];
    for run in 0..RUNS {
        rest(run);
        plain.push(cluster.force_takeover());
        rest(run);
        let (leader, start) = (cluster.leader(), Instant::now());
        cluster.stop_coordinator(leader);
        rest(run);
        deaths.push(gap(&cluster, start));
        cluster.start_coordinator(leader);
        rest(run);
        let leader = cluster.leader();
        cluster.stop_coordinator(leader);
        leaderless.push(cluster.force_takeover());
        cluster.start_coordinator(leader);
        rest(run);
        let start = Instant::now();
        (0..3).for_each(|index| {
            cluster.set_faults(index, &Faults { fsync_delay_ms: 500, ..Faults::default() })
        });
        rest(run);
        (0..3).for_each(|index| cluster.set_faults(index, &Faults::default()));
        stalls.push(gap(&cluster, start));
    }
    print("takeover", plain);
    print("takeover as the leader dies", leaderless);
    print("no lease after the leader dies", deaths);
    print("no lease while every fsync takes 500 ms", stalls);
    cluster.assert_leases_were_exclusive();
}

#[test]
#[ignore = "a measurement"]
fn restarts() {
    let mut times = [const { Vec::new() }; 3];
    for _ in 0..RUNS / 2 {
        let start = Instant::now();
        let mut cluster = Cluster::start();
        times[0].push(cluster.lease_above(0).from - start);
        for back in [3, 2] {
            rest(0);
            let epoch = cluster.lease_above(0).epoch;
            cluster.stop_members();
            (0..3).for_each(|index| cluster.stop_coordinator(index));
            rest(0);
            let start = Instant::now();
            (0..back).for_each(|index| cluster.start_coordinator(index));
            cluster.start_members();
            times[usize::from(4 - back)].push(cluster.lease_above(epoch).from - start);
        }
    }
    for (what, times) in ["a new cluster", "after a blackout", "with two of three"].into_iter().zip(times) {
        print(&format!("first lease, {what}"), times);
    }
}

#[test]
#[ignore = "a measurement"]
fn enrolment() {
    for (what, step) in [("consecutive", 1), ("scattered", 1021)] {
        let cluster = Cluster::start();
        cluster.lease_above(0);
        let row = |n: u32| {
            let feeder = if step == 1 { n / 1667 } else { n % 2400 };
            Row::Enrol { device: 1000 + n * step, feeder: feeder as u16, region: Some(feeder as u16 % 2) }
        };
        let (start, rows) = (Instant::now(), (0..4_000_000).map(row).collect::<Vec<_>>());
        for (part, rows) in (0..).zip(rows.chunks(MAX_ROWS_PER_PART)) {
            cluster.request(Request::Stage { upload: 1, part, rows: rows.to_vec() }).unwrap();
        }
        let staged = start.elapsed();
        let reply = cluster.request(Request::Order(Order::Enrol { upload: 1, parts: 80 })).unwrap();
        let applied = start.elapsed();
        until("the roster arrives", || {
            cluster.seen().roster.as_ref().filter(|roster| roster.feeders().len() == 2400).map(drop)
        });
        println!(
            "{what}: staged after {staged:?}, applied {applied:?}, at a node {:?}; {reply:?}",
            start.elapsed()
        );
        rest(200);
        let terms = cluster.seen().overview.term;
        println!("  without a lease for {:?}; Raft's term is {terms}", gap(&cluster, start));
    }
}
