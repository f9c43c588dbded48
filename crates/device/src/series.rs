//! Commands for one feeder that differ only in what they ask, and in when they were signed. A drifting frequency brings
//! dozens a second. A host of many devices gives them to a [`Cohort`](crate::Cohort), and firmware needs neither.

use nordlicht_wire::{Anchor, CommandHead, Counted, FeederId, Switch, drift};

use crate::Terms;
use crate::clocks::TAUGHT;
use crate::orders::hold_us;

/// Within a series, sequence numbers and the readings of a clock differ by less. Sums of a few such fit 32 bits.
pub(crate) const NEAR: u32 = 1 << 24;

/// The host must have checked each command's signature.
pub struct Series<'a> {
    pub(crate) feeder: FeederId,
    commands: [&'a Terms<'a>; Series::LONGEST],
    len: usize,
    /// The clocks that the commands teach.
    pub(crate) taught: [u64; TAUGHT],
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
        // No clock has the number 0.
        let taught @ [a, b, c] = core::array::from_fn(|place| terms.taught(place).map_or(0, |it| it.clock));
        let (commands, least_hold_us) = ([terms; _], u64::MAX);
        let mut series =
            Self { feeder, commands, len: 0, taught, most_quota: 0, most_accept_us: 0, least_hold_us };
        (a != b && b != c && a != c && !taught.contains(&0) && series.add(terms)).then_some(series)
    }

    /// Says whether the command fits, and has been given the next place.
    pub fn push(&mut self, terms: &'a Terms<'a>) -> bool {
        let (first, last, next) =
            (&self.first().command, &self.commands[self.len - 1].command, &terms.command);
        let shared = |head: &CommandHead| (head.region, head.fence.epoch, head.classes, head.switched);
        let (mut anchors, mut counted) = (next.anchors(), next.counted());
        let is_named_next = |first: Anchor| {
            anchors.next().is_some_and(|it| {
                it.clock == first.clock && it.issued.0.abs_diff(first.issued.0) < NEAR.into()
            })
        };
        let still_counts =
            |first: Counted| counted.any(|it| it.roll == first.roll && it.up_to >= first.up_to);
        self.len < Self::LONGEST
            && shared(&next.head) == shared(&first.head)
            && next.head.fence.seq > last.head.fence.seq
            && next.head.fence.seq - first.head.fence.seq < NEAR.into()
            && first.anchors().all(is_named_next)
            && anchors.next().is_none()
            && first.counted().all(still_counts)
            && self.add(terms)
    }

    fn add(&mut self, terms: &'a Terms<'a>) -> bool {
        let head = &terms.command.head;
        let (hold_us, accept_us) = (hold_us(head), head.accept_us.into());
        let is_usual = terms.command.addresses(head.region, self.feeder)
            && head.switch == Switch::Armed
            && head.classes & CommandHead::HELD == 0
            && !terms.recalls
            && accept_us <= hold_us
            && (0..TAUGHT).all(|place| terms.taught(place).is_some_and(|it| it.slack_us < NEAR));
        if is_usual {
            (self.commands[self.len], self.len) = (terms, self.len + 1);
            self.most_quota = self.most_quota.max(head.quota);
            self.most_accept_us = self.most_accept_us.max(accept_us);
            self.least_hold_us = self.least_hold_us.min(drift::at_least(hold_us - accept_us));
        }
        is_usual
    }

    /// It stands for all in what they share. The others name the same clocks, and count every ticket that it counts.
    #[inline(always)]
    pub(crate) fn first(&self) -> &'a Terms<'a> {
        self.commands[0]
    }

    #[inline(always)]
    pub(crate) fn at(&self, place: usize) -> &'a Terms<'a> {
        self.commands[..self.len][place]
    }
}
