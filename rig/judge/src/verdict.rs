//! Runs every check, and puts the results together.

use nordlicht_record::devices::{Summary, Wait};
use nordlicht_record::{Micros, Record, Run, SECOND};

use crate::aggregates::{Aggregates, Coverage};
use crate::edges::{self, Unscored};
use crate::findings::{Findings, Kind, grouped};
use crate::frequency::TrueFrequency;
use crate::health::Health;
use crate::leases::Leases;
use crate::past::Past;
use crate::report::DEADLINE;
use crate::spans::Spans;
use crate::tracking::{self, Following};
use crate::windows::Windows;
use crate::{
    Edge, Figure, Grid, Report, claims, complete, holds, lag, limits, recovery, storage, throughput, usage,
    wrong_way,
};

/// How many equal stretches the charts divide the scenario into.
const STRETCHES: Micros = 1000;

/// Displays as the summary that ends a drill.
#[derive(Clone, Debug)]
pub struct Verdict {
    pub report: Report,
    pub findings: Findings,
    pub(crate) title: String,
    pub(crate) unscored: Vec<Unscored>,
    /// If the drill is void: the edges over the simulator's threads that were on time.
    pub(crate) punctual_edges: Vec<Edge>,
    pub(crate) sampled_per_s: u64,
    /// When only `safe` was judged.
    pub(crate) short: Spans,
    /// How far two hosts' times may disagree.
    pub(crate) clock_error: Micros,
    pub(crate) fsyncs_witnessed: bool,
    pub(crate) course: Course,
}

/// The drill over time, for its charts.
#[derive(Clone, Debug)]
pub(crate) struct Course {
    pub frequency: Vec<Grid>,
    pub following: Vec<Following>,
    pub coverage: Vec<Coverage>,
    pub offered: Vec<(Micros, u64)>,
}

impl Verdict {
    /// 0 if all is well, 1 for a broken promise, and 3 for a void drill that is safe.
    pub fn exit_code(&self) -> u8 {
        match self.report {
            Report { safe: false, .. } => 1,
            Report { void: true, .. } => 3,
            Report { live: true, on_time: true, .. } => 0,
            _ => 1,
        }
    }
}

/// Judges a record whose times are on the scenario's clock. Fails if evidence is missing.
pub fn judge(record: &Record) -> anyhow::Result<Verdict> {
    complete::check(record)?;
    let run = &record.run;
    let (health, leases) = (Health::of(record), Leases::of(record));
    let (windows, truth) = (Windows::of(record), TrueFrequency::of(record));
    let aggregates = Aggregates::of(record, &windows);
    let (past, clock_error) = (Past::of(record), clock_error(record));

    let lag = throughput::waits(record, Wait::Lag);
    let void = lag.percentile(99).is_some_and(|p99| p99 > Summary::LATE_ABOVE);
    // A simulator that stalls reads commands late, which must not make a void drill look unsafe.
    let stall = lag.percentile(100).filter(|_| void).unwrap_or(0);

    let mut findings = Findings::default();
    let evidence = storage::check(record, &windows, &health, &past, clock_error, &mut findings);
    claims::check(record, &health, evidence, stall + clock_error, &mut findings);
    past.check_minutes(health.can_settle(throughput::ended(record)), &mut findings);
    aggregates.check(&health, void, &mut findings);
    leases.check(record, clock_error, &mut findings);
    holds::check(record, &health, &leases, &truth, stall, &mut findings);
    let wrong_way = wrong_way::check(record, stall, &mut findings);
    throughput::check(record, &windows, &health, &mut findings);
    let overload = limits::check(record, &windows, &mut findings);
    check_run(record, &mut findings);

    let (edges, unscored) = edges::score(record, &health, &leases);
    let loop_p99_ms = edges.iter().map(|edge| edge.p99_ms.0).reduce(f64::max).map(Figure);
    let lag_p99_ms = lag::score(record, &health, &leases, &truth).percentile(99).map(Figure::ms);
    let following = tracking::follow(record, &truth, STRETCHES as usize);
    let readings = throughput::readings(record, &windows);
    let drain = recovery::backlog_drain(record, &health, readings.unacked);
    let recovery = recovery::figures(record, &windows, &health, drain);
    recovery::check(run, &recovery, drain, &mut findings);

    let report = Report {
        safe: findings.iter().all(|(kind, _)| !kind.breaks_safety()),
        violations: findings.violations(),
        live: findings.iter().all(|(kind, _)| kind.breaks_safety()),
        on_time: loop_p99_ms.into_iter().chain(lag_p99_ms).all(|p99| p99 <= Figure::ms(DEADLINE)),
        void,
        simulator_lag_p99_ms: lag.percentile(99).map(Figure::ms),
        edges,
        loop_p99_ms,
        lag_p99_ms,
        wrong_way_ms: Figure::ms(wrong_way).0,
        tracking: tracking::share(&following),
        takeover_ms: leases.takeover(record, &health).map(Figure::ms),
        over_limit_s: Figure::seconds(overload).0,
        needless_reversions: findings.count(Kind::NeedlessReversions),
        readings,
        window_age_p99_ms: aggregates.ages().percentile(99).map(Figure::ms),
        backlog_drain_s: drain.map(Figure::seconds),
        recovery,
        one_copy_s: Figure::seconds(claims::longest_on_one_copy(record)),
        copied_bytes: storage::copied_bytes(record, readings.bytes_each) + past.copied_bytes(),
        history_bytes: past.bytes(),
        server_peak_rss_mb: run.processes.iter().map(|process| process.peak_rss_mb).reduce(f64::max),
        gateway_growth_mb: usage::gateway_growth_mb(run),
        cores: usage::cores(run),
        grid: truth.range(0, run.duration_us()),
    };
    let border = |stretch| stretch * run.duration_us() / STRETCHES;
    let course = Course {
        frequency: (0..STRETCHES)
            .map(|stretch| truth.range(border(stretch), border(stretch + 1) - 1))
            .collect(),
        following,
        coverage: aggregates.coverage(),
        offered: throughput::offered(record).into_iter().collect(),
    };
    Ok(Verdict {
        report,
        findings,
        title: title(run),
        unscored,
        punctual_edges: if void { edges::score_punctual(record, &health, &leases) } else { Vec::new() },
        sampled_per_s: (readings.sampled as f64 * SECOND as f64 / run.duration_us() as f64) as u64,
        short: health.short,
        clock_error,
        fsyncs_witnessed: record.disks.iter().all(|disk| disk.witnessed),
        course,
    })
}

/// The two largest errors together, since a comparison involves two hosts.
fn clock_error(record: &Record) -> Micros {
    let mut errors: Vec<_> = record.run.hosts.values().map(|host| host.error_us.max(0)).collect();
    errors.sort_unstable();
    if errors.len() < 2 { 0 } else { errors.iter().rev().take(2).sum() }
}

fn check_run(record: &Record, findings: &mut Findings) {
    for crash in &record.run.crashes {
        findings.add(Kind::Crashes, 1, crash.at_us, || format!("{}: {}", crash.node, crash.cause));
    }
    for fault in &record.run.faults {
        if let Some(cause) = &fault.failed {
            findings.add(Kind::FailedFaults, 1, fault.at_us, || format!("{}: {cause}", fault.action));
        }
    }
}

pub fn title(run: &Run) -> String {
    let devices = run.feeders.iter().map(|feeder| u64::from(feeder.devices)).sum();
    format!("{}: {} devices for {} s, seed {}", run.name, grouped(devices), run.duration_s, run.seed)
}
