//! The one decision whether a window is `stale`, `final` or neither.
//!
//! Everything else only gathers evidence: [`crate::live::feeds`] of what the gateways have published, [`crate::Copies`] of
//! where the readings are, and history of what has been counted from sealed files.

use std::ops::Range;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::Totals;
use nordlicht_wire::Window;

use crate::window::chunk::Grade;
use crate::window::doubts::Doubts;

/// That of several feeders together is the least of theirs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Certainty {
    /// More may have been acked, or other devices enrolled, than is counted.
    Stale(StaleCause),
    /// It has every acked reading, and may get more.
    Open,
    /// It was counted from the sealed files of closed time.
    Final,
}

/// What is known of one feeder in one window, of any step.
pub struct Evidence<'a> {
    pub totals: Totals,
    /// Its devices, added up over the 200 ms windows.
    pub enrolled: u64,
    /// Why `enrolled` may be wrong.
    pub roster: Option<StaleCause>,
    /// The grade of the part that comes from history. [`Grade::Final`] if that is none.
    pub stored: Grade,
    /// Why the gateways can't give all readings of that part.
    pub lack: Option<StaleCause>,
    /// The part that comes from the gateways' streams.
    pub live: Option<Range<Window>>,
    pub doubts: &'a Doubts,
}

pub fn certainty(Evidence { totals, enrolled, roster, stored, lack, live, doubts }: Evidence) -> Certainty {
    // More devices than are enrolled means that the gateway has a newer roster than this node.
    let roster = roster.or((u64::from(totals.devices) > enrolled).then_some(StaleCause::Roster));
    let is_final = stored == Grade::Final && live.is_none();
    let uncounted = (stored < Grade::Open).then_some(StaleCause::NotCounted);
    let streams = live.into_iter().flat_map(|windows| doubts.causes(windows));
    // No absent disk can add to a window in which every device has reported for all of its time.
    let has_all = u64::from(totals.devices) == enrolled
        && u64::from(totals.eighths) == 8 * enrolled
        && totals.conflicts == 0;
    let is_disproved = |cause: &StaleCause| {
        has_all && matches!(cause, StaleCause::CopiesAway | StaleCause::Unconfirmed | StaleCause::NotCounted)
    };
    let causes = streams.chain(roster).chain(uncounted).chain(lack.filter(|_| stored != Grade::Final));
    match causes.filter(|cause| !is_disproved(cause)).min() {
        Some(cause) => Certainty::Stale(cause),
        None if is_final => Certainty::Final,
        None => Certainty::Open,
    }
}

#[cfg(test)]
mod tests {
    use StaleCause::*;

    use super::*;

    fn of(stored: Grade, causes: &[StaleCause], (devices, eighths): (u32, u32)) -> Certainty {
        let (mut doubts, windows) = (Doubts::default(), Window(5)..Window(6));
        causes.iter().for_each(|cause| doubts.add(*cause, windows.clone()));
        let totals = Totals { readings: devices, devices, eighths, ..Totals::default() };
        let live = (!causes.is_empty()).then_some(windows);
        certainty(Evidence { totals, enrolled: 10, roster: None, stored, lack: None, live, doubts: &doubts })
    }

    #[test]
    fn only_history_makes_a_window_final_and_the_most_lasting_cause_is_named() {
        let stored = [Grade::Stale, Grade::Open, Grade::Final].map(|grade| of(grade, &[], (9, 72)));
        assert_eq!(stored, [Certainty::Stale(NotCounted), Certainty::Open, Certainty::Final]);
        assert_eq!(of(Grade::Final, &[CatchingUp, Lost, Handover], (9, 72)), Certainty::Stale(Lost));
        assert_eq!(of(Grade::Final, &[], (11, 88)), Certainty::Stale(Roster));
    }

    #[test]
    fn an_absent_disk_casts_no_doubt_on_a_window_that_has_every_reading() {
        assert_eq!(of(Grade::Final, &[Unconfirmed, CopiesAway], (10, 80)), Certainty::Open);
        assert_eq!(of(Grade::Final, &[Lost], (10, 80)), Certainty::Stale(Lost));
        let lacks_a_fast_devices_second_reading = (10, 76);
        for short in [(9, 72), lacks_a_fast_devices_second_reading] {
            assert_eq!(of(Grade::Final, &[Unconfirmed], short), Certainty::Stale(Unconfirmed));
        }
    }
}
