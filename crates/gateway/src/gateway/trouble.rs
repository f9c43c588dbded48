//! Why a gateway's copies don't count, and what its operator should do.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Trouble {
    Unreadable,
    /// The log is ahead of a tentative time, which after a restore goes on from the backup's.
    TimeIsBehind,
    LogIsAhead,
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
