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
/// A relay that hears few of the votes waits only for one from each such share of them.
const NEWS_SHARE: f32 = 0.04;
/// A vote so near the frequency of the last command tells the controller nothing, however far it has jumped.
const KNOWN_MHZ: u16 = 10;
/// A step is proven after a tenth of its votes. The rest are read this often.
const KNOWN_GAP: Duration = Duration::from_millis(3);
/// The most votes of a region that wait for a digest. Any more are dropped and counted.
const MAX_WAITING: usize = 1 << 14;

/// Controllers that get the same digests.
struct Recipients {
    controllers: Vec<NodeId>,
    /// By region: whether they are in that region's line.
    hears: Vec<bool>,
    /// This relay serves one of those, so they wait for its word even when there are no votes.
    is_waiting: bool,
}

#[derive(Default)]
struct Region {
    waiting: Vec<Vote>,
    /// A bit for each of its latest votes: whether it was news.
    news: u16,
    estimate_mhz: u16,
    /// By how many fewer are enough, since other relays hear most of its votes.
    spared: u32,
}

impl Region {
    fn has_news(&self) -> bool {
        self.news.count_ones() + self.spared >= NEWS_OF_16
    }
}

#[derive(Default)]
pub struct Digester {
    /// A digest has their votes one after the other, so that a controller takes each region's in one go.
    regions: Vec<Region>,
    audience: Vec<Recipients>,
    is_urgent: bool,
    /// When a vote last came that had jumped to its region's estimate.
    echoed: ClusterTime,
    sent: ClusterTime,
    pub dropped: u64,
}

impl Digester {
    /// Takes the controllers of each region.
    pub fn configure(&mut self, controllers: &[Vec<NodeId>]) {
        let nodes: BTreeSet<NodeId> = controllers.iter().flatten().copied().collect();
        let hears = |node| controllers.iter().map(|nodes| nodes.contains(&node)).collect();
        let mut alike = BTreeMap::<Vec<bool>, Vec<NodeId>>::new();
        nodes.into_iter().for_each(|node| alike.entry(hears(node)).or_default().push(node));
        let recipients = |(hears, controllers)| Recipients { controllers, hears, is_waiting: true };
        self.audience = alike.into_iter().map(recipients).collect();
        self.regions.resize_with(controllers.len(), Region::default);
    }

    /// Takes, by region, the share of its votes that come to this relay. Controllers that it has none for get no empty digests.
    pub fn serve(&mut self, shares: &[f32]) {
        for (region, share) in self.regions.iter_mut().zip(shares) {
            region.spared = NEWS_OF_16 - ((share / NEWS_SHARE) as u32).clamp(1, NEWS_OF_16);
        }
        for recipient in &mut self.audience {
            recipient.is_waiting =
                recipient.hears.iter().zip(shares).any(|(hears, share)| *hears && *share > 0.0);
        }
    }

    /// Takes the estimate on which a region's newest command rests.
    pub fn on_estimate(&mut self, region: RegionId, mhz: u16) {
        self.regions.get_mut(usize::from(region)).into_iter().for_each(|region| region.estimate_mhz = mhz);
    }

    /// Takes a fresh, authenticated vote, and whether its meter says that its value has jumped.
    #[inline]
    pub fn vote(&mut self, region: RegionId, vote: Vote, has_jumped: bool) {
        let Some(region) = self.regions.get_mut(usize::from(region)) else { return };
        if region.waiting.len() == MAX_WAITING {
            self.dropped += 1;
            return;
        }
        region.waiting.push(vote);
        let is_news = has_jumped && vote.frequency_mhz.abs_diff(region.estimate_mhz) > KNOWN_MHZ;
        if has_jumped && !is_news {
            self.echoed = vote.arrived;
        }
        region.news = region.news << 1 | u16::from(is_news);
        self.is_urgent |= region.has_news();
    }

    /// For how long no vote needs to be read, even if it has jumped. In a step they come every few microseconds.
    pub fn rest(&self, now: ClusterTime) -> Duration {
        let left = |gap: Duration, since: ClusterTime| {
            gap.saturating_sub(Duration::from_micros(now.0.abs_diff(since.0)))
        };
        let has_news = self.regions.iter().any(Region::has_news);
        if has_news { left(NEWS_GAP, self.sent) } else { left(KNOWN_GAP, self.echoed) }.min(self.due_in(now))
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
        for Recipients { controllers, hears, is_waiting } in &self.audience {
            let mut send = |digest: Digest| controllers.iter().for_each(|to| send(*to, digest.clone()));
            for vote in
                self.regions.iter().zip(hears).filter(|(_, hears)| **hears).flat_map(|(it, _)| &it.waiting)
            {
                if votes.len() == Digest::MAX_VOTES {
                    // Only the last part says how far the relay has got.
                    send(Digest::new(now, self.sent, &votes));
                    votes.clear();
                }
                votes.push(*vote);
            }
            if *is_waiting || !votes.is_empty() {
                send(Digest::new(now, now, &votes));
            }
            votes.clear();
        }
        self.regions.iter_mut().for_each(|region| region.waiting.clear());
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
        digester.serve(&[0.0, 0.5]);
        for ms in 1..=35 {
            let arrived = ClusterTime(ms * 1000);
            for index in 0..votes_per_ms {
                let (seat, window) = (Seat { feeder: 0, index }, arrived.window());
                let vote = Vote { seat, rank: 0, rests: false, window, frequency_mhz: 50_000, arrived };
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
    fn a_step_is_news_only_until_a_command_has_answered_it() {
        let mut digester = Digester::default();
        digester.configure(&[vec![Role::Controller.node(0)]]);
        let mut jump = |ms: u64, estimate_mhz, frequency_mhz| {
            let (arrived, mut sent) = (ClusterTime(ms * 1000), false);
            let vote = Vote {
                seat: Seat::default(),
                rank: 0,
                rests: false,
                window: arrived.window(),
                frequency_mhz,
                arrived,
            };
            digester.on_estimate(0, estimate_mhz);
            (0..16).for_each(|_| digester.vote(0, vote, true));
            digester.tick(arrived, |_, _| sent = true);
            (sent, digester.rest(arrived))
        };
        assert_eq!(jump(1, 50_000, 49_750), (true, NEWS_GAP));
        assert_eq!(jump(2, 49_770, 49_750), (true, NEWS_GAP), "the command went only part of the way");
        jump(3, 49_752, 49_750);
        assert_eq!(jump(4, 49_752, 49_750), (false, KNOWN_GAP));
        assert_eq!(jump(5, 49_752, 49_500), (true, NEWS_GAP), "a second step");
    }

    #[test]
    fn digests_go_without_votes_and_many_votes_take_several() {
        assert_eq!(digests(0, |_, _| false), [(10, 0), (20, 0), (30, 0)]);
        assert_eq!(digests(15, |_, _| false)[..2], [(10, Digest::MAX_VOTES), (10, 150 - Digest::MAX_VOTES)]);
    }
}
