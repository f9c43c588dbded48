//! Devices that have been given seats on a feeder, and have not been heard there.
//!
//! They obey its bounds from their next welcome on. One that was moved reports and votes under its former seat until a
//! gateway has told it, and any other is refused until its enrolment counts.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::roster::Roll;
use nordlicht_wire::SeatId;

/// Room is kept for moved devices for this long. Some never run.
const MOVING: Duration = Duration::from_secs(600);
/// A device that runs and is not enrolled greets every 3.2 s, so it is heard this long after its enrolment.
const JOINING: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Arrivals {
    /// The feeder's seats, those of them that have an end, and those that were left for another feeder.
    seats: u32,
    ended: u32,
    moved_away: u32,
    awaited: Option<Awaited>,
}

/// The seats from `first` on.
#[derive(Default)]
struct Awaited {
    first: SeatId,
    /// The feeder's seats that had an end before.
    ended: u32,
    /// Until when all may be running, and the most of them that were moved, which count for longer.
    joining_until: Mono,
    moved: u32,
    moving_until: Mono,
    /// By how many more devices the feeder's loads have had, and the most that have voted from these seats.
    more_heard: f32,
    voters: f32,
}

impl Arrivals {
    /// `moved` devices of the whole fleet have changed their feeder since the last roster, if there was one. The counts
    /// don't say where each went.
    pub fn on_roll(&mut self, now: Mono, roll: &Roll, moved: Option<u32>) {
        let first = std::mem::replace(&mut self.seats, roll.seats());
        let ended = std::mem::replace(&mut self.ended, roll.ended());
        let moved_away = roll.moved().saturating_sub(std::mem::replace(&mut self.moved_away, roll.moved()));
        let (Some(moved), new @ 1..) = (moved, roll.seats().saturating_sub(first)) else { return };
        let awaited = self.awaited.get_or_insert(Awaited { first, ended, ..Awaited::default() });
        awaited.joining_until = now + JOINING;
        if let moved @ 1.. = new.min(moved.saturating_sub(moved_away)) {
            (awaited.moved, awaited.moving_until) = (awaited.moved + moved, now + MOVING);
        }
    }

    pub fn on_more_heard(&mut self, devices: f32) {
        self.awaited.iter_mut().for_each(|it| it.more_heard += devices);
    }

    /// The first of the seats whose voters it needs to know.
    pub fn first(&self) -> Option<SeatId> {
        self.awaited.as_ref().map(|it| it.first)
    }

    /// Loads don't show those that arrive as others leave, and votes do. Where only a `share` of the devices votes,
    /// a voter stands for others only as far as loads can't show them.
    pub fn on_voters(&mut self, voters: f32, share: f32) {
        if let Some(it) = &mut self.awaited {
            let most = it.more_heard + self.ended.saturating_sub(it.ended) as f32;
            it.voters = it.voters.max(voters).max((voters / share).min(most));
        }
    }

    /// How many may obey unheard.
    pub fn unheard(&self, now: Mono) -> f32 {
        let Some(it) = &self.awaited else { return 0.0 };
        let unheard = (self.seats.saturating_sub(it.first) as f32 - it.more_heard.max(it.voters)).max(0.0);
        let moved = it.moved as f32 * f32::from(now < it.moving_until);
        if now < it.joining_until { unheard } else { unheard.min(moved) }
    }

    pub fn expire(&mut self, now: Mono) {
        if self.unheard(now) == 0.0 {
            self.awaited = None;
        }
    }
}
