//! Commands for one feeder that differ only in what they ask, and in when they were signed. A drifting frequency brings
//! dozens a second.
//!
//! Firmware needs none of this. A host of many devices gains from giving a device several commands in one call: the device
//! dates each, and checks only once what they share.

use nordlicht_wire::{CommandHead, Counted, FeederId, Switch, drift};

use crate::Terms;
use crate::clocks::TAUGHT;
use crate::orders::hold_us;

#[derive(Clone, Copy)]
pub(crate) struct Member<'a> {
    pub terms: &'a Terms<'a>,
    /// What it asks of the feeder's devices, unless they overrule it.
    pub activation: i16,
}

/// For [`Device::receive_series`](crate::Device::receive_series). The host must have checked each command's signature.
pub struct Series<'a> {
    pub(crate) feeder: FeederId,
    members: [Member<'a>; Series::LONGEST],
    len: usize,
    /// The extremes among the commands.
    pub(crate) most_quota: u8,
    pub(crate) most_accept_us: u64,
    /// Any command that a device accepts holds at least so long, by the device's clock.
    pub(crate) least_hold_us: u64,
}

impl<'a> Series<'a> {
    pub const LONGEST: usize = 16;

    /// `None` if the command is an unusual one.
    pub fn begin(terms: &'a Terms<'a>, feeder: FeederId) -> Option<Self> {
        let members = [Member { terms, activation: 0 }; _];
        let mut series =
            Self { feeder, members, len: 0, most_quota: 0, most_accept_us: 0, least_hold_us: u64::MAX };
        let [a, b, c] = taught_clocks(terms);
        (a != b && b != c && a != c && ![a, b, c].contains(&0) && series.add(terms)).then_some(series)
    }

    /// Says whether the command fits, and has been given the next place.
    pub fn push(&mut self, terms: &'a Terms<'a>) -> bool {
        let shared = |terms: &Terms| {
            let CommandHead { region, fence, classes, switched, .. } = terms.command.head;
            (region, fence.epoch, classes, switched, taught_clocks(terms))
        };
        let mut counted = terms.command.counted();
        let still_counts =
            |first: Counted| counted.any(|it| it.roll == first.roll && it.up_to >= first.up_to);
        self.len < Self::LONGEST
            && shared(terms) == shared(self.first())
            && self.first().command.counted().all(still_counts)
            && self.add(terms)
    }

    fn add(&mut self, terms: &'a Terms<'a>) -> bool {
        let head = &terms.command.head;
        let (hold_us, accept_us) = (hold_us(head), head.accept_us.into());
        let is_usual = terms.command.addresses(head.region, self.feeder)
            && head.switch == Switch::Armed
            && head.classes & CommandHead::HELD == 0
            && !terms.recalls
            && accept_us <= hold_us;
        if is_usual {
            self.members[self.len] =
                Member { terms, activation: terms.for_feeder(self.feeder).activations[0] };
            self.len += 1;
            self.most_quota = self.most_quota.max(head.quota);
            self.most_accept_us = self.most_accept_us.max(accept_us);
            self.least_hold_us = self.least_hold_us.min(drift::at_least(hold_us - accept_us));
        }
        is_usual
    }

    /// It stands for all in what they share. The others count every ticket that it counts.
    #[inline(always)]
    pub(crate) fn first(&self) -> &'a Terms<'a> {
        self.members[0].terms
    }

    #[inline(always)]
    pub(crate) fn member(&self, place: usize) -> Member<'a> {
        self.members[..self.len][place]
    }
}

/// No clock has the number 0.
fn taught_clocks(terms: &Terms<'_>) -> [u64; TAUGHT] {
    core::array::from_fn(|place| terms.taught(place).map_or(0, |anchor| anchor.clock))
}
