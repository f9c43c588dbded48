//! The part of applying a command that is the same for all devices of a feeder.

use core::cell::Cell;

use nordlicht_wire::{Command, Counted, FeederId};

/// A command, and what it asks of the last feeder that was looked up. A host of many devices gives them all the same one.
pub struct Terms<'a> {
    pub command: Command<'a>,
    pub(crate) recalls: bool,
    last: Cell<Option<FeederTerms>>,
}

#[derive(Clone, Copy)]
pub(crate) struct FeederTerms {
    feeder: FeederId,
    /// As [`Command::orders_for`] and [`Command::relieves`].
    pub activations: [i16; 2],
    pub relieves: bool,
}

impl<'a> Terms<'a> {
    #[inline]
    pub fn of(command: Command<'a>) -> Self {
        Self { command, recalls: command.counted().any(|it| it == Counted::RECALL), last: Cell::new(None) }
    }

    #[inline(always)]
    pub(crate) fn for_feeder(&self, feeder: FeederId) -> FeederTerms {
        self.last.get().filter(|last| last.feeder == feeder).unwrap_or_else(|| self.look_up(feeder))
    }

    #[cold]
    fn look_up(&self, feeder: FeederId) -> FeederTerms {
        let (activations, relieves) = (self.command.orders_for(feeder), self.command.relieves(feeder));
        let terms = FeederTerms { feeder, activations, relieves };
        self.last.set(Some(terms));
        terms
    }
}
