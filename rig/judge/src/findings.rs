//! What went wrong: a count of each kind, and the first evidence for it.

use std::collections::BTreeMap;

use nordlicht_record::Micros;
use nordlicht_wire::FeederId;

use crate::Violations;

/// Up to `Crashes` these break `safe`, and the rest break `live`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    Lost,
    DoubleCounted,
    Invented,
    WrongTotals,
    WrongCoverage,
    DeposedApplied,
    OutOfOrderApplied,
    EpochReused,
    HeldPastLease,
    FalseActivations,
    WrongWay,
    FalseHealth,
    Crashes,
    Unpublished,
    LeftStale,
    NeedlesslyStale,
    Unreadable,
    ValidRefused,
    Unacked,
    NeedlessReversions,
    SilentAfterRestore,
    Overloads,
    PoorRecovery,
    FailedFaults,
}

impl Kind {
    pub fn breaks_safety(self) -> bool {
        self <= Self::Crashes
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Lost => "lost",
            Self::DoubleCounted => "double_counted",
            Self::Invented => "invented",
            Self::WrongTotals => "wrong_totals",
            Self::WrongCoverage => "wrong_coverage",
            Self::DeposedApplied => "deposed_applied",
            Self::OutOfOrderApplied => "out_of_order_applied",
            Self::EpochReused => "epoch_reused",
            Self::HeldPastLease => "held_past_lease",
            Self::FalseActivations => "false_activations",
            Self::WrongWay => "wrong_way",
            Self::FalseHealth => "false_health",
            Self::Crashes => "crashes",
            Self::Unpublished => "unpublished windows",
            Self::LeftStale => "windows left stale",
            Self::NeedlesslyStale => "needlessly stale answers",
            Self::Unreadable => "unreadable",
            Self::ValidRefused => "valid readings refused",
            Self::Unacked => "unacked",
            Self::NeedlessReversions => "needless_reversions",
            Self::SilentAfterRestore => "regions silent after a restore",
            Self::Overloads => "overloaded feeders",
            Self::PoorRecovery => "demands of `recovery` missed",
            Self::FailedFaults => "faults not carried out",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    pub count: u64,
    /// The time of the earliest case, which `evidence` describes.
    pub at: Micros,
    pub evidence: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Findings(BTreeMap<Kind, Finding>);

impl Findings {
    /// Does nothing if `count` is 0.
    pub(crate) fn add(&mut self, kind: Kind, count: u64, at: Micros, evidence: impl FnOnce() -> String) {
        if count == 0 {
            return;
        }
        let finding = self.0.entry(kind).or_insert(Finding { count: 0, at, evidence: String::new() });
        if finding.count == 0 || at < finding.at {
            (finding.at, finding.evidence) = (at, evidence());
        }
        finding.count = finding.count.saturating_add(count);
    }

    pub fn count(&self, kind: Kind) -> u64 {
        self.0.get(&kind).map_or(0, |finding| finding.count)
    }

    pub fn iter(&self) -> impl Iterator<Item = (Kind, &Finding)> {
        self.0.iter().map(|(kind, finding)| (*kind, finding))
    }

    pub(crate) fn violations(&self) -> Violations {
        Violations {
            lost: self.count(Kind::Lost),
            double_counted: self.count(Kind::DoubleCounted),
            invented: self.count(Kind::Invented),
            wrong_totals: self.count(Kind::WrongTotals),
            wrong_coverage: self.count(Kind::WrongCoverage),
            deposed_applied: self.count(Kind::DeposedApplied),
            out_of_order_applied: self.count(Kind::OutOfOrderApplied),
            epoch_reused: self.count(Kind::EpochReused),
            held_past_lease: self.count(Kind::HeldPastLease),
            false_activations: self.count(Kind::FalseActivations),
            wrong_way: self.count(Kind::WrongWay),
            false_health: self.count(Kind::FalseHealth),
            crashes: self.count(Kind::Crashes),
        }
    }
}

/// A time as evidence shows it.
pub(crate) fn clock(at: Micros) -> String {
    format!("{:.3} s", at as f64 / 1e6)
}

pub fn place(feeder: FeederId, window: u64) -> String {
    format!("feeder {feeder}, window {window}")
}

pub fn grouped(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}
