//! Which copies a direct device can do without.
//!
//! **Invariant:** both relays send every device each command that says anything new. Only one that repeats the last is
//! saved on, and only while both relays work.

use std::time::Duration;

use bytes::Bytes;
use nordlicht_core::Mono;
use nordlicht_core::message::control::Purpose;
use nordlicht_wire::Command;

/// Renewals come at most this far apart, and a device greets after 900 ms without a command. So one can be left out.
const RENEWALS_APART: Duration = Duration::from_millis(350);

/// How much a listener can do without, the least first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thrift {
    /// A concentrator, whose devices would all share a loss. Or a device that may not hear its other relay.
    #[default]
    None,
    /// It gets a repeated command only from its first relay. That is what a device behind a concentrator gets.
    SecondCopies,
    /// Its link loses so little that it gets only every second renewal too.
    HalfTheRenewals,
}

/// What a command adds to the one before.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Worth {
    News,
    Repeat,
    /// A repeat that follows soon after a command which all have been sent.
    SpareRenewal,
}

impl Thrift {
    pub fn does_without(self, worth: Worth, is_second_copy: bool) -> bool {
        match worth {
            Worth::News => false,
            Worth::SpareRenewal if self == Self::HalfTheRenewals => true,
            Worth::Repeat | Worth::SpareRenewal => is_second_copy && self > Self::None,
        }
    }
}

/// What was last said to each range of a region's feeders.
#[derive(Default)]
pub struct Said(Vec<Last>);

struct Last {
    news: Bytes,
    absent: Vec<u16>,
    /// Of the last command, news or not.
    at: Mono,
    worth: Worth,
}

impl Last {
    fn command(&self) -> Command<'_> {
        Command::parse(&self.news).expect("it was parsed when it came")
    }
}

impl Said {
    /// Takes the next command, which must be well-formed.
    pub fn weigh(&mut self, now: Mono, signed: &Bytes, purpose: Purpose, absent: &[u16]) -> Worth {
        let new = Last { news: signed.clone(), absent: absent.to_vec(), at: now, worth: Worth::News };
        let command = new.command();
        if let Some(last) = self.0.iter_mut().find(|it| it.absent == absent && command.repeats(&it.command()))
        {
            let is_spare = purpose != Purpose::Change
                && last.worth != Worth::SpareRenewal
                && now.since(last.at) <= RENEWALS_APART;
            (last.at, last.worth) = (now, if is_spare { Worth::SpareRenewal } else { Worth::Repeat });
            return last.worth;
        }
        let (first, last) = (command.head.first_feeder, command.head.last_feeder);
        self.0.retain(|it| it.command().head.last_feeder < first || last < it.command().head.first_feeder);
        self.0.push(new);
        Worth::News
    }
}
