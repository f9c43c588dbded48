//! Members' votes on the frequency, on their way from a relay to the controllers.

use bytes::Bytes;
use nordlicht_wire::{Seat, WINDOW_MS, Window, phase_ms};
use serde::{Deserialize, Serialize};

use super::Lane;
use crate::ClusterTime;

/// One member's frequency in one window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub seat: Seat,
    /// It counts while that makes it a member.
    pub rank: u8,
    pub rests: bool,
    pub window: Window,
    pub frequency_mhz: u16,
    /// When it reached the relay.
    pub arrived: ClusterTime,
}

impl Vote {
    const LEN: usize = 12;
    /// A vote that takes longer to arrive says nothing about the present.
    pub const MAX_AGE_MS: u64 = 150;
    /// How far ahead a device's clock may be.
    pub const MAX_LEAD_MS: u64 = 50;

    /// The seat's phase, by the device's clock. No member can choose it.
    #[inline]
    pub fn sampled(&self) -> ClusterTime {
        ClusterTime((self.window.start_ms() + u64::from(phase_ms(self.seat))) * 1000)
    }

    /// Whether a vote of this seat and window counts, if it arrives now.
    #[inline]
    pub fn is_fresh(seat: Seat, window: Window, now: ClusterTime) -> bool {
        let sampled_ms = window.start_ms().saturating_add(phase_ms(seat).into());
        (now.ms().saturating_sub(Self::MAX_AGE_MS)..=now.ms() + Self::MAX_LEAD_MS).contains(&sampled_ms)
    }
}

/// The votes that reached a relay since its last digest.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Digest {
    pub time: ClusterTime,
    /// The relay has passed on all that arrived until then. So a digest without votes says something too.
    pub reported: ClusterTime,
    /// Flat, so that a controller allocates once.
    votes: Bytes,
}

impl Digest {
    /// So many fit the urgent lane.
    pub const MAX_VOTES: usize = (Lane::URGENT_BYTES - 24) / Vote::LEN;
    /// The unit of the time from a vote's arrival to the digest's.
    const TICK_US: u64 = 16;

    /// `votes` are fresh, and arrived in the second before `time`.
    pub fn new(time: ClusterTime, reported: ClusterTime, votes: &[Vote]) -> Self {
        let last_window = Self::last_window(time);
        let encode = |vote: &Vote| {
            let waited = (time.0.saturating_sub(vote.arrived.0) / Self::TICK_US).min(u16::MAX.into()) as u16;
            let ([f0, f1], [i0, i1, i2, i3]) =
                (vote.seat.feeder.to_le_bytes(), vote.seat.index.to_le_bytes());
            let ([m0, m1], [w0, w1]) = (vote.frequency_mhz.to_le_bytes(), waited.to_le_bytes());
            [
                f0,
                f1,
                i0,
                i1,
                i2,
                i3,
                vote.rank,
                last_window.0.wrapping_sub(vote.window.0) as u8 & 0x7F | u8::from(vote.rests) << 7,
                m0,
                m1,
                w0,
                w1,
            ]
        };
        Self { time, reported, votes: Vec::from_iter(votes.iter().map(encode)).into_flattened().into() }
    }

    pub fn votes(&self) -> impl Iterator<Item = Vote> {
        let (votes, _) = self.votes.as_chunks::<{ Vote::LEN }>();
        votes.iter().map(|&[f0, f1, i0, i1, i2, i3, rank, age, m0, m1, w0, w1]| Vote {
            seat: Seat { feeder: u16::from_le_bytes([f0, f1]), index: u32::from_le_bytes([i0, i1, i2, i3]) },
            rank,
            rests: age >> 7 != 0,
            window: Self::last_window(self.time).minus((age & 0x7F).into()),
            frequency_mhz: u16::from_le_bytes([m0, m1]),
            arrived: ClusterTime(
                self.time.0.saturating_sub(u64::from(u16::from_le_bytes([w0, w1])) * Self::TICK_US),
            ),
        })
    }

    /// No fresh vote is of a later one.
    fn last_window(time: ClusterTime) -> Window {
        Window::of_ms(time.ms() + WINDOW_MS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_full_digest_fits_its_lane_and_gives_its_votes_back() {
        let time = ClusterTime(1_800_000_000_190_000);
        let vote = |index: u64| Vote {
            seat: Seat { feeder: u16::MAX - index as u16, index: u32::MAX - index as u32 },
            rank: index as u8,
            rests: index.is_multiple_of(2),
            window: time.window().plus(1).minus(index % 3),
            frequency_mhz: 49_000 + index as u16,
            arrived: ClusterTime(time.0 - index * 1600),
        };
        let votes: Vec<_> = (0..Digest::MAX_VOTES as u64).map(vote).collect();
        let digest = Digest::new(time, time, &votes);
        assert_eq!(digest.votes().collect::<Vec<_>>(), votes);
        assert!(postcard::to_stdvec(&digest).unwrap().len() + 2 <= Lane::URGENT_BYTES);
    }
}
