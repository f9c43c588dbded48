//! Which live acks wait for the next commit, so that a device on a good link gets one in 800 ms.
//!
//! Commits stay at 400 ms, since windows wait for them. A device takes 1 s without an ack for a failure, so it would
//! notice a single one of the rarer acks being lost or late. An ack therefore waits only where neither is likely: the
//! seat's link has lost nothing lately, and the feeder's commits are prompt. See `journal/rarer-acks.md`.

use nordlicht_core::ClusterTime;
use nordlicht_wire::{FeederId, SeatId, Window};

use crate::replication::receipts::Receipts;

/// Two rounds of commits, this, and a mobile link's round trip are just under the second that a device waits.
const PROMPT_MS: u64 = 74;
/// A commit has readings of its own window and of so many before, unless it or they are late.
const USUAL_WINDOWS: u64 = 3;
/// After a reading that is missing or out of order, a seat gets the acks of so many commits at once: 10 s.
const WARY_ACKS: u8 = 25;

#[derive(Clone, Copy, Default)]
struct SeatPace {
    /// The low byte of the window after those of its last live ack.
    next: Option<u8>,
    wary_acks: u8,
}

/// One feeder's. Each commit calls [`Self::begin`], then [`Self::decide`] for the seats that have unacked live readings, and
/// [`Self::on_saved`] if it reaches both disks.
///
/// No two commits in a row let acks wait, and an ack leaves only if both commits whose readings it names were saved.
#[derive(Default)]
pub struct Pace {
    seats: Vec<SeatPace>,
    /// The newest commit's number and time, and whether it lets acks wait.
    newest: (u64, ClusterTime),
    holds: bool,
    /// True in every second commit.
    is_turn: bool,
    /// The readings whose acks wait.
    waiting: u64,
    /// The last commit that was saved, and whether that was in time.
    saved: u64,
    was_prompt: bool,
}

impl Pace {
    /// Half of the feeders ack in each round, however their numbers are dealt out to gateways.
    pub fn new(feeder: FeederId) -> Self {
        Self { is_turn: feeder.count_ones().is_multiple_of(2), ..Self::default() }
    }

    /// Starts the receipts of a commit with so many new `readings`. It `has_next` if another will follow on time.
    pub fn begin(
        &mut self,
        commit: (u64, ClusterTime),
        has_next: bool,
        seats: usize,
        readings: u64,
    ) -> Receipts {
        self.seats.resize(seats, SeatPace::default());
        let ((last, _), waiting) =
            (std::mem::replace(&mut self.newest, commit), std::mem::take(&mut self.waiting));
        self.is_turn = !self.is_turn;
        self.holds = self.is_turn && has_next && self.saved == last && self.was_prompt;
        let (commit, rests_on) = (commit.0, (waiting > 0).then_some(last));
        Receipts { commit, rests_on, readings, named: readings + waiting, ..Receipts::default() }
    }

    /// The gateway itself has lost readings, so the gaps up to now say nothing of the seats' links.
    pub fn forgive(&mut self) {
        self.seats.fill(SeatPace::default());
    }

    /// Whether any ack of this commit may wait.
    pub fn holds(&self) -> bool {
        self.holds
    }

    pub fn waiting(&self) -> u64 {
        self.waiting
    }

    /// Lets `ask` find out which of this commit's acks wait.
    #[inline(always)]
    pub fn decide(&mut self, ask: impl FnOnce(&mut Deciding<'_>)) {
        let mut deciding = Deciding {
            seats: &mut self.seats,
            window: self.newest.1.window(),
            holds: self.holds,
            waiting: 0,
        };
        ask(&mut deciding);
        self.waiting = deciding.waiting;
    }

    /// Returns whether the commit that these receipts rest on was saved too.
    pub fn on_saved(&mut self, receipts: &Receipts, time: ClusterTime) -> bool {
        let (newest, began) = self.newest;
        self.was_prompt = receipts.commit == newest && time.ms() <= began.ms() + PROMPT_MS;
        let before = std::mem::replace(&mut self.saved, receipts.commit);
        receipts.rests_on.is_none_or(|it| it == before)
    }
}

/// A [`Pace`] in one commit. A loop keeps this in registers.
pub struct Deciding<'a> {
    seats: &'a mut [SeatPace],
    window: Window,
    holds: bool,
    waiting: u64,
}

impl Deciding<'_> {
    /// Takes what a seat's ack would name, and returns whether the ack is to wait. At short intervals each commit fills an
    /// ack, which is not `dense`.
    #[inline(always)]
    pub fn waits(&mut self, seat: SeatId, (first, slots): (Window, u32), dense: bool) -> bool {
        let pace = &mut self.seats[seat as usize];
        let is_next = pace.next == Some(first.0 as u8) && slots & slots.wrapping_add(1) == 0;
        let is_young = || self.window.0.wrapping_sub(first.0) <= USUAL_WINDOWS && slots >> USUAL_WINDOWS == 0;
        if self.holds && dense && is_next && pace.wary_acks == 0 && is_young() {
            self.waiting += u64::from(slots.count_ones());
            return true;
        }
        let wary_acks =
            if is_next || pace.next.is_none() { pace.wary_acks.saturating_sub(1) } else { WARY_ACKS };
        let next = dense.then(|| first.plus((u32::BITS - slots.leading_zeros()).into()).0 as u8);
        *pace = SeatPace { next, wary_acks };
        false
    }
}
