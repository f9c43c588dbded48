//! Checks a drill's record against the promises. `docs/reference/judging.md` gives the rules.
//!
//! The judge reads nothing but the record. It uses no server's counters and none of their logic.

mod aggregates;
mod claims;
pub mod cli;
mod complete;
mod edges;
mod evidence;
mod findings;
mod frequency;
mod health;
mod holds;
mod html;
mod lag;
mod leases;
mod limits;
mod meters;
mod past;
mod percentile;
mod read_back;
mod recovery;
mod report;
mod spans;
mod staleness;
mod storage;
mod summary;
mod throughput;
mod tracking;
mod twins;
mod unsealed;
mod usage;
mod verdict;
mod windows;
mod wrong_way;

use std::path::Path;

use anyhow::Context;
pub use findings::{Finding, Findings, Kind};
use nordlicht_record::Record;
pub use read_back::{GatewayFolder, read_archive, read_back, read_sealed, read_unsealed};
pub use report::{Cores, Edge, Figure, Grid, Readings, Recovery, Report, Violations};
pub use verdict::{Verdict, judge};

/// Judges `dir/record`, and writes `report.json` and `report.html` into `dir`.
pub fn check(dir: &Path) -> anyhow::Result<Verdict> {
    let record = Record::load(&dir.join("record"))?;
    let verdict = judge(&record).with_context(|| format!("the record in {} is not whole", dir.display()))?;
    let json = serde_json::to_string_pretty(&verdict.report)? + "\n";
    for (name, text) in [("report.json", json), ("report.html", html::page(&record.run, &verdict))] {
        let path = dir.join(name);
        std::fs::write(&path, text).with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(verdict)
}
