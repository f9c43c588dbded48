//! What other nodes say of the time counts only as far as a second source bears it out, since any one may be stolen.

use nordlicht_core::{ClusterTime, Mono, NodeId, Role};

use super::{LONGEST_WAIT, Timekeeper, is_well_behind, median, possible, sorted};

impl Timekeeper {
    /// The time by the nodes that have outlived the coordinators.
    pub(super) fn by_survivors(&self, now: Mono) -> Option<ClusterTime> {
        let is_borne_out = |node: &NodeId, time: ClusterTime| {
            let others = self.survivors.iter().filter(|(other, _)| *other != node).map(|(_, it)| it);
            let guesses = self.guesses.values().map(|(_, guess)| guess);
            let mut all = others.chain(guesses).chain(self.device_clocks.values()).map(|it| it.at(now));
            // Relays and controllers tell devices the time, or date their commands, anyway.
            matches!(node.role, Role::Relay | Role::Controller)
                || all.any(|other| !is_well_behind(time, other) && !is_well_behind(other, time))
        };
        let sound = self.survivors.iter().filter(|(node, it)| is_borne_out(node, it.at(now)));
        median(&sorted(now, sound.map(|(_, it)| it))).or_else(|| {
            // If neither the wall clocks nor the devices can tell the time, a lone survivor is all there is.
            let walls_are_behind =
                self.guesses.values().all(|(_, it)| is_well_behind(it.at(now), self.not_before));
            let is_last_hope =
                walls_are_behind && self.no_device_clocks_since.is_some() && self.device_clocks.is_empty();
            median(possible(&sorted(now, self.survivors.values()), self.not_before)).filter(|_| is_last_hope)
        })
    }

    /// Where the saved readings end. Each acked one is on two gateways, so one alone is believed only so far beyond
    /// the others, the marks and the wall clocks.
    pub(super) fn saved_until(&self, now: Mono) -> Option<ClusterTime> {
        let mut ends = Vec::from_iter(self.saved.values().copied());
        ends.sort_unstable();
        let last = ends.pop()?;
        let guesses = self.guesses.values().map(|(_, guess)| guess.at(now));
        let known = ends.into_iter().chain(guesses).fold(self.not_before, ClusterTime::max);
        Some(last.min(ClusterTime(known.0.saturating_add(LONGEST_WAIT.as_micros() as u64))))
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::WallTime;

    use super::*;
    use crate::time::TimeMark;

    const TRUE: ClusterTime = ClusterTime(1_800_000_000_000_000);
    const YEAR_US: u64 = 365 * 86_400_000_000;
    const NOW: Mono = Mono(0);

    fn keeper(wall_us: u64) -> Timekeeper {
        let mark = TimeMark { not_before: ClusterTime(TRUE.0 - 5_000_000), ..TimeMark::default() };
        Timekeeper::new(0, NOW, WallTime(wall_us), mark)
    }

    #[test]
    fn one_gateway_or_aggregator_sets_no_time_by_itself() {
        for (role, lie) in [(Role::Gateway, TRUE.0 + YEAR_US), (Role::Aggregator, TRUE.0 - YEAR_US)] {
            let mut keeper = keeper(TRUE.0);
            keeper.expect_no_device_clocks(NOW);
            keeper.on_told(role.node(0), NOW, NOW, ClusterTime(lie), false);
            assert_eq!(keeper.by_survivors(NOW), None);
            keeper.on_told(role.node(1), NOW, NOW, TRUE, false);
            assert_eq!(keeper.by_survivors(NOW), Some(TRUE));
        }
    }

    #[test]
    fn a_lone_survivor_counts_when_nothing_else_has_the_time() {
        let mut keeper = keeper(TRUE.0 - YEAR_US);
        keeper.on_told(Role::Gateway.node(0), NOW, NOW, TRUE, false);
        assert_eq!(keeper.by_survivors(NOW), None);
        keeper.expect_no_device_clocks(NOW);
        assert_eq!(keeper.by_survivors(NOW), Some(TRUE));
    }

    #[test]
    fn slow_answers_count_once_no_quick_one_has_come_for_a_second() {
        let mut keeper = keeper(TRUE.0);
        let heard = [0, 500_000, 1_000_000].map(|asked| {
            let now = Mono(asked + 150_000);
            keeper.on_told(Role::Relay.node(0), Mono(asked), now, TRUE, false);
            keeper.by_survivors(now)
        });
        assert_eq!(heard, [None, None, Some(ClusterTime(TRUE.0 + 75_000))]);
    }

    #[test]
    fn it_takes_two_gateways_to_raise_the_floor_far() {
        let (mut keeper, far) = (keeper(TRUE.0), ClusterTime(TRUE.0 + YEAR_US));
        keeper.on_saved(Role::Gateway.node(0), far);
        assert_eq!(keeper.floor(NOW).0, TRUE.0 + LONGEST_WAIT.as_micros() as u64);
        keeper.on_saved(Role::Gateway.node(1), far);
        assert_eq!(keeper.floor(NOW), far);
    }
}
