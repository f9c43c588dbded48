//! After a restore has undone moves, tells the gateways which readings of the old seats are saved on the new ones.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use nordlicht_core::catalogue::{Catalogue, settled_before};
use nordlicht_core::message::sealed::{Filled, SealedMessage};
use nordlicht_core::{Message, Outbox, Role};
use nordlicht_wire::{FeederId, Seat, SeatId, Window};

use super::gateways::States;

/// A seat that a device has got, and one that it had before.
pub type Move = [(FeederId, SeatId); 2];

#[derive(Default)]
pub struct UndoneMoves {
    /// By gateway.
    answers: BTreeMap<u16, Filled>,
    /// The moves that those are about.
    moves: BTreeSet<Move>,
    /// What the gateways that are present have been told.
    told: Option<Arc<Filled>>,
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
        moves: impl FnOnce() -> BTreeSet<Move>,
        states: &States,
        out: &mut Outbox,
    ) {
        let is_recent = catalogue.undone().last().is_some_and(|it| it.end > settled_before(now));
        let moves = if is_recent { moves() } else { BTreeSet::new() };
        if moves != self.moves {
            *self = Self { moves, ..Self::default() };
        }
        if self.moves.is_empty() {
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
            let firsts = BTreeMap::from_iter(self.moves.iter().rev().map(|[new, _]| *new));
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
        let told = self.told.clone().unwrap_or_else(|| self.elsewhere().into());
        for (gateway, _) in
            states.running().filter(|(_, state)| self.told.is_none() || state.present.is_none())
        {
            send(gateway, SealedMessage::FilledElsewhere(told.clone()));
        }
        self.told = Some(told);
    }

    fn elsewhere(&self) -> Filled {
        let olds =
            self.moves.iter().map(|&[_, (feeder, index)]| (Seat { feeder, index }, Default::default()));
        let mut all = Filled::from_iter(olds);
        for (seat, windows) in self.answers.values().flatten() {
            let new = (seat.feeder, seat.index);
            let olds = self.moves.range([new, (0, 0)]..=[new, (FeederId::MAX, SeatId::MAX)]);
            all.extend(olds.map(|&[_, (feeder, index)]| (Seat { feeder, index }, windows.clone())));
        }
        all
    }
}
