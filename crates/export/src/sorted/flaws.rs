//! Which times of which feeders may lack readings, and why.

use std::ops::Range;

use nordlicht_api::moment;
use nordlicht_api::reply::{Aggregate, StaleCause};
use nordlicht_wire::{FeederId, Window};

use crate::caveats::Caveat;
use crate::omissions::span;

/// Of several causes, the first of this list says most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cause {
    /// The coordinators have recorded a loss.
    Lost,
    /// Retention has deleted the readings, or the windows that they are checked against.
    Deleted,
    /// No running gateway has them, or no aggregator can vouch for the time.
    OutOfReach,
    /// The roster can't say whose they are, or a restore has undone an enrolment.
    Roster,
    /// Devices may still deliver readings.
    NotFinal,
    /// A loss nearby in its region, or a forced enrolment, keeps the feeder's windows from ever being counted, or from
    /// becoming final.
    Unchecked,
}

impl Cause {
    /// Why the window may lack readings, if it may.
    pub fn of(window: &Aggregate) -> Option<Self> {
        match window.stale_cause {
            Some(StaleCause::Lost) => Some(Self::Lost),
            _ if window.stale => Some(Self::OutOfReach),
            _ => (!window.is_final).then_some(Self::NotFinal),
        }
    }

    /// Whether waiting would not help.
    pub fn is_lasting(self) -> bool {
        matches!(self, Self::Lost | Self::Deleted | Self::Unchecked)
    }

    pub fn name(self) -> &'static str {
        ["lost", "deleted", "out_of_reach", "roster", "not_final", "unchecked"][self as usize]
    }

    pub fn caveat(self) -> Caveat {
        match self {
            Self::Lost | Self::OutOfReach => Caveat::Missing,
            Self::Deleted => Caveat::Deleted,
            Self::Roster => Caveat::DeviceUnsure,
            Self::NotFinal => Caveat::NotFinal,
            Self::Unchecked => Caveat::Unchecked,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Flaw {
    pub feeder: FeederId,
    pub windows: Range<Window>,
    pub cause: Cause,
    /// So many readings are known to be lacking. There may be more.
    pub readings: u64,
}

impl Flaw {
    pub fn json(&self) -> serde_json::Value {
        serde_json::json!({
            "feeder": self.feeder,
            "start": moment::text(self.windows.start.start_ms()),
            "end": moment::text(self.windows.end.start_ms()),
            "cause": self.cause.name(),
            "readings_at_least": self.readings,
        })
    }
}

impl std::fmt::Display for Flaw {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let time = span(self.windows.start.start_ms()..self.windows.end.start_ms());
        write!(formatter, "feeder {} may lack readings {time} ({})", self.feeder, self.cause.name())
    }
}

/// Joins those of one feeder and cause that adjoin or overlap. They end up in the order of their feeders.
pub fn join(flaws: &mut Vec<Flaw>) {
    flaws.sort_by_key(|flaw| (flaw.feeder, flaw.cause, flaw.windows.start));
    flaws.dedup_by(|next, last| {
        let goes_on =
            (next.feeder, next.cause) == (last.feeder, last.cause) && next.windows.start <= last.windows.end;
        if goes_on {
            last.windows.end = last.windows.end.max(next.windows.end);
            last.readings += next.readings;
        }
        goes_on
    });
}
