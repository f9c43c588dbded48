//! What a follower can't deliver, or has delivered with dates that may be wrong. It says so on standard error, and in a file that outlasts it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::OpenOptions;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

use nordlicht_api::moment;
use nordlicht_core::ranges::merged;
use nordlicht_runtime::files::OWNER_ONLY;
use nordlicht_wire::Window;

pub const NAME: &str = "gaps.csv";

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    Expired,
    Lost,
    Undone,
    Unchecked,
    Forced,
    TimeUnsure,
}

impl Cause {
    fn words(self) -> (&'static str, &'static str) {
        match self {
            Self::Expired => ("expired", "retention had deleted that time before the follower came to it"),
            Self::Lost => ("lost", "the cluster has lost readings of that time, or may have"),
            Self::Undone => ("undone", "a restore has undone that time, or the enrolment of some devices"),
            Self::Unchecked => ("unchecked", "no window is left to count that time's readings against"),
            Self::Forced => {
                ("forced", "a forced enrolment has left that time stale, and may have doubled readings")
            }
            Self::TimeUnsure => {
                ("time_unsure", "the cluster has noticed only now that its clocks may be wrong")
            }
        }
    }
}

/// For each cause and feeder or region, the times that may be incomplete.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Gaps(BTreeMap<(Cause, u16), Vec<(Window, Window)>>);

impl Gaps {
    pub fn add(&mut self, cause: Cause, id: u16, windows: Range<Window>) {
        let times = self.0.entry((cause, id)).or_default();
        *times = merged(times.iter().copied().chain([(windows.start, windows.end)]));
    }

    pub fn join(&mut self, other: Self) {
        for ((cause, id), times) in other.0 {
            times.into_iter().for_each(|(from, to)| self.add(cause, id, from..to));
        }
    }

    /// Leaves out what lies before `first`. A gap that goes on from where the last has `ended` gets no new warning.
    pub fn report(self, first: Window, path: &Path, ended: &mut Option<(Cause, Window)>) -> io::Result<()> {
        let mut rows = BTreeMap::<_, BTreeSet<u16>>::new();
        for ((cause, id), times) in self.0 {
            for (from, to) in times.into_iter().filter(|(_, to)| *to > first) {
                rows.entry((from.max(first), to, cause)).or_default().insert(id);
            }
        }
        if rows.is_empty() {
            return Ok(());
        }
        let mut file = OpenOptions::new().append(true).create(true).mode(OWNER_ONLY).open(path)?;
        let before = file.metadata()?.len();
        let mut text = String::from(if before == 0 { "from,to,cause,ids\n" } else { "" });
        for ((from, to, cause), ids) in rows {
            let goes_on = ended.replace((cause, to)) == Some((cause, from));
            let ([from, to], (word, why)) = ([from, to].map(|it| moment::text(it.start_ms())), cause.words());
            // A follower learns of each unsure time anew at its start.
            if cause == Cause::TimeUnsure && has_row(path, &from, word)? {
                continue;
            }
            if !goes_on {
                let flaw = if cause == Cause::TimeUnsure { "misdated" } else { "missing" };
                eprintln!("warning: rows from {from} on may be {flaw}: {why}. {} says which", path.display());
            }
            text +=
                &format!("{from},{to},{word},{}\n", Vec::from_iter(ids.iter().map(u16::to_string)).join(" "));
        }
        file.write_all(text.as_bytes()).inspect_err(|_| drop(file.set_len(before)))?;
        file.sync_all()
    }
}

fn has_row(path: &Path, from: &str, cause: &str) -> io::Result<bool> {
    let text = std::fs::read(path)?;
    Ok(String::from_utf8_lossy(&text).lines().any(|row| row.starts_with(from) && row.contains(cause)))
}
