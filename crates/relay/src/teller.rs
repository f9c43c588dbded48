//! Checks the votes that reach a relay, and passes them on. It does nothing else, so that no vote waits for other work.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::control::ControlMessage;
use nordlicht_core::message::digest;
use nordlicht_core::{ClusterTime, Message, Mono, Outbox};
use nordlicht_wire::{DeviceId, Kind, MasterKeys, RegionId, Rejected, Seat, Values, Vote};

use crate::counters::Counters;
use crate::digester::Digester;
use crate::electorate::{Constituency, Electorate};
use crate::invitations::VoteCounter;
use crate::voters::{NoVoter, Voter, Voters};

/// What either half of a relay keeps for the other, which takes it in each round. Any more is dropped.
const MOST_KEPT: usize = 1 << 16;

/// Frames that came to the wrong half of a relay, because they shared a datagram with others, or the kernel joined two.
#[derive(Default)]
pub struct Misdirected(Vec<(SocketAddr, Mono, Box<[u8]>)>);

impl Misdirected {
    pub(crate) fn keep(&mut self, now: Mono, (from, age, frames): (SocketAddr, Duration, &[u8])) {
        if self.0.len() < MOST_KEPT {
            self.0.push((from, Mono(now.0.saturating_sub(age.as_micros() as u64)), frames.into()));
        }
    }

    /// Moves all of `other` here.
    pub fn append(&mut self, other: &mut Self) {
        other.0.truncate(MOST_KEPT.saturating_sub(self.0.len()));
        self.0.append(&mut other.0);
    }

    /// Each with its source and age.
    pub fn arrivals(&self, now: Mono) -> impl Iterator<Item = (SocketAddr, Duration, &[u8])> {
        self.0.iter().map(move |(from, arrived, frames)| (*from, now.since(*arrived), &frames[..]))
    }
}

/// What a teller has for [`crate::Reception::on_heard`].
#[derive(Default)]
pub struct Heard {
    /// The senders of genuine votes. One that is dropped here votes again.
    pub(crate) voters: Vec<(Seat, DeviceId)>,
    pub(crate) others: Misdirected,
    pub(crate) counters: Counters,
}

impl Heard {
    /// Moves all of `other` here.
    pub fn append(&mut self, other: &mut Self) {
        other.voters.truncate(MOST_KEPT.saturating_sub(self.voters.len()));
        self.voters.append(&mut other.voters);
        self.others.append(&mut other.others);
        self.counters += std::mem::take(&mut other.counters);
    }
}

pub struct Teller {
    key: MasterKeys,
    electorate: Arc<Electorate>,
    /// By region.
    vote_counters: Vec<VoteCounter>,
    voters: Voters,
    digester: Digester,
    /// The driver drains this.
    pub heard: Heard,
}

impl Teller {
    pub fn new(key: impl Into<MasterKeys>) -> Self {
        let (electorate, vote_counters, voters, digester, heard) = Default::default();
        Self { key: key.into(), electorate, vote_counters, voters, digester, heard }
    }

    /// Cheap if it has not changed.
    pub fn configure(&mut self, electorate: &Arc<Electorate>) {
        if Arc::ptr_eq(&self.electorate, electorate) {
            return;
        }
        let Electorate { roster, regions } = &**electorate;
        if !Arc::ptr_eq(&self.electorate.roster, roster) {
            self.voters.on_new_roster();
        }
        self.vote_counters.resize_with(regions.len(), VoteCounter::default);
        for (counter, region) in self.vote_counters.iter_mut().zip(regions) {
            counter.set_members(region.panel.share(Vote::NOMINAL_QUOTA.into()), &region.invitations);
        }
        self.digester.configure(&Vec::from_iter(regions.iter().map(|it| it.controllers.clone())));
        self.digester.serve(&Vec::from_iter(regions.iter().map(|it| it.share)));
        self.electorate = Arc::clone(electorate);
    }

    /// Whether a datagram begins with a vote. Any other is for the reception.
    pub fn takes(datagram: &[u8]) -> bool {
        datagram.first().is_some_and(|first| first & 0xF0 == Kind::Vote as u8)
    }

    /// Starts loading what these datagrams will need. Each vote waits for memory, unless many wait at once.
    pub fn prefetch<'a>(&self, datagrams: impl Iterator<Item = &'a [u8]>) {
        datagrams.flat_map(Vote::peek).for_each(|seat| self.voters.prefetch(seat));
    }

    /// `now` must be read after the datagram arrived, which was `age` ago.
    pub fn on_datagram(
        &mut self,
        now: Mono,
        time: ClusterTime,
        (from, age, mut rest): (SocketAddr, Duration, &[u8]),
    ) {
        let arrived = ClusterTime(time.0.saturating_sub(age.as_micros() as u64));
        while Self::takes(rest) {
            let frame;
            (frame, rest) = rest.split_at(rest.len().min(Vote::LEN));
            let outcome = self.on_vote(now, arrived, frame);
            self.heard.counters.note(outcome);
        }
        if !rest.is_empty() {
            self.heard.others.keep(now, (from, age, rest));
        }
    }

    pub fn on_estimate(&mut self, region: RegionId, mhz: u16) {
        self.digester.on_estimate(region, mhz);
    }

    /// Sends the digests that are due. They say that every vote which arrived until now has been passed on.
    ///
    /// The next round of votes is due at the second time that it returns, or from the first on once a vote has jumped.
    pub fn digest(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) -> [Mono; 2] {
        self.digester.tick(time, |to, digest| out.send(to, Message::Control(ControlMessage::Digest(digest))));
        self.heard.counters.dropped_votes += std::mem::take(&mut self.digester.dropped);
        [now + self.digester.rest(time), now + self.digester.due_in(time)]
    }

    /// Call it once a round's digests have left.
    pub fn tidy(&mut self, now: Mono, time: ClusterTime) {
        self.voters.tidy(now, time.window());
    }

    fn on_vote(&mut self, now: Mono, arrived: ClusterTime, frame: &[u8]) -> Result<(), Rejected> {
        let (seat, counters) = (Vote::peek(frame)?, &mut self.heard.counters);
        let Electorate { roster, regions } = &*self.electorate;
        let mut voter = match self.voters.find(seat, arrived.window(), roster, &self.key.current) {
            Ok(voter) => voter,
            Err(cause) => {
                *match cause {
                    NoVoter::Stray => &mut counters.stray_votes,
                    NoVoter::NotEnrolled => &mut counters.not_enrolled,
                } += 1;
                return Ok(());
            }
        };
        let Vote { window, frequency_mhz, is_news, rests, .. } = voter.0.open(frame, &self.key)?;
        let Voter { region, lot, device, .. } = voter.0;
        if !Values::FREQUENCY_MHZ.contains(&frequency_mhz) {
            return Err(Rejected::Malformed);
        }
        // A meter that voted unasked would count for more than the others, so controllers are told its rank.
        let Constituency { panel, invitations, .. } = &regions[usize::from(region)];
        let rank = panel.rank(lot, arrived);
        // An enrolment changes the ranks. Controllers await a former member until one more vote tells them so.
        if !digest::Vote::is_fresh(seat, window, arrived)
            || rank == u8::MAX && !invitations.invites(now, seat) && !self.voters.is_of_former_roster(voter.1)
        {
            counters.stray_votes += 1;
        } else if self.voters.note(voter, window) {
            counters.votes += 1;
            self.heard.voters.push((seat, device));
            self.vote_counters[usize::from(region)].on_vote(now, rank, invitations);
            let vote = digest::Vote { seat, rank, rests, window, frequency_mhz, arrived };
            self.digester.vote(region, vote, is_news);
        } else {
            counters.replayed += 1;
        }
        Ok(())
    }
}
