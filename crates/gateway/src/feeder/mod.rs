//! All that a gateway keeps in memory of each feeder: which readings it holds, and which part it plays.

mod agreement;
mod copy;
mod entry;
mod intervals;
mod ledger;
mod owned;
mod successor_notes;
mod withheld;
mod words;

use std::collections::BTreeSet;
use std::io;

use copy::{CatchingUp, Cutoff, Unshared};
pub use entry::{Claims, Entry};
use itertools::Itertools;
pub use ledger::{Ledger, Merged};
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::{ClusterTime, Mono, Placement, Roster, Witnesses};
use nordlicht_runtime::{prefetch_all, preload};
use nordlicht_store::{Gain, Reader, Span};
use nordlicht_wire::{FeederId, Seat, Window};
pub use owned::Owned;
pub use successor_notes::{Search, SuccessorNotes};
use withheld::Withheld;

use crate::replication::offers::Scope;

/// Witnesses are sought among the seats of so many words of each feeder.
const WITNESS_WORDS: usize = 16;
const LOAD_PAGE_BYTES: usize = 8 << 20;

/// A gateway's part by its map. Others' maps may be older or newer, so it saves whatever it is sent in any role.
#[derive(Default)]
pub enum Role {
    /// No map has named the feeder yet.
    #[default]
    Unplaced,
    Owner(Box<Owned>),
    Copy(Follower),
    /// It is neither, and offers the owner whatever it has.
    Former(Follower),
}

pub struct Follower {
    owner: u16,
    handover: Option<Handover>,
}

/// A former owner keeps its intake for a moment, so that a move costs no retry. That saves and acks as before, with its
/// old copy, while each reading also earns a route. Two owners at once are harmless, since both only add to a set.
struct Handover {
    owned: Box<Owned>,
    since_beat: u64,
}

impl Role {
    /// The gateway that must hold whatever this one holds, and the scope of the offers that cover it.
    pub fn partner(&self) -> Option<(u16, Scope)> {
        match self {
            Self::Unplaced => None,
            Self::Owner(owned) => Some((owned.placement.copy, Scope::Shared)),
            Self::Copy(follower) => Some((follower.owner, Scope::Shared)),
            Self::Former(follower) => Some((follower.owner, Scope::Former)),
        }
    }

    pub fn as_owner(&mut self) -> Option<&mut Owned> {
        if let Self::Owner(owned) = self { Some(owned) } else { None }
    }

    /// While it takes readings: as the owner, or in a handover.
    #[inline]
    pub fn taking(&self) -> Option<&Owned> {
        match self {
            Self::Unplaced => None,
            Self::Owner(owned) => Some(owned),
            Self::Copy(it) | Self::Former(it) => Some(&it.handover.as_ref()?.owned),
        }
    }

    #[inline]
    pub fn taking_mut(&mut self) -> Option<&mut Owned> {
        match self {
            Self::Unplaced => None,
            Self::Owner(owned) => Some(owned),
            Self::Copy(it) | Self::Former(it) => Some(&mut it.handover.as_mut()?.owned),
        }
    }

    /// The beat on which its handover began.
    #[inline]
    pub fn handing_over_since(&self) -> Option<u64> {
        let (Self::Copy(it) | Self::Former(it)) = self else { return None };
        Some(it.handover.as_ref()?.since_beat)
    }

    /// Takes the part that `placement` gives gateway `me`. An intake stays open, and `open` makes one if there is none.
    fn place(&mut self, me: u16, placement: Placement, beat: u64, open: impl FnOnce() -> Owned) {
        let handover = match std::mem::take(self) {
            Self::Unplaced => None,
            Self::Owner(owned) => Some(Handover { owned, since_beat: beat }),
            Self::Copy(it) | Self::Former(it) => it.handover,
        };
        *self = if placement.owner == me {
            let mut owned = handover.map_or_else(|| Box::new(open()), |it| it.owned);
            owned.place(placement);
            Self::Owner(owned)
        } else {
            let mut follower = Follower { owner: placement.owner, handover };
            follower.handover.iter_mut().for_each(|it| it.owned.agreement.leave_to_next_owner());
            if placement.copy == me { Self::Copy(follower) } else { Self::Former(follower) }
        };
    }

    fn end_handover(&mut self) {
        if let Self::Copy(it) | Self::Former(it) = self {
            let ended = it.handover.take();
            assert!(
                ended.is_none_or(|it| !it.owned.intake.has_uncommitted()),
                "the ledger has bits that no log will"
            );
        }
    }
}

/// Only an intake comes and goes with the role. The rest outlasts a move, since its readings and promises do.
#[derive(Default)]
pub struct Feeder {
    pub role: Role,
    pub ledger: Ledger,
    pub withheld: Withheld,
    pub cutoff: Cutoff,
    pub unshared: Unshared,
    pub catching_up: CatchingUp,
    pub notes: SuccessorNotes,
    is_listed: bool,
}

impl Feeder {
    /// This gateway has no intake for it, no readings or reports, and nothing to tell. So it is with most.
    fn is_blank(&self, now: Mono) -> bool {
        self.role.taking().is_none()
            && self.ledger.is_empty()
            && !self.notes.has_reports()
            && self.withheld.is_empty()
            && self.unshared.is_empty()
            && self.catching_up.is_over()
            && !self.cutoff.is_parting(now)
    }

    /// Its [`Role::partner`], if it has any readings that this could lack.
    pub fn held_for(&self) -> Option<(u16, Scope)> {
        self.role.partner().filter(|_| !self.ledger.is_empty())
    }

    /// Readings have come from a gateway that may not be its partner, and have to reach both holders.
    pub fn on_readings(&mut self, sender: u16, windows: impl Iterator<Item = Window> + Clone) {
        if !self.is_newest_owner() {
            self.unshared.on_readings(sender, windows.clone());
        }
        self.role.as_owner().into_iter().for_each(|owned| owned.agreement.unsettle(windows.clone()));
    }

    /// False as soon as a successor's commit has come, which may be before the map. That one has then compared all
    /// windows with this gateway, and learns of later readings only through [`Unshared`].
    pub fn is_newest_owner(&self) -> bool {
        matches!(&self.role, Role::Owner(owned) if !self.unshared.has_heard_after(owned.placement.epoch))
    }
}

/// Every feeder. From `floor` on, their ledgers cover all that is on this gateway's disk or on its way there.
#[derive(Default)]
pub struct Feeders {
    all: Vec<Feeder>,
    /// Those that may not be blank, in order. So no regular work grows with the other gateways' feeders.
    listed: Vec<FeederId>,
    /// Those whose role is [`Role::taking`], in order. They are a small share, and are visited several times a beat.
    taking: Vec<FeederId>,
    floor: Window,
}

impl Feeders {
    /// Reads the newest ten minutes of a log, however long ago they were written.
    pub fn load(reader: &Reader) -> io::Result<Self> {
        let mut feeders = Self::default();
        let Some(spans) = reader.spans() else { return Ok(feeders) };
        feeders.floor = settled_before(spans.end.windows().start.minus(Span::WINDOWS + 5));
        let (mut cursor, mut overlapping) = (Some(0), BTreeSet::new());
        while let Some(at) = cursor {
            let page = reader.scan(&[], feeders.floor..spans.end.windows().start, at, LOAD_PAGE_BYTES)?;
            for block in &page.blocks {
                if feeders.of(block.feeder()).ledger.merge(block).overlaps {
                    overlapping.extend(block.planes().map(|plane| (block.feeder(), plane.window)));
                }
            }
            // Packing as it goes keeps a start from taking more memory than a run.
            feeders.all.iter_mut().for_each(|feeder| feeder.ledger.forget_before(Window(0)));
            cursor = page.next;
        }
        let by_span = overlapping.into_iter().chunk_by(|(feeder, window)| (*feeder, Span::of(*window)));
        for ((feeder, span), windows) in &by_span {
            let blocks = reader.scan(&[feeder], span.windows(), 0, usize::MAX)?.blocks;
            let windows = windows.map(|(_, window)| window).collect();
            feeders.of(feeder).ledger.recount(&Gain { feeder, windows, blocks }, []);
        }
        Ok(feeders)
    }

    /// The end of the newest window that has a reading.
    pub(crate) fn end(&self) -> ClusterTime {
        let newest = self.all.iter().filter_map(|it| Some(it.ledger.since(self.floor).last()?.0)).max();
        ClusterTime(newest.map_or(0, |window| window.plus(1).start_ms() * 1000))
    }

    /// For each of the first seats, the end of the newest window that has a reading of it.
    pub(crate) fn witnesses(&self) -> Witnesses {
        let mut witnesses = Witnesses::default();
        for index in 0..WITNESS_WORDS {
            for (feeder, Feeder { ledger, .. }) in self.iter() {
                ledger.last_windows(index, |index, window| {
                    witnesses.note(Seat { feeder, index }, window.plus(1).start_ms().cast_signed());
                });
            }
            if witnesses.is_full() {
                break;
            }
        }
        witnesses
    }

    pub(crate) fn floor(&self) -> Window {
        self.floor
    }

    pub(crate) fn raise_floor(&mut self, floor: Window) {
        if floor > self.floor {
            self.floor = floor;
            for feeder in &mut self.all {
                feeder.ledger.forget_before(floor);
                feeder.unshared.windows.retain(|window| *window >= floor);
            }
        }
    }

    pub(crate) fn of(&mut self, feeder: FeederId) -> &mut Feeder {
        let index = usize::from(feeder);
        if index >= self.all.len() {
            self.all.resize_with(index + 1, Feeder::default);
        }
        if !std::mem::replace(&mut self.all[index].is_listed, true) {
            self.listed.insert(self.listed.partition_point(|other| *other < feeder), feeder);
        }
        &mut self.all[index]
    }

    /// Takes the blank ones off the list.
    pub(crate) fn sweep(&mut self, now: Mono) {
        self.listed.retain(|id| {
            let feeder = &mut self.all[usize::from(*id)];
            feeder.is_listed = !feeder.is_blank(now);
            if !feeder.is_listed {
                feeder.notes = SuccessorNotes::default();
            }
            feeder.is_listed
        });
    }

    #[inline]
    pub(crate) fn get(&self, feeder: FeederId) -> Option<&Feeder> {
        self.all.get(usize::from(feeder))
    }

    /// In order. It leaves out most of those that are blank.
    pub(crate) fn iter(&self) -> impl Iterator<Item = (FeederId, &Feeder)> {
        self.listed.iter().map(|id| (*id, &self.all[usize::from(*id)]))
    }

    pub(crate) fn iter_mut(&mut self) -> impl Iterator<Item = (FeederId, &mut Feeder)> {
        pick(&mut self.all, self.listed.iter().map(|id| (*id, *id))).map(|(feeder, id)| (id, feeder))
    }

    /// See [`Role::taking`].
    #[inline]
    pub(crate) fn taking(&mut self, feeder: FeederId) -> Option<&mut Owned> {
        self.all.get_mut(usize::from(feeder))?.role.taking_mut()
    }

    /// See [`Role::place`].
    pub(crate) fn place(&mut self, me: u16, feeder: FeederId, placement: Placement, now: Window, beat: u64) {
        self.of(feeder).role.place(me, placement, beat, || Owned::new(feeder, placement, now, beat));
        if let (Err(index), true) = (self.taking.binary_search(&feeder), placement.owner == me) {
            self.taking.insert(index, feeder);
        }
    }

    pub(crate) fn end_handover(&mut self, feeder: FeederId) {
        self.of(feeder).role.end_handover();
        assert!(self.taking(feeder).is_none(), "an owner has no handover to end");
        self.taking.retain(|other| *other != feeder);
    }

    /// The roles that are [`Role::taking`], in the order of their feeders.
    pub(crate) fn taking_roles(&mut self) -> impl Iterator<Item = &mut Role> {
        pick(&mut self.all, self.taking.iter().map(|feeder| (*feeder, ())))
            .map(|(feeder, ())| &mut feeder.role)
    }

    pub(crate) fn all_taking(&mut self) -> impl Iterator<Item = &mut Owned> {
        self.taking_roles()
            .map(|role| role.taking_mut().expect("only the end of a handover closes an intake"))
    }

    /// Without those that are being handed over.
    pub(crate) fn all_owned(&mut self) -> impl Iterator<Item = &mut Owned> {
        self.taking_roles().filter_map(Role::as_owner)
    }

    /// Starts loading what taking its readings needs first.
    #[inline]
    pub(crate) fn warm(&self, feeder: FeederId) {
        self.get(feeder).and_then(|it| it.role.taking()).into_iter().for_each(prefetch_all);
    }

    /// Loads what a commit of these feeders needs first, on its owner or its copy. All of them take each step together.
    #[inline(never)]
    pub(crate) fn preload_commits(&self, feeders: impl Iterator<Item = FeederId> + Clone, newest: Window) {
        let feeders = || feeders.clone().filter_map(|it| self.get(it));
        feeders().for_each(preload);
        feeders().filter_map(|it| it.role.taking()).for_each(preload);
        for step in 0..Ledger::PRELOADING_STEPS {
            feeders().for_each(|it| it.ledger.preload(step, newest));
        }
    }

    /// The same for a beat that visits all feeders.
    #[inline(never)]
    pub(crate) fn preload_beat(&self, roster: &Roster) {
        self.iter().for_each(|(_, feeder)| preload(feeder));
        let taking = || self.taking.iter().filter_map(|it| self.get(*it)?.role.taking());
        taking().for_each(preload);
        taking().for_each(|owned| owned.intake.headrooms.preload_windows());
        let tables = || self.taking.iter().filter_map(|it| roster.table(*it));
        tables().for_each(|table| preload(&**table));
        tables().for_each(|table| _ = std::hint::black_box(table.term(0)));
    }

    /// Those of `wanted` that take readings, each with its ledger and its part of `wanted`, which is sorted by feeder.
    pub(crate) fn jobs<T>(
        &mut self,
        wanted: impl Iterator<Item = (FeederId, T)>,
    ) -> Vec<(&mut Owned, &mut Ledger, T)> {
        let picked = pick(&mut self.all, wanted);
        picked
            .filter_map(|(Feeder { role, ledger, .. }, part)| Some((role.taking_mut()?, ledger, part)))
            .collect()
    }
}

/// The feeders that `wanted` names, each with its part of that. It is sorted by feeder.
fn pick<T>(
    all: &mut [Feeder],
    wanted: impl Iterator<Item = (FeederId, T)>,
) -> impl Iterator<Item = (&mut Feeder, T)> {
    let (mut all, mut next) = (all.iter_mut(), 0);
    wanted.filter_map(move |(feeder, part)| {
        let skipped = usize::from(feeder) - std::mem::replace(&mut next, usize::from(feeder) + 1);
        Some((all.nth(skipped)?, part))
    })
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Mono;
    use nordlicht_core::message::copy::Batch;

    use super::*;

    #[test]
    fn an_intake_outlasts_its_ownership_until_the_handover_ends_and_is_taken_up_again() {
        let mut role = Role::default();
        let mut place = |beat, owner, copy| {
            let placement = Placement { epoch: beat, owner, copy, relays: [0; 2] };
            role.place(0, placement, beat, || Owned::new(7, placement, Window(0), beat));
            let intake = role.taking().map(|owned| (owned.last_commit, owned.placement.copy));
            (role.partner().is_some_and(|it| it.1 == Scope::Shared), intake, role.handing_over_since())
        };
        assert_eq!(place(1, 1, 0), (true, None, None));
        assert_eq!(place(2, 0, 1), (true, Some((2, 1)), None));
        assert_eq!(place(3, 1, 0), (true, Some((2, 1)), Some(3)));
        assert_eq!(place(4, 1, 2), (false, Some((2, 1)), Some(3)));
        assert_eq!(place(5, 0, 2), (true, Some((2, 2)), None));
    }

    #[test]
    fn an_owner_that_has_heard_its_successor_names_the_readings_that_it_gets_afterwards() {
        let (mut feeder, placement) =
            (Feeder::default(), Placement { epoch: 1, owner: 0, copy: 1, relays: [0; 2] });
        feeder.role.place(0, placement, 0, || Owned::new(7, placement, Window(0), 0));
        feeder.on_readings(2, [Window(1)].into_iter());
        let (ended, blocks, marks) = Default::default();
        let batch = Batch { feeder: 7, epoch: 2, ended, blocks, marks, complete_from: Some(Window(0)) };
        feeder.unshared.on_batch(Mono(0), 1, &batch);
        feeder.on_readings(2, [Window(2)].into_iter());
        assert!(!feeder.is_newest_owner() && feeder.unshared.windows == [Window(2)].into());
    }

    #[test]
    fn each_witness_has_its_own_last_window() {
        let mut feeders = Feeders::default();
        let readings = [(0, 3, 100, 0), (0, 3, 101, 5), (0, 4, 100, 0), (0, 4, 900, 0), (2, 70, 7, 0)];
        for (feeder, seat, window, slot) in readings {
            let interval = nordlicht_wire::Interval::Ms25;
            feeders
                .of(feeder)
                .ledger
                .entry(Window(window))
                .claims((slot, interval), seat as usize + 1, true)
                .unwrap()
                .claim(seat);
        }
        let ends = [(0, 3, 20_400), (0, 4, 180_200), (2, 70, 1600)];
        let ends = ends.map(|(feeder, index, ms)| (Seat { feeder, index }, ms));
        assert_eq!(feeders.witnesses(), ends.into_iter().collect());
    }
}
