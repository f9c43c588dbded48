//! The windows for which an aggregator can't vouch, each with the reason.

use std::ops::Range;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::ranges::{hull, overlap};
use nordlicht_wire::Window;

/// It is empty, and takes no memory, while all is well.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Doubts(Vec<(StaleCause, Range<Window>)>);

impl Doubts {
    pub fn add(&mut self, cause: StaleCause, windows: Range<Window>) {
        match self.0.iter_mut().find(|(known, old)| *known == cause && overlap(old, &windows)) {
            _ if windows.is_empty() => {}
            Some((_, old)) => *old = hull(old, &windows),
            None => self.0.push((cause, windows)),
        }
    }

    pub fn add_all(&mut self, other: &Self) {
        other.0.iter().for_each(|(cause, windows)| self.add(*cause, windows.clone()));
    }

    /// The two agree on every window before this one.
    pub fn first_difference(&self, other: &Self) -> Window {
        let unshared = |ours: &Self, theirs: &Self| {
            ours.0
                .iter()
                .filter(|it| !theirs.0.contains(it))
                .map(|(_, windows)| windows.start)
                .fold(Window::NEVER, Window::min)
        };
        unshared(self, other).min(unshared(other, self))
    }

    /// Those that concern any of `windows`.
    pub fn causes(&self, windows: Range<Window>) -> impl Iterator<Item = StaleCause> {
        self.0.iter().filter(move |(_, own)| overlap(own, &windows)).map(|(cause, _)| *cause)
    }

    pub fn of(&self, window: Window) -> impl Iterator<Item = StaleCause> {
        self.causes(window..window.plus(1))
    }

    /// Whether the gateways have yet to publish this window again.
    pub fn awaits_refill(&self, window: Window) -> bool {
        self.of(window).any(|cause| cause == StaleCause::CatchingUp)
    }

    /// Whether all that running gateways have published from `horizon` on has arrived, so that no other aggregator can
    /// know more.
    pub fn is_in_touch(&self, horizon: Window) -> bool {
        self.0.iter().all(|(cause, windows)| match cause {
            StaleCause::CatchingUp => windows.end <= horizon,
            StaleCause::GatewayUnheard | StaleCause::Handover | StaleCause::CutOff => false,
            _ => true,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubt_that_moves_or_ends_changes_no_window_before_its_start() {
        let unheard = |from| (StaleCause::GatewayUnheard, Window(from)..Window::NEVER);
        let lost = (StaleCause::Lost, Window(3)..Window(5));
        let before = Doubts(vec![lost.clone(), unheard(20)]);
        for (after, first) in [
            (before.0.clone(), Window::NEVER),
            (vec![unheard(21), lost], Window(20)),
            (vec![unheard(20)], Window(3)),
        ] {
            let after = Doubts(after);
            assert_eq!([before.first_difference(&after), after.first_difference(&before)], [first; 2]);
        }
    }
}
