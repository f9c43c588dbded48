//! A feeder's devices that have no ticket, and may draw all the same. Most have gone offline.
//!
//! Loads count them for ten minutes. Where the census has to stand in for a load, it lacks them, so they are added to it.
//! Those that only relays have heard are in neither, and are added to both.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power::Unseen;
use nordlicht_wire::FeederId;

use super::SIGNS;

#[derive(Default)]
pub struct Uncounted {
    /// How many of a load's silent devices they are.
    pub silent: u32,
    /// Towards each limit. It is never negative, since they may be off.
    demand_w: [f32; 2],
    /// What new tickets have taken off that since the last load. It lacks those of which relays know that they are back.
    perhaps_back_w: [f32; 2],
    until: Mono,
    /// The demand of those that loads lack, and until when it counts.
    unseen: ([f32; 2], Mono),
}

impl Uncounted {
    pub fn demand_w(&self, now: Mono) -> [f32; 2] {
        if now < self.until { self.demand_w } else { [0.0; 2] }
    }

    /// The part of that which no load has.
    pub fn unseen_w(&self, now: Mono) -> [f32; 2] {
        if now < self.unseen.1 { self.unseen.0 } else { [0.0; 2] }
    }

    /// For the standbys. They are also told when it has fallen to nothing.
    pub fn unseen(&self, now: Mono, feeder: FeederId) -> Option<Unseen> {
        let life_s = self.unseen.1.since(now).as_secs() as u16;
        (life_s > 0).then_some(Unseen { feeder, demand_w: self.unseen.0, life_s })
    }

    pub fn adopt(&mut self, now: Mono, unseen: &Unseen) {
        self.unseen = (unseen.demand_w, now + Duration::from_secs(unseen.life_s.into()));
    }

    /// It calls for no relief, but a push leaves room for it.
    pub fn perhaps_back_w(&self, now: Mono) -> [f32; 2] {
        if now < self.until { self.perhaps_back_w } else { [0.0; 2] }
    }

    /// Takes a load that has most of the counted devices. Sums don't say which of its silent ones have a ticket, so those
    /// without have their share by number, or what the claims leave unexplained if that is more.
    pub fn on_load(&mut self, at: Mono, load: &Load, claims: &Claims) {
        let Load { devices, silent, .. } = *load;
        let surplus = (devices + silent.devices).saturating_sub(claims.seats);
        if surplus > self.silent {
            // The gateway has heard more than was known, and those may be the same.
            self.unseen = Default::default();
        }
        self.silent = self.silent.max(surplus).min(silent.devices);
        let silent_w = [silent.draw_w as f32, silent.feed_w as f32];
        let heard_w = load.power_w + load.quick.delivered_w + load.slow.delivered_w;
        let unexplained_w = (heard_w - claims.baseline_w) as f32 + silent_w[0] - silent_w[1];
        self.demand_w = [0, 1].map(|side| {
            let least_w = silent_w[side] * self.silent as f32 / silent.devices.max(1) as f32;
            let most_w = match self.silent {
                _ if devices > claims.seats => f32::INFINITY,
                0 => 0.0,
                _ => silent_w[side],
            };
            (SIGNS[side] * unexplained_w).min(most_w).max(least_w) + self.unseen_w(at)[side]
        });
        (self.perhaps_back_w, self.until) = ([0.0; 2], at + Claims::ABSENCE);
    }

    /// The demand that leaves the census with a ticket comes here, and goes back with a new one. `load` is a fresh one.
    pub fn on_claims(&mut self, now: Mono, [before, after]: [&Claims; 2], enrolled: u32, load: Option<Load>) {
        if after.seats == before.seats {
            return;
        }
        let (left_w, known_w) = ((before.baseline_w - after.baseline_w) as f32, self.demand_w(now));
        self.demand_w = [0, 1].map(|side| (known_w[side] + SIGNS[side] * left_w).max(0.0));
        self.follow_unseen(now, [before, after], load);
        // A controller's first census brings the devices that its load has heard.
        if before.seats > 0 {
            let back_w = self.perhaps_back_w(now);
            let returned_w = (after.returned_w - before.returned_w) as f32;
            self.perhaps_back_w = [0, 1].map(|side| {
                let taken_w = known_w[side] - self.demand_w[side];
                (back_w[side] + taken_w - (SIGNS[side] * returned_w).min(taken_w).max(0.0)).max(0.0)
            });
        }
        self.silent = self.silent.saturating_sub(after.seats.saturating_sub(before.seats));
        if after.seats == enrolled {
            *self = Self::default();
        } else if after.seats > enrolled {
            // Those that leave are no longer on this feeder.
            self.demand_w = known_w;
        } else if after.seats < before.seats {
            self.until = now + Claims::ABSENCE;
        }
    }

    /// Tickets that end are taken for those of a load's silent devices, and only beyond those for ones that it lacks.
    fn follow_unseen(&mut self, now: Mono, [before, after]: [&Claims; 2], load: Option<Load>) {
        let (known_w, left_w) = (self.unseen_w(now), (before.baseline_w - after.baseline_w) as f32);
        let Some(ended) = before.seats.checked_sub(after.seats) else {
            self.unseen.0 =
                [0, 1].map(|side| (known_w[side] + SIGNS[side] * left_w).clamp(0.0, known_w[side]));
            return;
        };
        let unseen = load.map_or(0, |Load { devices, silent, .. }| {
            ended
                .min(before.seats.saturating_sub(devices))
                .saturating_sub(silent.devices.saturating_sub(self.silent))
        });
        if unseen > 0 {
            let theirs_w = left_w * unseen as f32 / ended as f32;
            self.unseen =
                ([0, 1].map(|side| known_w[side] + (SIGNS[side] * theirs_w).max(0.0)), now + Claims::ABSENCE);
        }
    }
}
