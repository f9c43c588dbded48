//! How the flow of acks came through the faults: what was acked meanwhile, and how soon all was well again.

use std::collections::BTreeMap;

use nordlicht_record::devices::Summary;
use nordlicht_record::{Micros, Record, Run, SECOND};

use crate::Figure;
use crate::findings::{Findings, Kind};
use crate::health::Health;
use crate::report::Recovery;
use crate::spans::Spans;
use crate::windows::{WINDOW, Windows};

/// A fault that is never undone ends when it starts.
fn last_fault(health: &Health) -> Option<Micros> {
    health.faults().map(|fault| fault.until_us.unwrap_or(fault.at_us)).max()
}

/// From the last fault's end until no reading older than 2 s is unacked.
pub fn backlog_drain(record: &Record, health: &Health, unacked: u64) -> Option<Micros> {
    let last_fault = last_fault(health)?;
    let rows = record.parts.iter().flat_map(|part| &part.overdue);
    let overdue: Spans = rows.map(|row| (row.from_us, row.until_us)).collect();
    // What the fault held up may not be 2 s old yet. Stretches that start later are the links' ordinary losses.
    let drained = overdue.iter().filter(|(from, _)| *from <= last_fault + 2 * SECOND).map(|(_, until)| until);
    Some(if unacked > 0 { Micros::MAX } else { drained.fold(last_fault, Micros::max) - last_fault })
}

pub fn figures(record: &Record, windows: &Windows, health: &Health, drain: Option<Micros>) -> Recovery {
    let mut acks: Vec<u64> = Vec::new();
    for part in &record.parts {
        acks.resize(acks.len().max(part.summary.acks_by_step.len()), 0);
        acks.iter_mut().zip(&part.summary.acks_by_step).for_each(|(sum, count)| *sum += count);
    }
    // Only while new readings come too, so that the rates compare with each other.
    let per_s = |from: Micros, until: Micros| {
        let step = |at: Micros| (at.clamp(0, record.run.duration_us()) / Summary::STEP) as usize;
        let steps = step(from)..step(until);
        let seconds = (steps.len() as Micros * Summary::STEP) as f64 / SECOND as f64;
        (!steps.is_empty()).then(|| steps.filter_map(|step| acks.get(step)).sum::<u64>() as f64 / seconds)
    };
    let calm_end = (record.run.calm_s * SECOND as f64) as Micros;
    Recovery {
        live_again_s: last_fault(health)
            .and_then(|end| live_again(record, windows, end))
            .map(Figure::seconds),
        drain_per_s: last_fault(health)
            .zip(drain)
            .and_then(|(end, drain)| per_s(end, end.saturating_add(drain))),
        goodput_share: last_fault(health).and_then(|end| Some(per_s(calm_end, end)? / per_s(0, calm_end)?)),
        goodput_per_s: acks
            .chunks((SECOND / Summary::STEP) as usize)
            .map(|steps| steps.iter().sum())
            .collect(),
    }
}

/// Holds the figures against what the scenario demands. One that could not be measured is a miss.
pub fn check(run: &Run, figures: &Recovery, drain: Option<Micros>, findings: &mut Findings) {
    let (demands, at_most, at_least) = (run.recovery, 1.0, -1.0);
    for (key, limit, sign, figure) in [
        ("live_again_s", demands.live_again_s, at_most, figures.live_again_s.map(|it| it.0)),
        ("drained_s", demands.drained_s, at_most, drain.map(|it| Figure::seconds(it).0)),
        ("goodput_share", demands.goodput_share, at_least, figures.goodput_share),
        ("growth_mb", demands.growth_mb, at_most, crate::usage::gateway_growth_mb(run)),
    ] {
        let Some(limit) = limit else { continue };
        let is_met = figure.is_some_and(|figure| sign * figure <= sign * limit);
        findings.add(Kind::PoorRecovery, u64::from(!is_met), run.duration_us(), || match figure {
            Some(figure) => format!("`{key}` is {figure:.2}, against {limit}"),
            None => format!("`{key}` could not be measured"),
        });
    }
}

/// From `fault_end` until the end of the last window in which over 1% of the readings waited too long for their acks.
fn live_again(record: &Record, windows: &Windows, fault_end: Micros) -> Option<Micros> {
    let mut counts: BTreeMap<u64, (i64, i64)> = BTreeMap::new();
    for row in record.parts.iter().flat_map(|part| &part.windows) {
        let (owed, prompt) = counts.entry(row.window).or_default();
        *owed += row.acked + i64::from(row.held);
        *prompt += row.acked - row.acked_late?;
    }
    let last = windows.judged.last().filter(|&&last| windows.start(last) >= fault_end)?;
    let is_late = |window: &&u64| counts.get(window).is_some_and(|(owed, prompt)| prompt * 100 < owed * 99);
    Some(match windows.judged.iter().rfind(is_late) {
        Some(window) if window == last => Micros::MAX,
        Some(&window) => (windows.start(window) + WINDOW - fault_end).max(0),
        None => 0,
    })
}
