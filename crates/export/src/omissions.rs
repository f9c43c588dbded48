//! What an export or a report can't vouch for. It fails on that, or with `--allow-missing` warns of it.

use std::ops::Range;

use anyhow::{Result, bail};
use indicatif::HumanCount;
use nordlicht_api::moment;
use nordlicht_api::reply::{Aggregate, Gap, GapCause, StaleCause};
use nordlicht_core::ranges::merged;

use crate::retry::Doubt;

const REMEDY: &str = "Give another range, or --allow-missing to write the rest";

#[derive(Default)]
pub struct Omissions {
    /// Those that adjoin are joined.
    pub gaps: Vec<Gap>,
    /// Windows that may lack readings.
    stale: u64,
    /// Those that are whole, but may have the wrong date. They fail nothing.
    time_unsure: u64,
}

pub fn span(Range { start, end }: Range<u64>) -> String {
    format!("from {} to {}", moment::text(start), moment::text(end))
}

pub fn explain(cause: GapCause) -> &'static str {
    match cause {
        GapCause::Off => "no reading was saved then",
        GapCause::Deleted => "retention has deleted them",
        GapCause::Unknown => "no aggregator in reach has them, and there may have been readings",
    }
}

/// Fails unless these windows and gaps show that nothing is lacking. `whose` is what the windows' ids number.
pub fn require_whole<'a>(
    whose: &str,
    mut windows: impl Iterator<Item = &'a Aggregate>,
    gaps: &[Gap],
) -> Result<()> {
    let lack = |cause| {
        let Gap { region, from, to, .. } = *gaps.iter().find(|gap| gap.cause == cause)?;
        Some(format!("region {region} lacks the windows {}: {}. {REMEDY}", span(from..to), explain(cause)))
    };
    if let Some(deleted) = lack(GapCause::Deleted) {
        bail!("{deleted}. Of windows and reports, a longer --step may still be whole");
    } else if let Some(unknown) = lack(GapCause::Unknown) {
        bail!(Doubt(unknown));
    } else if let Some(stale) = windows.find(|window| window.stale) {
        bail!(Doubt(format!(
            "the window of {whose} {} at {} is stale ({}): more may have been saved than any aggregator has counted. {REMEDY}",
            stale.id,
            moment::text(stale.window_start),
            stale.stale_cause.map_or("", StaleCause::name)
        )));
    }
    Ok(())
}

impl Omissions {
    pub fn add<'a>(&mut self, windows: impl Iterator<Item = &'a Aggregate>, gaps: &[Gap]) {
        for window in windows {
            self.stale += u64::from(window.stale);
            self.time_unsure += u64::from(window.time_unsure);
        }
        for gap in gaps {
            match self.gaps.iter_mut().rfind(|last| last.region == gap.region) {
                Some(last) if (last.to, last.cause) == (gap.from, gap.cause) => last.to = gap.to,
                _ => self.gaps.push(*gap),
            }
        }
    }

    pub fn join(&mut self, other: Self) {
        self.stale += other.stale;
        self.time_unsure += other.time_unsure;
        self.gaps.extend(other.gaps);
    }

    /// One line for each cause.
    pub fn warnings(&self) -> Vec<String> {
        let of_cause = |cause| {
            let times = merged(self.gaps.iter().filter(|it| it.cause == cause).map(|it| (it.from, it.to)));
            let (&(from, to), level) =
                (times.last()?, if cause == GapCause::Off { "note" } else { "warning" });
            let (why, count, last) = (explain(cause), times.len(), span(from..to));
            Some(format!("{level}: windows are left out, since {why}. Gaps: {count}, the last {last}"))
        };
        let marks = [
            (self.stale, "`stale`: more may be saved than any aggregator has counted"),
            (self.time_unsure, "`time_unsure`: they and their readings may have the wrong dates"),
        ];
        let marks = marks.into_iter().filter(|(count, _)| *count > 0);
        [GapCause::Off, GapCause::Deleted, GapCause::Unknown]
            .into_iter()
            .filter_map(of_cause)
            .chain(marks.map(|(count, what)| format!("warning: {} windows are {what}", HumanCount(count))))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_time_without_readings_may_be_left_out_and_only_deletion_is_not_waited_for() {
        let outcome = |stale, cause| {
            let window = Aggregate { stale, ..Aggregate::default() };
            let gap = Gap { region: 1, from: 1000, to: 2000, cause };
            require_whole("region", [window].iter(), &[gap]).map_err(|error| error.is::<Doubt>())
        };
        assert_eq!(outcome(false, GapCause::Off), Ok(()));
        assert_eq!(outcome(true, GapCause::Off), Err(true));
        assert_eq!(outcome(false, GapCause::Unknown), Err(true));
        assert_eq!(outcome(false, GapCause::Deleted), Err(false));
    }
}
