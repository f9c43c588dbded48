//! The windows for which an aggregator can't vouch, each with the reason.

use std::ops::{Index, Range};
use std::sync::Arc;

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

/// The doubts of each of a region's feeders, by its place. Most feeders share those of their owner.
#[derive(Clone, Debug)]
pub struct RegionDoubts {
    all: Vec<Doubts>,
    /// So many of those are shared. Each later one is a single feeder's.
    shared: usize,
    of_place: Arc<[u32]>,
}

impl RegionDoubts {
    /// Each feeder has those of `all` that `of_place` names.
    pub fn shared(all: Vec<Doubts>, of_place: Arc<[u32]>) -> Self {
        Self { shared: all.len(), all, of_place }
    }

    pub fn add(&mut self, place: usize, cause: StaleCause, windows: Range<Window>) {
        if windows.is_empty() {
            return;
        }
        if (self.of_place[place] as usize) < self.shared {
            self.all.push(self[place].clone());
            Arc::make_mut(&mut self.of_place)[place] = self.all.len() as u32 - 1;
        }
        self.all[self.of_place[place] as usize].add(cause, windows);
    }

    pub fn add_to_all(&mut self, cause: StaleCause, windows: Range<Window>) {
        self.all.iter_mut().for_each(|it| it.add(cause, windows.clone()));
    }

    /// Between them these have every doubt of any feeder, and no other.
    pub fn iter(&self) -> impl Iterator<Item = &Doubts> {
        self.all.iter()
    }

    /// The two agree on every feeder's windows before this one.
    pub fn first_difference(&self, other: &Self) -> Window {
        let first = |(ours, theirs): (&Doubts, &Doubts)| ours.first_difference(theirs);
        if Arc::ptr_eq(&self.of_place, &other.of_place) {
            return self.iter().zip(other.iter()).map(first).fold(Window::NEVER, Window::min);
        }
        let places = 0..self.of_place.len().min(other.of_place.len());
        places.map(|place| first((&self[place], &other[place]))).fold(Window::NEVER, Window::min)
    }
}

impl Index<usize> for RegionDoubts {
    type Output = Doubts;

    fn index(&self, place: usize) -> &Doubts {
        &self.all[self.of_place[place] as usize]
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
