//! Revoked devices that are prompted to greet, so that they are turned away. Their gateways may not know, and their next
//! turn may be 40 s off.

use std::collections::VecDeque;
use std::time::Duration;

use nordlicht_core::{Mono, Roster};
use nordlicht_wire::{DeviceId, FeederId, Seat};

/// A prompt may be lost, or lead to a relay that doesn't know. A device heeds one in 3 s.
const TRIES: u8 = 5;
const AGAIN_AFTER: Duration = Duration::from_secs(4);
/// Each brings a hello and a look-up, so they go out at 3,200 a second.
const AT_ONCE: usize = 32;
const PAUSE: Duration = Duration::from_millis(10);

#[derive(Default)]
pub struct Dismissals {
    new: Vec<(DeviceId, Seat)>,
    /// In the order in which they are due, with the tries that are left.
    repeats: VecDeque<(Mono, u8, (DeviceId, Seat))>,
    paused_until: Mono,
}

impl Dismissals {
    /// If the roster `before` was a backup's, moved devices are prompted too. A welcome may have named their former
    /// feeder, and no gateway corrects a device that sends from its right seat.
    pub fn on_roster(&mut self, before: &Roster, roster: &Roster, was_backups: bool) {
        for (feeder, roll) in (0..=FeederId::MAX).zip(roster.feeders()) {
            let Some((old, new)) = before.table(feeder).zip(roll.table()) else { continue };
            if old.ended_count() != new.ended_count() {
                let revoked =
                    new.terms().filter(|(_, term)| term.is_revoked() || was_backups && !term.is_open());
                let held = |index| Some((old.holder(index)?, Seat { feeder, index }));
                self.new.extend(revoked.flat_map(|(seats, _)| seats).filter_map(held));
            }
        }
    }

    pub fn take_due(&mut self, now: Mono) -> Vec<(DeviceId, Seat)> {
        if now < self.paused_until {
            return Vec::new();
        }
        self.paused_until = now + PAUSE;
        let next = || {
            let first = self.new.pop().map(|it| (now, TRIES, it));
            let (_, tries, revoked) = first.or_else(|| self.repeats.pop_front_if(|it| now >= it.0))?;
            self.repeats.extend((tries > 1).then_some((now + AGAIN_AFTER, tries - 1, revoked)));
            Some(revoked)
        };
        std::iter::from_fn(next).take(AT_ONCE).collect()
    }
}
