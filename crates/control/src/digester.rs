//! Packs the votes that reach a gateway or a relay into digests: seldom while they agree, and at once on a step.

use std::time::Duration;

use nordlicht_core::message::control::{ControlMessage, Digest, Vote};
use nordlicht_core::{ClusterMap, ClusterTime, Lane, Message, Mono, NodeId, Outbox, Role};
use nordlicht_wire::{ReadingHead, RegionId};

use crate::votes::{NOMINAL_MHZ, fresh_ms, is_fresh, sample_ms};

/// The votes of one digest, so that it fits the urgent lane.
const DIGEST_BYTES: usize = Lane::URGENT_BYTES - 20;
/// The most votes that wait for one region's next digest. Any more are dropped and counted.
const MAX_WAITING: usize = 4096;
/// Five times a meter's noise. A vote this far from its region's level is news.
const NEWS_MHZ: u16 = 25;
/// Between digests with alarms. Each meter raises one, so they can't keep this pace up.
const ALARM_GAP: Duration = Duration::from_micros(300);
/// More news is expected for this long.
pub const AFTER_NEWS: Duration = Duration::from_millis(3);

/// How often digests leave, and as what.
#[derive(Clone, Copy, Debug)]
pub struct Cadence {
    /// All senders use the same multiples of it, so that a controller wakes once for all of them.
    calm_ms: u64,
    /// While there is news. Bad meters can be news for ever.
    news: Duration,
    message: fn(Digest) -> ControlMessage,
}

impl Cadence {
    pub const GATEWAY: Self =
        Self { calm_ms: 20, news: Duration::from_millis(5), message: ControlMessage::Digest };
    pub const RELAY: Self =
        Self { calm_ms: 10, news: Duration::from_millis(1), message: ControlMessage::Sentinels };
}

#[derive(Default)]
struct Region {
    /// Each with its sample time.
    waiting: Vec<(u64, Vote)>,
    /// Creeps towards the median of the votes.
    level: i16,
}

pub struct Digester {
    cadence: Cadence,
    controllers: Vec<NodeId>,
    regions: Vec<Region>,
    /// The gap that the most urgent of the waiting votes allows, if one is news.
    gap: Option<Duration>,
    last_gap: Option<Duration>,
    sent: Mono,
    last_time: ClusterTime,
    pub dropped: u64,
}

impl Digester {
    pub fn new(cadence: Cadence) -> Self {
        let (controllers, regions, sent, last_time) = Default::default();
        Self { cadence, controllers, regions, gap: None, last_gap: None, sent, last_time, dropped: 0 }
    }

    pub fn configure(&mut self, map: &ClusterMap, regions: usize) {
        self.controllers = map.with_role(Role::Controller).map(|(id, _)| id).collect();
        self.regions.resize_with(regions, Region::default);
    }

    /// Takes a reading's vote, if it has one and is fresh. The caller sees to it that it is not a repeat.
    #[inline]
    pub fn vote(&mut self, now: ClusterTime, region: RegionId, head: &ReadingHead, mhz: u16, is_alarm: bool) {
        if !is_fresh(now, head) {
            return;
        }
        let Some(region) =
            self.regions.get_mut(usize::from(region)).filter(|it| it.waiting.len() < MAX_WAITING)
        else {
            self.dropped += 1;
            return;
        };
        let (time_ms, deviation_mhz) = (sample_ms(head), (i32::from(mhz) - NOMINAL_MHZ) as i16);
        let delay_ms = now.ms().saturating_sub(time_ms).min(Vote::MAX_DELAY_MS.into()) as u8;
        let vote = Vote { age_ms: 0, delay_ms, is_alarm, feeder: head.seat.feeder, deviation_mhz };
        region.waiting.push((time_ms, vote));
        if deviation_mhz.abs_diff(region.level) >= NEWS_MHZ {
            let gap = if is_alarm { ALARM_GAP } else { self.cadence.news };
            self.gap = Some(self.gap.map_or(gap, |other| other.min(gap)));
        }
        if !is_alarm {
            region.level += deviation_mhz.cmp(&region.level) as i16;
        }
    }

    /// While news is coming: how soon more votes should be taken.
    pub fn urgency(&self, now: Mono) -> Option<Duration> {
        self.gap.or(self.last_gap.filter(|_| now.since(self.sent) < AFTER_NEWS))
    }

    pub fn tick(&mut self, now: Mono, time: ClusterTime, out: &mut Outbox) {
        let is_urgent = self.gap.is_some_and(|gap| now.since(self.sent) >= gap);
        let period = |time: ClusterTime| time.ms() / self.cadence.calm_ms;
        if !is_urgent && period(time) == period(self.last_time) {
            return;
        }
        let has_news = self.gap.is_some();
        (self.sent, self.last_gap) = (now, self.gap.take());
        let mut send = |bytes: &mut Vec<u8>| {
            self.last_time = time.max(ClusterTime(self.last_time.0 + 1));
            let digest = Digest { time: self.last_time, has_news, votes: std::mem::take(bytes).into() };
            for &controller in &self.controllers {
                out.send(controller, Message::Control((self.cadence.message)(digest.clone())));
            }
        };
        let mut bytes = Vec::new();
        for (id, Region { waiting, .. }) in (0..=RegionId::MAX).zip(&mut self.regions) {
            waiting.retain(|(time_ms, _)| fresh_ms(time).contains(time_ms));
            for run in waiting.chunks(32) {
                if bytes.len() + Digest::RUN_HEAD + run.len() * Vote::LEN > DIGEST_BYTES {
                    send(&mut bytes);
                }
                bytes.reserve(DIGEST_BYTES - bytes.len());
                let dated =
                    |&(time_ms, vote)| Vote { age_ms: time.ms().wrapping_sub(time_ms) as i16, ..vote };
                Digest::write_run(&mut bytes, id, run.iter().map(dated));
            }
            waiting.clear();
        }
        if !bytes.is_empty() {
            send(&mut bytes);
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Interval, Seat, phase_ms};

    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    /// The millisecond and the number of votes of each digest, for 400 meters over one window.
    fn digests(interval: Interval, mhz: impl Fn(u64) -> u16) -> Vec<(u64, usize)> {
        let (mut digester, mut sent) = (Digester::new(Cadence::RELAY), Vec::new());
        (digester.controllers, digester.regions) = (vec![Role::Controller.node(0)], vec![Region::default()]);
        for ms in 0..=200 {
            let (time, mut out) = (ClusterTime((START_MS + ms) * 1000), Outbox::default());
            let period_ms = u64::from(interval.ms());
            for seat in (0..400).map(|index| Seat { feeder: 0, index }) {
                if ms < 200 && u64::from(phase_ms(seat)) % period_ms == ms % period_ms {
                    let head = ReadingHead { seat, time_ms: time.ms(), interval, boot: 1 };
                    digester.vote(time, 0, &head, mhz(ms), false);
                }
            }
            digester.tick(Mono(ms * 1000), time, &mut out);
            for (_, message) in out.0 {
                let Message::Control(ControlMessage::Sentinels(digest)) = message else {
                    panic!("not a digest")
                };
                sent.push((ms, digest.regions().flat_map(|(_, votes)| votes).count()));
            }
        }
        sent
    }

    #[test]
    fn a_meter_has_one_vote_however_fast_it_reports() {
        for interval in (0..4).map(Interval::from_bits) {
            assert_eq!(digests(interval, |_| 50_000).iter().map(|(_, votes)| votes).sum::<usize>(), 400);
        }
    }

    #[test]
    fn calm_votes_wait_and_a_step_does_not() {
        let sent = digests(Interval::Ms200, |ms| if ms < 33 { 50_000 } else { 49_900 });
        assert_eq!(sent[..7].iter().map(|(ms, _)| *ms).collect::<Vec<_>>(), [0, 10, 20, 30, 33, 34, 35]);
    }
}
