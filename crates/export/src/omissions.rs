//! What an export or a report can't vouch for. A lack fails the export, unless `--allow-missing` makes it a caveat.

use std::ops::Range;

use anyhow::{Result, bail};
use indicatif::HumanCount;
use nordlicht_api::moment;
use nordlicht_api::reply::{Aggregate, Gap, GapCause, StaleCause};
use nordlicht_core::ranges::merged;

use crate::caveats::{Caveat, Caveats};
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
    /// Those that don't count some readings of their time. They fail nothing either.
    late: u64,
    /// Windows to which devices may still add readings.
    not_final: u64,
    /// The devices that those windows lack, counted once for each window.
    pub unheard: u64,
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
            self.late += u64::from(window.late);
            if !window.is_final {
                self.not_final += 1;
                self.unheard += window.enrolled.saturating_sub(window.devices);
            }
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
        self.late += other.late;
        self.not_final += other.not_final;
        self.unheard += other.unheard;
        self.gaps.extend(other.gaps);
    }

    /// Marks the rows that are written from now on.
    pub fn mark(&self, caveats: &Caveats) {
        let counts = [
            (self.not_final, Caveat::NotFinal),
            (self.stale, Caveat::Stale),
            (self.late, Caveat::Late),
            (self.time_unsure, Caveat::TimeUnsure),
        ];
        let of_windows = counts.into_iter().filter(|(count, _)| *count > 0).map(|(_, caveat)| caveat);
        let of_gaps = self.gaps.iter().filter_map(|gap| caveat_of(gap.cause));
        of_windows.chain(of_gaps).for_each(|caveat| caveats.mark(caveat));
    }

    /// Adds one line for each cause.
    pub fn explain(&self, caveats: &Caveats) {
        self.mark(caveats);
        for cause in [GapCause::Off, GapCause::Deleted, GapCause::Unknown] {
            let times = merged(self.gaps.iter().filter(|it| it.cause == cause).map(|it| (it.from, it.to)));
            let Some(&(from, to)) = times.last() else { continue };
            let (why, count, last) = (explain(cause), times.len(), span(from..to));
            let line = format!("windows are left out, since {why}. Gaps: {count}, the last {last}");
            match caveat_of(cause) {
                Some(caveat) => caveats.warn(caveat, &line),
                None => caveats.note(&line),
            }
        }
        for (count, caveat, what) in [
            (self.stale, Caveat::Stale, "`stale`: more may be saved than any aggregator has counted"),
            (
                self.late,
                Caveat::Late,
                "`late`: readings of their time turned up after they were closed, and are not counted",
            ),
            (
                self.time_unsure,
                Caveat::TimeUnsure,
                "`time_unsure`: they and their readings may have the wrong dates",
            ),
        ] {
            if count > 0 {
                caveats.warn(caveat, &format!("{} windows are {what}", HumanCount(count)));
            }
        }
        if self.not_final > 0 {
            caveats.note(&format!(
                "{} windows are not `final`, so devices may still add readings. That ends within half an hour",
                HumanCount(self.not_final)
            ));
        }
    }
}

fn caveat_of(cause: GapCause) -> Option<Caveat> {
    match cause {
        GapCause::Off => None,
        GapCause::Deleted => Some(Caveat::Deleted),
        GapCause::Unknown => Some(Caveat::Missing),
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
