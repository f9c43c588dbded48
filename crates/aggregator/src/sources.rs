//! Whose answers about a region this aggregator has passed on, so that no revision that it gives ever falls.
//!
//! One owner's revisions never fall, so it stays with one. Another knows at least as much if it is in touch with the
//! gateways, and their messages have had time to arrive. If it is not, it is believed only of newer windows.

use std::collections::BTreeMap;

use nordlicht_core::ClusterTime;
use nordlicht_wire::Window;

/// How much later than one owner another may get the same message, unless it is out of touch.
const LAG_US: u64 = 200_000;

#[derive(Clone, Copy, Default)]
struct Source {
    /// The time of the newest view that was passed on.
    used: ClusterTime,
    /// The same of views that were in touch.
    in_touch: ClusterTime,
}

#[derive(Clone)]
pub struct Sources(BTreeMap<u16, Source>);

impl Sources {
    /// An earlier life of aggregator `me` may have given anything before it `started`.
    pub fn new(me: u16, started: Window) -> Self {
        Self([(me, Source { used: ClusterTime(started.end_ms() * 1000), ..Source::default() })].into())
    }

    /// The owner with the latest is asked first.
    pub fn last_used(&self, owner: u16) -> ClusterTime {
        self.0.get(&owner).map_or(ClusterTime(0), |source| source.used)
    }

    /// The oldest view of this owner that may answer.
    pub fn not_before(&self, owner: u16) -> ClusterTime {
        ClusterTime(self.others_used(Some(owner)).0 + LAG_US)
    }

    /// Notes that an answer is passed on. Returns the last window of which more may have been given than it has.
    pub fn on_used(&mut self, owner: u16, time: ClusterTime, is_in_touch: bool) -> Option<Window> {
        let others = self.others_used(Some(owner));
        let source = self.0.entry(owner).or_default();
        source.used = source.used.max(time);
        if is_in_touch {
            source.in_touch = source.in_touch.max(time);
        }
        (!is_in_touch && source.in_touch <= others).then(|| others.window())
    }

    /// The last window of which anything may have been given.
    pub fn given_until(&self) -> Window {
        self.others_used(None).window()
    }

    fn others_used(&self, than: Option<u16>) -> ClusterTime {
        let others = self.0.iter().filter(|(owner, _)| Some(**owner) != than);
        others.map(|(_, source)| source.used).max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_owner_that_is_out_of_touch_is_believed_only_of_what_no_other_has_given() {
        let (mut sources, at) = (Sources::new(9, Window(4)), |seconds: u64| ClusterTime(seconds * 1_000_000));
        assert_eq!(sources.on_used(0, at(2), false), Some(Window(5)), "an earlier life may have known more");
        assert_eq!(sources.on_used(0, at(3), true), None);
        assert_eq!(sources.on_used(0, at(4), false), None, "its own revisions don't fall");
        assert!(sources.not_before(1) > at(4) && sources.not_before(0) < at(2));

        assert_eq!(sources.on_used(1, at(5), false), Some(at(4).window()));
        assert_eq!(sources.on_used(0, at(6), false), Some(at(5).window()));
        assert_eq!(sources.on_used(1, at(7), true), None);
        assert_eq!((sources.on_used(1, at(8), false), sources.given_until()), (None, at(8).window()));
    }
}
