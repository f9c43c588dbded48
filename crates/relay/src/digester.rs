//! Packs the votes that reach a relay into digests: seldom while nothing changes, and at once on a step.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use nordlicht_core::message::digest::{Digest, Vote};
use nordlicht_core::{ClusterTime, NodeId};
use nordlicht_wire::RegionId;

/// All relays use the same multiples of it, so that a controller wakes once for all of them.
const CALM_MS: u64 = 10;
/// Between digests while there is news.
const NEWS_GAP: Duration = Duration::from_micros(250);
/// A region has news while so many of its last 16 votes are. Noise makes some, and a step needs more anyway.
const NEWS_OF_16: u32 = 5;
/// The most votes of a region that wait for a digest. Any more are dropped and counted.
const MAX_WAITING: usize = 1 << 14;

/// A controller.
struct Recipient {
    /// By region: whether it is in that region's line.
    hears: Vec<bool>,
    /// This relay serves one of those, so the controller waits for its word even when there are no votes.
    is_waiting: bool,
}

#[derive(Default)]
pub struct Digester {
    /// By region, so that a controller takes each region's votes in one go.
    waiting: Vec<Vec<Vote>>,
    audience: BTreeMap<NodeId, Recipient>,
    /// For each region, a bit for each of its latest votes: whether it was news.
    news: Vec<u16>,
    is_urgent: bool,
    sent: ClusterTime,
    pub dropped: u64,
}

impl Digester {
    /// Takes the controllers of each region.
    pub fn configure(&mut self, controllers: &[Vec<NodeId>]) {
        let nodes: BTreeSet<NodeId> = controllers.iter().flatten().copied().collect();
        let hears = |node| controllers.iter().map(|nodes| nodes.contains(&node)).collect();
        self.audience = nodes
            .into_iter()
            .map(|node| (node, Recipient { hears: hears(node), is_waiting: true }))
            .collect();
        self.news.resize(controllers.len(), 0);
        self.waiting.resize(controllers.len(), Vec::new());
    }

    /// Takes, by region, whether this relay has any of its feeders. Controllers of the others get no empty digests.
    pub fn serve(&mut self, serves: &[bool]) {
        for recipient in self.audience.values_mut() {
            recipient.is_waiting =
                recipient.hears.iter().zip(serves).any(|(hears, serves)| *hears && *serves);
        }
    }

    /// Takes a fresh, authenticated vote. It is news if its meter says that its value has jumped.
    #[inline]
    pub fn vote(&mut self, region: RegionId, vote: Vote, is_news: bool) {
        let Some(waiting) = self.waiting.get_mut(usize::from(region)) else { return };
        if waiting.len() == MAX_WAITING {
            self.dropped += 1;
            return;
        }
        waiting.push(vote);
        let news = &mut self.news[usize::from(region)];
        *news = *news << 1 | u16::from(is_news);
        self.is_urgent |= news.count_ones() >= NEWS_OF_16;
    }

    /// The time until the next digest is due.
    pub fn due_in(&self, now: ClusterTime) -> Duration {
        let calm_us = (self.sent.ms() / CALM_MS + 1) * CALM_MS * 1000;
        let due_us = if self.is_urgent { self.sent.0 + NEWS_GAP.as_micros() as u64 } else { calm_us };
        // Cluster time can be set back.
        Duration::from_micros(if now < self.sent { 0 } else { due_us.saturating_sub(now.0) })
    }

    /// Sends the digests that are due. The caller has passed on all votes that arrived until `now`.
    pub fn tick(&mut self, now: ClusterTime, mut send: impl FnMut(NodeId, Digest)) {
        if !self.due_in(now).is_zero() {
            return;
        }
        let mut votes = Vec::with_capacity(Digest::MAX_VOTES);
        for (&controller, Recipient { hears, is_waiting }) in &self.audience {
            for vote in
                self.waiting.iter().zip(hears).filter(|(_, hears)| **hears).flat_map(|(votes, _)| votes)
            {
                if votes.len() == Digest::MAX_VOTES {
                    // Only the last part says how far the relay has got.
                    send(controller, Digest::new(now, self.sent, &votes));
                    votes.clear();
                }
                votes.push(*vote);
            }
            if *is_waiting || !votes.is_empty() {
                send(controller, Digest::new(now, now, &votes));
            }
            votes.clear();
        }
        self.waiting.iter_mut().for_each(Vec::clear);
        (self.sent, self.is_urgent) = (now, false);
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Role;
    use nordlicht_wire::Seat;

    use super::*;

    /// The millisecond and the number of votes of each digest.
    fn digests(votes_per_ms: u32, is_news: impl Fn(u64, u32) -> bool) -> Vec<(u64, usize)> {
        let (mut digester, mut sent) = (Digester::default(), Vec::new());
        digester.configure(&[vec![Role::Controller.node(0)], vec![Role::Controller.node(1)]]);
        digester.serve(&[false, true]);
        for ms in 1..=35 {
            let arrived = ClusterTime(ms * 1000);
            for index in 0..votes_per_ms {
                let (seat, window) = (Seat { feeder: 0, index }, arrived.window());
                let vote = Vote { seat, rank: 0, window, frequency_mhz: 50_000, arrived };
                digester.vote(1, vote, is_news(ms, index));
            }
            digester.tick(arrived, |to, digest| {
                assert_eq!(to.index, 1, "the other has no region with this relay");
                sent.push((ms, digest.votes().count()));
            });
        }
        sent
    }

    #[test]
    fn calm_votes_and_stray_news_wait_and_a_step_does_not() {
        let sent = digests(8, |ms, index| ms >= 33 || index == 0);
        assert_eq!(sent, [(10, 80), (20, 80), (30, 80), (33, 24), (34, 8), (35, 8)]);
    }

    #[test]
    fn digests_go_without_votes_and_many_votes_take_several() {
        assert_eq!(digests(0, |_, _| false), [(10, 0), (20, 0), (30, 0)]);
        assert_eq!(digests(15, |_, _| false)[..2], [(10, Digest::MAX_VOTES), (10, 150 - Digest::MAX_VOTES)]);
    }
}
