//! A feeder's turn at sending its backlog, and so the credit in its acks.
//!
//! In a turn all of a feeder's devices send the same old windows, which is what makes those cheap to save. A device
//! takes a reading for lost once a later one is acked. So a commit that leaves old readings in the queue must give no
//! credit, or they would all come again. The turn ends there, and the feeder waits for another.

use nordlicht_wire::{Credit, Window};

/// A device saves its credit up for a batch of so many readings, if it has that many to send.
const FULL_BATCH: usize = 16;
/// Enough for what links lose, and for a backlog to show itself.
const CALM_CREDIT: u8 = 2;
/// A full batch in each commit. If every device uses that, the feeder sends 3.5 times its usual bytes.
const FIRST_CREDIT: u8 = 8;
/// The credit doubles up to this while the feeder's live readings stay on time. Ten minutes of readings then take 19 s.
const MOST_CREDIT: u8 = 32;
/// A turn outlasts its last batch by so many commits. At the calm credit, a batch that a link has lost would wait for seconds.
const QUIET_COMMITS: u8 = 4;
/// A smaller feeder is given the room of one that has so many readings in a commit.
const LEAST_USUAL: usize = 16;
/// Whatever the load, a commit takes one old reading for so many live ones.
pub const LIVE_FOR_EACH_OLD: usize = 32;
/// Acks are held back for a second. A feeder waits so many commits for those, however many more follow.
const COMMITS_FOR_HELD_ACKS: u8 = 4;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Calm,
    /// It has a backlog, and no credit.
    Waiting,
    /// Its next acks will tell its devices to send.
    Granted,
    /// No device has asked for more in the last `quiet` commits. The credit `is_new` until the feeder's link has shown
    /// whether it carries that much.
    Sending { quiet: u8, is_new: bool },
    /// Devices were told to stop so many `commits` ago.
    Stopped { commits: u8 },
}

/// How a commit finds its feeder.
#[derive(Clone, Copy, Default)]
pub struct Found {
    pub seats: usize,
    /// This commit's new readings, but for those that were taken in bulk.
    pub live: usize,
    /// The seats whose reading of a recent window has come.
    pub punctual: usize,
    /// The old readings that this commit leaves in the queue.
    pub queued: usize,
    /// Acks of earlier old readings have not left yet.
    pub holds_acks: bool,
    /// The gateway has stood still, so any device may now be behind.
    pub has_paused: bool,
    /// The thread has time for old readings.
    pub has_time: bool,
}

#[derive(Default)]
pub struct Turn {
    stage: Stage,
    /// The feeder's seats, and the live readings of its last commit.
    seats: usize,
    live: usize,
    /// How often the credit of its turns has doubled.
    doublings: u8,
    /// The most seats that have lately been punctual, and whether far fewer were at the present credit.
    most_punctual: usize,
    is_strained: bool,
    /// The old readings since the last commit, and those of them whose devices seem to have more.
    arrived: usize,
    in_full_batches: usize,
    /// Some device seems to have more than it has sent.
    wants_more: bool,
    /// The oldest window that has come since the last commit with a credit.
    oldest: Option<Window>,
    /// About how many readings the turn that it waits for will bring.
    foreseen: usize,
    /// About how many the last commit has asked for, and what has yet to come of those and the commit's before.
    asked: usize,
    coming: usize,
    /// What the lane has yet to take of the readings that came before devices heard of the stop.
    left: usize,
    /// That of the last commit's acks.
    told: Option<Credit>,
}

impl Turn {
    /// A frame with so many old `readings` has come.
    #[inline]
    pub fn on_arrived(&mut self, readings: usize, oldest: Window) {
        (self.arrived, self.coming) = (self.arrived + readings, self.coming.saturating_sub(readings));
        self.in_full_batches += if readings >= FULL_BATCH { readings } else { 0 };
        self.oldest = Some(self.oldest.map_or(oldest, |it| it.min(oldest)));
    }

    pub fn on_taken(&mut self, readings: usize) {
        self.left = self.left.saturating_sub(readings);
    }

    /// Moves on by one of the feeder's regular commits. True if it has begun to wait for [`Self::grant`].
    pub fn on_commit(&mut self, found: Found) -> bool {
        let Found { seats, live, punctual, queued, holds_acks, has_paused, has_time } = found;
        let (before, arrived) = (self.stage, std::mem::take(&mut self.arrived));
        let in_full_batches = std::mem::take(&mut self.in_full_batches);
        // Devices that come back bring a backlog. They should not have to show it first, a few at a time.
        let have_returned = has_paused || live > 2 * self.live + seats / 2;
        (self.seats, self.live) = (seats, live);
        self.coming = self.coming.min(std::mem::take(&mut self.asked));
        self.wants_more |= have_returned || in_full_batches > 0 || arrived > self.room() / 4;
        self.watch_link(punctual);
        let next = if self.wants_more { Stage::Waiting } else { Stage::Calm };
        // A busy thread's acks may be late. Their readings are then still to come, and another credit would double them.
        let is_unanswered = !has_time && self.coming > self.room();
        self.stage = match before {
            Stage::Calm | Stage::Sending { .. }
                if queued > 0 || holds_acks && arrived > 0 || is_unanswered =>
            {
                // A feeder that comes from calm has not shown that its link carries even the first credit.
                (self.left, self.is_strained) = (queued, self.is_strained || before == Stage::Calm);
                Stage::Stopped { commits: 0 }
            }
            Stage::Sending { quiet, is_new } if !has_paused && (self.wants_more || quiet < QUIET_COMMITS) => {
                let (credit, is_tried) = (self.turn_credit(), self.wants_more && !is_new);
                if is_tried {
                    self.adjust_credit();
                }
                self.asked = in_full_batches * self.turn_credit() / credit;
                self.coming += self.asked;
                Stage::Sending { quiet: if self.wants_more { 0 } else { quiet + 1 }, is_new: is_tried }
            }
            Stage::Calm | Stage::Sending { .. } => next,
            Stage::Stopped { commits } => {
                // What comes later is from devices that ignore their credit, and must not hold up their neighbours.
                self.left = if commits == 0 { queued } else { self.left };
                if self.left > 0 || holds_acks && commits < COMMITS_FOR_HELD_ACKS {
                    Stage::Stopped { commits: commits.saturating_add(1) }
                } else {
                    self.adjust_credit();
                    next
                }
            }
            Stage::Waiting | Stage::Granted => before,
        };
        if have_returned || self.stage == Stage::Calm {
            self.doublings = 0;
        }
        self.stage == Stage::Waiting && before != Stage::Waiting
    }

    /// A link that is too narrow for a turn delays or loses the live readings beside it. So does a gateway that is too busy.
    fn watch_link(&mut self, punctual: usize) {
        self.is_strained |= self.is_under_way() && 8 * punctual < 7 * self.most_punctual;
        // An outage says nothing of how many devices there are.
        let forgotten = if punctual > 0 { self.most_punctual.div_ceil(64) } else { 0 };
        self.most_punctual = punctual.max(self.most_punctual - forgotten);
    }

    fn adjust_credit(&mut self) {
        if std::mem::take(&mut self.is_strained) {
            self.doublings = self.doublings.saturating_sub(1);
        } else if self.turn_credit() < MOST_CREDIT.into() {
            self.doublings += 1;
        }
    }

    /// Call it when the feeder has begun to wait, with the readings that the ledger seems to lack. True if those are so
    /// few that the calm credit would bring them too, and the turn need not wait for others.
    pub fn on_waiting(&mut self, lacking: usize) -> bool {
        self.foreseen = lacking.min(self.full_turn());
        lacking <= self.room()
    }

    /// False unless it was waiting.
    pub fn grant(&mut self) -> bool {
        let is_waiting = self.stage == Stage::Waiting;
        if is_waiting {
            self.stage = Stage::Granted;
        }
        is_waiting
    }

    /// The credit for the acks of a commit, and whether devices have been told another.
    pub fn tell(&mut self) -> (Credit, bool) {
        if self.stage == Stage::Granted {
            self.stage = Stage::Sending { quiet: 0, is_new: true };
            (self.asked, self.coming, self.is_strained) = (self.foreseen, self.foreseen, false);
        }
        let credit = self.credit();
        if credit.0 > 0 {
            (self.wants_more, self.oldest) = (false, None);
        }
        (credit, self.told.replace(credit).is_some_and(|told| told != credit))
    }

    pub fn credit(&self) -> Credit {
        Credit::whole(match self.stage {
            Stage::Calm => CALM_CREDIT,
            Stage::Sending { .. } => FIRST_CREDIT << self.doublings,
            Stage::Waiting | Stage::Granted | Stage::Stopped { .. } => 0,
        })
    }

    /// The readings that the lane must count on from this feeder.
    pub fn expected(&self) -> usize {
        match self.stage {
            Stage::Calm | Stage::Waiting => 0,
            Stage::Granted => self.foreseen,
            Stage::Sending { .. } => self.coming + self.arrived,
            Stage::Stopped { commits: 0 } => self.coming + self.arrived + self.left,
            Stage::Stopped { .. } => self.left,
        }
    }

    /// The most readings that may wait in the feeder's queue: what three commits' credit brings.
    pub fn limit(&self) -> usize {
        3 * if self.is_under_way() { self.full_turn() } else { usize::from(CALM_CREDIT) * self.room() }
    }

    /// Whether devices may be sending what a turn has asked for.
    pub fn is_under_way(&self) -> bool {
        matches!(self.stage, Stage::Sending { .. } | Stage::Stopped { commits: 0 })
    }

    /// What each commit takes even without time to spare. It makes up for what bad links lose.
    pub fn ration(&self) -> usize {
        self.usual().div_ceil(LIVE_FOR_EACH_OLD).max(1)
    }

    pub fn oldest(&self) -> Window {
        self.oldest.unwrap_or(Window::NEVER)
    }

    pub fn on_enrolled(&mut self, seats: usize) {
        self.seats = seats;
    }

    /// The live readings of a commit: two for each seat, or more at short intervals.
    pub fn usual(&self) -> usize {
        self.live.clamp(2 * self.seats, 16 * self.seats)
    }

    /// What one commit's credit brings if every device uses it.
    pub fn full_turn(&self) -> usize {
        self.turn_credit() * self.room()
    }

    fn turn_credit(&self) -> usize {
        usize::from(FIRST_CREDIT) << self.doublings
    }

    fn room(&self) -> usize {
        self.usual().max(LEAST_USUAL)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEATS: usize = 1000;
    const CLEAR: Found = Found {
        seats: SEATS,
        live: 2 * SEATS,
        punctual: SEATS,
        queued: 0,
        holds_acks: false,
        has_paused: false,
        has_time: true,
    };

    fn calm() -> Turn {
        Turn { seats: SEATS, live: 2 * SEATS, ..Turn::default() }
    }

    /// So many seats send a full batch for each 8 of their credit, and a commit follows. Its turn is granted at once.
    fn commit(turn: &mut Turn, seats: usize, found: Found) -> u16 {
        let batches = (seats * usize::from(turn.credit().0)).div_ceil(8 * 256);
        (0..batches).for_each(|_| turn.on_arrived(FULL_BATCH, Window(7)));
        if turn.on_commit(found) {
            turn.on_waiting(usize::MAX);
            turn.grant();
        }
        turn.tell().0.0 / 256
    }

    #[test]
    fn the_credit_doubles_once_it_has_been_tried_and_outlasts_the_last_batch() {
        for behind in [1, SEATS] {
            let turn = &mut calm();
            assert_eq!([behind; 6].map(|seats| commit(turn, seats, CLEAR)), [8, 8, 16, 16, 32, 32]);
            assert_eq!([0; 5].map(|seats| commit(turn, seats, CLEAR)), [32, 32, 32, 32, 2]);
        }
    }

    #[test]
    fn the_credit_rises_no_further_than_the_feeders_link_carries() {
        for (carried, most) in [(4, 8), (8, 16), (32, 32)] {
            let (turn, mut credit) = (&mut calm(), 2);
            let credits = [(); 12].map(|()| {
                let punctual = if credit > carried { SEATS / 2 } else { SEATS };
                credit = commit(turn, SEATS, Found { punctual, ..CLEAR });
                credit
            });
            assert_eq!(credits.iter().max(), Some(&most), "{credits:?}");
            assert!(credits[4..].contains(&carried.max(8)), "{credits:?}");
        }
    }

    #[test]
    fn a_lone_devices_credit_is_not_given_to_all_after_a_pause() {
        for seats in [0, 1] {
            let turn = &mut calm();
            assert_eq!([1; 5].map(|seats| commit(turn, seats, CLEAR))[4], 32);
            assert_eq!(commit(turn, seats, Found { has_paused: true, ..CLEAR }), 8);
        }
    }

    #[test]
    fn a_busy_gateway_counts_on_a_turn_whose_acks_are_late_and_asks_for_no_more() {
        let (turn, busy) = (&mut calm(), Found { has_time: false, ..CLEAR });
        assert_eq!([SEATS, 0].map(|seats| commit(turn, seats, busy)), [8, 0]);
        assert_eq!(turn.expected(), FULL_BATCH * SEATS);
        assert_eq!((commit(turn, 0, busy), turn.expected()), (2, 0));
    }

    #[test]
    fn the_first_acks_of_devices_that_come_back_begin_a_turn() {
        let turn = &mut calm();
        let credits =
            [2000, 1500, 2500, 0, 0, 800, 2000].map(|live| commit(turn, 0, Found { live, ..CLEAR }));
        assert_eq!(credits, [2, 2, 2, 2, 2, 8, 8]);
    }

    #[test]
    fn no_credit_is_given_until_the_lane_has_taken_what_a_turn_brought() {
        let (turn, left) = (&mut calm(), |queued| Found { queued, ..CLEAR });
        assert_eq!([CLEAR, left(12_000), left(16_000)].map(|it| commit(turn, SEATS, it)), [8, 0, 0]);
        turn.on_taken(15_999);
        assert_eq!((commit(turn, SEATS, left(1)), turn.expected()), (0, 1));
        turn.on_taken(1);
        assert_eq!(commit(turn, SEATS, CLEAR), 16);
    }

    #[test]
    fn a_device_that_keeps_the_queue_or_the_held_acks_filled_does_not_keep_its_neighbours_from_their_turns() {
        let (mut turn, found) = (calm(), Found { queued: 500, holds_acks: true, ..CLEAR });
        let credits = [(); 14].map(|()| {
            turn.on_taken(500);
            turn.on_arrived(500, Window(7));
            commit(&mut turn, SEATS, found)
        });
        assert_eq!(credits.iter().filter(|credit| **credit >= 8).count(), 2, "{credits:?}");
    }

    #[test]
    fn what_links_lose_needs_no_turn_and_no_ack_of_its_own() {
        let mut turn = calm();
        for _ in 0..5 {
            (0..100).for_each(|_| turn.on_arrived(2, Window(7)));
            assert_eq!((turn.on_commit(CLEAR), turn.tell()), (false, (Credit::whole(2), false)));
        }
    }
}
