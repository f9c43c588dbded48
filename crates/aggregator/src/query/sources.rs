//! Whose answers about a region this aggregator has passed on, so that no revision that it gives ever falls.
//!
//! One owner's revisions never fall, so it stays with one. Another knows at least as much if it is in touch with the
//! gateways, and their messages have had time to arrive. If it is not, it is believed only of newer windows.

use std::collections::BTreeMap;

use nordlicht_core::ClusterTime;
use nordlicht_wire::Window;

use crate::query::Part;

/// How much later than one owner another may get the same message, unless it is out of touch.
const LAG_US: u64 = 200_000;

#[derive(Clone, Copy, Default)]
struct Source {
    /// The time of the newest view that was passed on.
    used: ClusterTime,
    /// The same of views that were in touch.
    in_touch: ClusterTime,
    /// The last window that was passed on.
    given: Window,
}

#[derive(Clone)]
pub struct Sources(BTreeMap<u16, Source>);

impl Sources {
    /// An earlier life of aggregator `me` may have given anything before it `started`.
    pub fn new(me: u16, started: Window) -> Self {
        let used = ClusterTime(started.end_ms() * 1000);
        Self([(me, Source { used, given: started, ..Source::default() })].into())
    }

    /// The owner with the latest is asked first.
    pub fn last_used(&self, owner: u16) -> ClusterTime {
        self.0.get(&owner).map_or(ClusterTime(0), |source| source.used)
    }

    /// The oldest view of this owner that may answer.
    pub fn not_before(&self, owner: u16) -> ClusterTime {
        ClusterTime(self.others(Some(owner)).used.0 + LAG_US)
    }

    /// Notes that an answer is passed on. Returns the last window of which more may have been given than it has.
    pub fn on_used(&mut self, owner: u16, part: &Part) -> Option<Window> {
        let others = self.others(Some(owner));
        let source = self.0.entry(owner).or_default();
        let ends = part.windows.windows.iter().map(|it| Window::of_ms(it.window_end).minus(1));
        (source.used, source.given) = (source.used.max(part.time), ends.fold(source.given, Window::max));
        if part.is_best {
            source.in_touch = source.in_touch.max(part.time);
        }
        (!part.is_best && source.in_touch <= others.used).then_some(others.given)
    }

    /// The last window of which anything may have been given.
    pub fn given_until(&self) -> Window {
        self.others(None).given
    }

    /// All but one owner together.
    fn others(&self, than: Option<u16>) -> Source {
        let others = self.0.iter().filter(|(owner, _)| Some(**owner) != than);
        others.fold(Source::default(), |all, (_, it)| Source {
            used: all.used.max(it.used),
            in_touch: all.in_touch.max(it.in_touch),
            given: all.given.max(it.given),
        })
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_api::reply::Aggregate;

    use super::*;

    fn at(seconds: u64) -> ClusterTime {
        ClusterTime(seconds * 1_000_000)
    }

    /// The window that is current then.
    fn current(seconds: u64) -> Window {
        at(seconds).window().minus(4)
    }

    fn part(seconds: u64, is_best: bool) -> Part {
        let mut part = Part { time: at(seconds), is_best, ..Part::default() };
        part.windows
            .windows
            .push(Aggregate { window_end: current(seconds).end_ms(), ..Aggregate::default() });
        part
    }

    #[test]
    fn an_owner_that_is_out_of_touch_is_believed_only_of_what_no_other_has_given() {
        let mut sources = Sources::new(9, Window(4));
        assert_eq!(
            sources.on_used(0, &part(2, false)),
            Some(Window(4)),
            "an earlier life may have known more"
        );
        assert_eq!(sources.on_used(0, &part(3, true)), None);
        assert_eq!(sources.on_used(0, &part(4, false)), None, "its own revisions don't fall");
        assert!(sources.not_before(1) > at(4) && sources.not_before(0) < at(2));

        assert_eq!(sources.on_used(1, &part(5, false)), Some(current(4)));
        assert_eq!(sources.on_used(0, &part(6, false)), Some(current(5)));
        assert_eq!(sources.on_used(1, &part(7, true)), None);
        assert_eq!(sources.on_used(1, &part(8, false)), None);
    }

    #[test]
    fn the_next_window_is_not_held_back_when_the_last_owner_dies() {
        let mut sources = Sources::new(9, Window(4));
        sources.on_used(0, &part(8, true));
        assert_eq!(sources.given_until(), current(8));
    }
}
