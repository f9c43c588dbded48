//! Whether the gateway's disk is seen to work. Its copies count only while it is.

use nordlicht_core::Mono;

use crate::disk::Read;

/// In beats of 50 ms, and not in time, since a process that was paused has not waited for its disk.
const LOOK_EVERY: u32 = 10;
const HUNG_AFTER: u32 = 100;

#[derive(Default)]
pub struct DiskHealth {
    /// Since the last look was asked for.
    beats: u32,
    is_looking: bool,
    has_asked: bool,
    has_failed: bool,
    /// As the operator was last told.
    pub trouble: Option<Trouble>,
}

impl DiskHealth {
    pub fn beat(&mut self, now: Mono) -> Option<Read> {
        self.beats = self.beats.saturating_add(1);
        (!self.is_looking && (self.beats >= LOOK_EVERY || !self.has_asked)).then(|| {
            (self.beats, self.is_looking, self.has_asked) = (0, true, true);
            Read::Look(now)
        })
    }

    pub fn on_looked(&mut self, works: bool) {
        (self.is_looking, self.has_failed) = (false, !works);
    }

    pub fn is_unreadable(&self) -> bool {
        self.has_failed || self.is_looking && self.beats >= HUNG_AFTER
    }
}

/// Why a gateway's copies don't count, and what its operator should do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Unreadable,
    /// The log is ahead of a tentative time, which after a restore goes on from the backup's.
    TimeIsBehind,
    LogIsAhead,
    /// See [`crate::saved_roster::Standing::Foreign`].
    ForeignRoster,
}

impl Trouble {
    pub fn of(is_unreadable: bool, is_ahead: bool, time_is_sure: bool) -> Option<Self> {
        match is_ahead {
            true if time_is_sure => Some(Self::LogIsAhead),
            true => Some(Self::TimeIsBehind),
            false => is_unreadable.then_some(Self::Unreadable),
        }
    }

    pub fn advice(self) -> &'static str {
        match self {
            Self::Unreadable => "can't read the disk, so its copies don't count",
            Self::TimeIsBehind => {
                "the log is later than the cluster's tentative time, so its copies count only once a device is \
                 heard; keep this folder"
            }
            Self::ForeignRoster => {
                "the saved roster has enrolments that the cluster's lacks, so the log's readings could go to other \
                 devices, and this gateway serves none; set its folder aside, and start it on an empty one"
            }
            Self::LogIsAhead => {
                "the log was trimmed by a clock that was ahead, and would drop new readings; start on an empty folder"
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sure_time_condemns_a_log() {
        let condemns = |is_sure| Trouble::of(false, true, is_sure).unwrap().advice().contains("empty folder");
        assert_eq!([false, true].map(condemns), [false, true]);
    }
}
