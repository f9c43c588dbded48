//! After a restore has undone moves, tells the gateways which readings of the old seats are saved on the new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, settled_before};
use nordlicht_core::message::sealed::{Filled, SealedMessage, UnnamedMoves};
use nordlicht_core::ranges::merged;
use nordlicht_core::{Message, Outbox, Role};
use nordlicht_wire::{FeederId, Seat, SeatId, Window};

use super::gateways::States;

/// A seat that a device has got, and one that it had before.
pub type Move = [(FeederId, SeatId); 2];

#[derive(Default, PartialEq)]
pub struct Moves {
    pub named: BTreeSet<Move>,
    /// The rest is set only if a memo had no room for all. By feeder: the first seat that was given in an undone time.
    pub firsts: BTreeMap<FeederId, SeatId>,
    /// The feeders that the unnamed devices may have left, and by when.
    pub left: BTreeSet<FeederId>,
    pub left_by: Window,
    pub undone_until: Window,
}

impl Moves {
    /// The seats that the device on a `new` one has had before.
    fn olds(&self, new: Seat) -> impl Iterator<Item = Seat> {
        let new = (new.feeder, new.index);
        let moves = self.named.range([new, (0, 0)]..=[new, (FeederId::MAX, SeatId::MAX)]);
        moves.map(|&[_, (feeder, index)]| Seat { feeder, index })
    }

    /// Whether the seat was given in an undone time, to a device that may now be back on any.
    fn is_unnamed(&self, seat: Seat) -> bool {
        let is_undone = |it: Seat| self.firsts.get(&it.feeder).is_some_and(|first| it.index >= *first);
        is_undone(seat) && self.olds(seat).all(is_undone)
    }
}

#[derive(Default)]
pub struct UndoneMoves {
    /// By gateway.
    answers: BTreeMap<u16, Filled>,
    /// The moves that those are about.
    moves: Moves,
    /// What the gateways that are present have been told.
    told: Option<(Arc<UnnamedMoves>, Arc<Filled>)>,
}

impl UndoneMoves {
    pub fn on_filled(&mut self, gateway: u16, filled: Filled) {
        self.answers.insert(gateway, filled);
        self.told = None;
    }

    /// Only while devices may resend readings of the undone time.
    pub fn tell(
        &mut self,
        (now, catalogue): (Window, &Catalogue),
        moves: impl FnOnce() -> Moves,
        states: &States,
        out: &mut Outbox,
    ) {
        let is_recent = catalogue.undone().last().is_some_and(|it| it.end > settled_before(now));
        let moves = if is_recent { moves() } else { Moves::default() };
        if moves != self.moves {
            *self = Self { moves, ..Self::default() };
        }
        if self.moves == Moves::default() {
            return;
        }
        let mut send = |gateway, message| out.send(Role::Gateway.node(gateway), Message::Sealed(message));
        let is_asking = states.running().any(|(gateway, _)| !self.answers.contains_key(&gateway));
        let lacks_a_log =
            catalogue.strays(&(Window(0)..Window::NEVER)).any(|it| !self.answers.contains_key(&it));
        // It ends a round after the last answer has been passed on.
        let doubted = catalogue.undone().last().filter(|_| lacks_a_log || is_asking || self.told.is_none());
        for (gateway, _) in states.running() {
            send(gateway, SealedMessage::MayBeFilled(doubted.map_or(Window(0), |it| it.end.min(now))));
        }
        if is_asking {
            let mut firsts = BTreeMap::from_iter(self.moves.named.iter().rev().map(|[new, _]| *new));
            firsts.extend(&self.moves.firsts);
            for (gateway, _) in states.running() {
                let open = firsts.iter().filter(|_| !self.answers.contains_key(&gateway));
                send(
                    gateway,
                    SealedMessage::AskFilled(open.map(|(&feeder, &index)| Seat { feeder, index }).collect()),
                );
            }
            self.told = None;
            return;
        }
        let told = self.told.clone().unwrap_or_else(|| (self.unnamed().into(), self.elsewhere().into()));
        for (gateway, _) in
            states.running().filter(|(_, state)| self.told.is_none() || state.present.is_none())
        {
            if !told.0.feeders.is_empty() {
                send(gateway, SealedMessage::UnnamedMoves(told.0.clone()));
            }
            send(gateway, SealedMessage::FilledElsewhere(told.1.clone()));
        }
        self.told = Some(told);
    }

    fn elsewhere(&self) -> Filled {
        let olds =
            self.moves.named.iter().map(|&[_, (feeder, index)]| (Seat { feeder, index }, Default::default()));
        let mut all = Filled::from_iter(olds);
        for (seat, windows) in self.answers.values().flatten() {
            all.extend(self.moves.olds(*seat).map(|old| (old, windows.clone())));
        }
        all
    }

    fn unnamed(&self) -> UnnamedMoves {
        let Moves { ref left, left_by, undone_until, .. } = self.moves;
        let all = self.answers.values().flatten().filter(|(seat, _)| self.moves.is_unnamed(*seat));
        let filled = merged(all.map(|(_, windows)| (windows.start, windows.end.min(undone_until))));
        UnnamedMoves { feeders: left.iter().copied().collect(), left_by, filled }
    }
}
