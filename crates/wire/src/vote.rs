//! A meter's vote on its region's frequency, on a path that telemetry doesn't share.

use crate::bytes::Reader;
use crate::frame::{open, seal, sized};
use crate::{HEADER, Key, Kind, Rejected, Seat, TAG, Window};

/// What a command asks of its region's meters.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Summons {
    /// Meters of a lower rank vote in every window.
    pub quota: u8,
    pub estimate_mhz: u16,
}

impl Summons {
    /// While no command is in force.
    pub const NONE: Self = Self { quota: Vote::NOMINAL_QUOTA, estimate_mhz: 0 };
    /// A resting member's silence says that its sample is within this of the estimate.
    const SILENT_MHZ: u16 = 20;
    /// A vote is news if it has jumped by this much,
    const JUMP_MHZ: u16 = 25;
    /// and is further than this from the estimate.
    const KNOWN_MHZ: u16 = 10;

    #[inline]
    pub fn is_member(self, rank: u8) -> bool {
        rank < self.quota.max(Vote::NOMINAL_QUOTA)
    }

    #[inline]
    pub fn rests(self, rank: u8) -> bool {
        rank >= self.quota
    }

    /// Then so few meters run that no relay's half can be spared.
    #[inline]
    pub fn needs_both_relays(self) -> bool {
        self.quota == u8::MAX
    }

    /// Whether a member sends a vote with this sample.
    #[inline]
    pub fn calls_for(self, rank: u8, seat: Seat, window: Window, mhz: u16) -> bool {
        !self.rests(rank) || Vote::is_turn(seat, window) || mhz.abs_diff(self.estimate_mhz) > Self::SILENT_MHZ
    }

    #[inline]
    pub fn is_news(self, last_vote_mhz: u16, mhz: u16) -> bool {
        mhz.abs_diff(last_vote_mhz) >= Self::JUMP_MHZ && mhz.abs_diff(self.estimate_mhz) > Self::KNOWN_MHZ
    }
}

/// Device to relay, at most once in each window.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Vote {
    pub seat: Seat,
    /// With `counter`, it keeps nonces apart whatever the device's clock does.
    pub boot: u32,
    pub counter: u32,
    /// See [`Summons::is_news`]. That wakes the relay.
    pub is_news: bool,
    /// Its meter may now be silent until its next turn.
    pub rests: bool,
    pub window: Window,
    pub frequency_mhz: u16,
}

impl Vote {
    pub const LEN: usize = HEADER + 7 + TAG;
    /// The first byte of a vote that is news, and of one that is not.
    pub const NEWS: u8 = Kind::Vote as u8 | 1;
    pub const CALM: u8 = Kind::Vote as u8;
    /// Meters of a lower rank are always members.
    pub const NOMINAL_QUOTA: u8 = 16;
    pub const RESTING_QUOTA: u8 = 3;
    /// A member that rests still votes once in so many windows.
    pub const TURNS: u64 = 8;

    /// The lowest bit of a seat's index chooses its relay, so it has no part in this.
    #[inline]
    pub const fn turn(seat: Seat) -> u8 {
        (seat.index as u64 / 2 % Self::TURNS) as u8
    }

    #[inline]
    pub const fn is_turn(seat: Seat, window: Window) -> bool {
        window.0 % Self::TURNS == Self::turn(seat) as u64
    }

    pub fn seal(&self, key: &Key) -> [u8; Self::LEN] {
        seal(key, if self.is_news { Self::NEWS } else { Self::CALM }, |writer| {
            writer.seat(self.seat).uint::<4>(self.boot).uint::<4>(self.counter).uint::<2>(self.rests);
            writer.uint::<5>(self.window.0).uint::<2>(self.frequency_mhz);
        })
    }

    /// The seat, not yet authenticated.
    pub fn peek(frame: &[u8]) -> Result<Seat, Rejected> {
        Ok(Reader(&sized::<{ Self::LEN }>(Kind::Vote, frame)?[1..]).seat())
    }

    pub fn open(frame: &[u8], key: &Key) -> Result<Self, Rejected> {
        let plain = open::<{ Self::LEN }>(key, Kind::Vote, frame)?;
        let (mut header, mut body) = (Reader(frame), Reader(&plain[HEADER..]));
        Ok(Self {
            is_news: header.u8() == Self::NEWS,
            seat: header.seat(),
            boot: header.u32(),
            counter: header.u32(),
            rests: header.u8() & 1 != 0,
            window: Window(body.uint::<5>()),
            frequency_mhz: body.u16(),
        })
    }
}
