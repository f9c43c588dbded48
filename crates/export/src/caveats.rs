//! The reasons why an exported file may lack something, or be wrong. The file itself names them.

use std::collections::BTreeSet;
use std::sync::{Arc, Mutex, MutexGuard};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Caveat {
    /// Devices may still deliver readings of the range.
    NotFinal,
    /// More may be saved than the windows count.
    Stale,
    /// Readings that no window counts turned up after the windows were closed.
    Late,
    /// Retention has deleted a part of the range.
    Deleted,
    /// A part of the range is lost, or only on nodes that are down.
    Missing,
    /// No window is left to check some readings against.
    Unchecked,
    /// The roster can't say for certain whose some readings are.
    DeviceUnsure,
    /// The log of commands has a gap.
    CommandsMissing,
    /// The file ends before the end that was asked for.
    EndsEarly,
    /// Dates may be wrong.
    TimeUnsure,
}

impl Caveat {
    pub fn word(self) -> &'static str {
        match self {
            Self::NotFinal => "not_final",
            Self::Stale => "stale",
            Self::Late => "late",
            Self::Deleted => "deleted",
            Self::Missing => "missing",
            Self::Unchecked => "unchecked",
            Self::DeviceUnsure => "device_unsure",
            Self::CommandsMissing => "commands_missing",
            Self::EndsEarly => "ends_early",
            Self::TimeUnsure => "time_unsure",
        }
    }
}

/// The caveats of one file. Clones share them.
#[derive(Clone, Default)]
pub struct Caveats(Arc<Mutex<Found>>);

#[derive(Default)]
struct Found {
    kinds: BTreeSet<Caveat>,
    lines: Vec<String>,
}

impl Caveats {
    /// The name of every table's last column, and of the key in a Parquet file's metadata.
    pub const NAME: &str = "caveats";

    fn found(&self) -> MutexGuard<'_, Found> {
        self.0.lock().expect("no thread panics while it notes a caveat")
    }

    /// Puts the caveat into the rows that are written from now on. Its explanation can follow once all is counted.
    pub fn mark(&self, caveat: Caveat) {
        self.found().kinds.insert(caveat);
    }

    pub fn mark_if(&self, applies: bool, caveat: Caveat) {
        if applies {
            self.mark(caveat);
        }
    }

    pub fn warn(&self, caveat: Caveat, explanation: &str) {
        self.mark(caveat);
        self.found().lines.push(format!("warning: {explanation}"));
    }

    /// For what is usual, or no lack at all.
    pub fn note(&self, explanation: &str) {
        self.found().lines.push(format!("note: {explanation}"));
    }

    /// One word for each caveat, with spaces between them. None if the file is whole.
    pub fn words(&self) -> Option<String> {
        let words = Vec::from_iter(self.found().kinds.iter().map(|caveat| caveat.word()));
        (!words.is_empty()).then(|| words.join(" "))
    }

    /// The warnings and notes.
    pub fn lines(&self) -> Vec<String> {
        self.found().lines.clone()
    }

    pub fn print(&self) {
        self.lines().iter().for_each(|line| eprintln!("{line}"));
    }
}
