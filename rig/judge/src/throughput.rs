//! The readings' figures: how many, how fast, at what cost, and whether the backlog drained.

use std::collections::BTreeMap;

use nordlicht_record::devices::{Summary, Wait};
use nordlicht_record::{Micros, Process, Record, SECOND};

use crate::findings::{Findings, Kind, place};
use crate::health::Health;
use crate::percentile::Times;
use crate::windows::{Account, Windows};
use crate::{Figure, Readings};

/// When the last simulator stopped watching.
pub fn ended(record: &Record) -> Micros {
    record.parts.iter().map(|part| part.summary.ended_us).max().unwrap_or(0)
}

pub fn waits(record: &Record, wait: Wait) -> Times {
    let rows = record.parts.iter().flat_map(|part| &part.delays).filter(|row| row.wait == wait);
    rows.map(|row| (row.up_to_us, row.count)).collect()
}

/// Counts a reading that vanished from its device with no verdict, as well as one still held.
fn unacked(account: &Account) -> u64 {
    (account.sampled.readings - account.acked.readings - account.written_off).max(0).unsigned_abs()
}

pub fn check(record: &Record, windows: &Windows, health: &Health, findings: &mut Findings) {
    let can_drain = !health.no_saving.contains(ended(record));
    for (&(feeder, window), account) in &windows.accounts {
        findings.add(Kind::ValidRefused, account.refused_valid, account.start, || {
            format!("{}: {} valid readings were refused", place(feeder, window), account.refused_valid)
        });
        findings.add(Kind::Unacked, if can_drain { unacked(account) } else { 0 }, account.start, || {
            format!("{}: {} readings never got an ack", place(feeder, window), unacked(account))
        });
    }
}

pub fn readings(record: &Record, windows: &Windows) -> Readings {
    let total =
        |count: fn(&Summary) -> u64| record.parts.iter().map(|part| count(&part.summary)).sum::<u64>();
    let ratio = |over: f64, under: f64| (under > 0.0).then(|| over / under);
    let (sampled, acked) = (total(|summary| summary.sampled), total(|summary| summary.acked));
    let cpu_s = |processes: &[Process]| processes.iter().map(|process| process.cpu_s).sum();
    let offered = || record.parts.iter().flat_map(|part| &part.offered);
    let (frames, datagrams) = offered().fold((0, 0), |sum, row| (sum.0 + row.frames, sum.1 + row.datagrams));
    let (bytes, rows) = record.disks.iter().fold((0, 0), |sum, disk| (sum.0 + disk.bytes, sum.1 + disk.rows));
    Readings {
        sampled,
        acked,
        refused: total(|summary| summary.refused),
        unacked: windows.accounts.values().map(unacked).sum(),
        acked_per_s: acked as f64 / record.run.duration_s,
        peak_offered_per_s: peak_offered(record),
        per_datagram: ratio(frames as f64, datagrams as f64),
        ack_p99_ms: waits(record, Wait::Ack).percentile(99).map(Figure::ms),
        bytes_each: ratio(bytes as f64, rows as f64),
        per_server_cpu_s: ratio(acked as f64, cpu_s(&record.run.processes)),
        per_simulator_cpu_s: ratio(sampled as f64, cpu_s(&record.run.simulators)),
    }
}

/// Frames sent to the gateways, by the start of each 100 ms.
pub fn offered(record: &Record) -> BTreeMap<Micros, u64> {
    let mut frames = BTreeMap::new();
    for row in record.parts.iter().flat_map(|part| &part.offered) {
        *frames.entry(row.from_us).or_default() += row.frames;
    }
    frames
}

fn peak_offered(record: &Record) -> u64 {
    let frames = offered(record);
    let in_second = |from: &Micros| frames.range(*from..from + SECOND).map(|(_, frames)| frames).sum();
    frames.keys().map(in_second).max().unwrap_or(0)
}
