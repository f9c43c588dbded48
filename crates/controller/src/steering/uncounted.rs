//! A feeder's devices that have no ticket, and may draw all the same. Most have gone offline.
//!
//! Loads count them for ten minutes. Where the census has to stand in for a load, it lacks them, so they are added to it.
//! Those that only relays have heard are in neither, and are added to both.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::{Load, Silent};
use nordlicht_core::message::power;

use super::SIGNS;
use super::unseen::Unseen;

/// No ticket lives longer, from a relay that is a little late with a new roster.
const LONGEST_TICKET: Duration = Duration::from_secs(125);

#[derive(Default)]
pub struct Uncounted {
    /// How many of a load's silent devices they are.
    pub silent: u32,
    /// Towards each limit. It is never negative, since they may be off.
    demand_w: [f32; 2],
    /// What new tickets have taken off that since the last load. It lacks those of which relays know that they are back.
    perhaps_back_w: [f32; 2],
    until: Mono,
    /// The demand that has left the census with tickets, and has not returned. A first load shows where it starts.
    lapsed_w: Option<[f32; 2]>,
    pub unseen: Unseen,
    /// So many seats have ended, whose devices may hold tickets until then.
    departed: (u32, Mono),
}

impl Uncounted {
    pub fn demand_w(&self, now: Mono) -> [f32; 2] {
        if now < self.until { self.demand_w } else { [0.0; 2] }
    }

    /// Takes the holder's word of the unseen ones. No load may come to bring the sum up to date.
    pub fn adopt(&mut self, now: Mono, told: &power::Unseen) {
        let (all_w, before_w) = (self.demand_w(now), self.unseen.demand_w(now));
        self.unseen.adopt(now, told);
        self.demand_w = [0, 1].map(|side| (all_w[side] - before_w[side]).max(0.0) + told.demand_w[side]);
        self.until = self.until.max(now + Duration::from_secs(told.life_s.into()));
    }

    /// That of those which loads have, heard or not.
    pub fn lapsed_w(&self) -> [f32; 2] {
        self.lapsed_w.unwrap_or_default()
    }

    /// The part of a load's silent demand that is theirs.
    pub fn silent_w(&self, Silent { draw_w, feed_w, .. }: Silent) -> [f32; 2] {
        let lapsed_w = if self.silent > 0 { self.lapsed_w() } else { [0.0; 2] };
        [lapsed_w[0].min(draw_w as f32), lapsed_w[1].min(feed_w as f32)]
    }

    /// So many devices were moved or revoked. Loads drop them before the census does.
    pub fn on_departed(&mut self, now: Mono, devices: u32) {
        if devices > 0 {
            self.departed = (self.departed(now) + devices, now + LONGEST_TICKET);
        }
    }

    fn departed(&self, now: Mono) -> u32 {
        if now < self.departed.1 { self.departed.0 } else { 0 }
    }

    /// Takes a load and the one before it. If that still had departed devices which the census had dropped, as many silent
    /// ones have passed for being without a ticket.
    pub fn on_dropped(&mut self, at: Mono, loads: [&Load; 2]) {
        let [before, after] = loads.map(|it| it.devices + it.silent.devices);
        if at < self.departed.1 {
            self.silent = self.silent.saturating_sub(before.saturating_sub(after));
        }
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
        self.silent = self.silent.max(surplus).min(silent.devices);
        let silent_w = [silent.draw_w as f32, silent.feed_w as f32];
        let heard_w = load.power_w + load.quick.delivered_w + load.slow.delivered_w;
        let unexplained_w = (heard_w - claims.baseline_w) as f32 + silent_w[0] - silent_w[1];
        // It is exact if the load has all counted devices, and their hellos say no more than it does.
        let is_exact = self.silent == silent.devices && claims.unacked_seats == 0;
        let has_any = self.silent > 0 || surplus > 0;
        let lapsed_w = SIGNS.map(|sign| if has_any { (sign * unexplained_w).max(0.0) } else { 0.0 });
        self.lapsed_w = self.lapsed_w.filter(|_| !is_exact).or(Some(lapsed_w));
        let shown_w = [0, 1].map(|side| {
            let least_w = silent_w[side] * self.silent as f32 / silent.devices.max(1) as f32;
            let most_w = match self.silent {
                _ if devices > claims.seats => f32::INFINITY,
                0 => 0.0,
                _ => silent_w[side],
            };
            (SIGNS[side] * unexplained_w).min(most_w).max(least_w)
        });
        self.unseen.on_load(at, (devices + silent.devices).max(claims.seats + self.silent), self.lapsed_w());
        self.demand_w = [0, 1].map(|side| shown_w[side] + self.unseen.demand_w(at)[side]);
        (self.perhaps_back_w, self.until) = ([0.0; 2], at + Claims::ABSENCE);
    }

    /// The demand that leaves the census with a ticket comes here, and goes back with a new one. `load` is a fresh one.
    pub fn on_claims(&mut self, now: Mono, [before, after]: [&Claims; 2], enrolled: u32, load: Option<Load>) {
        if after.seats == before.seats {
            return;
        }
        let (left_w, known_w) = ((before.baseline_w - after.baseline_w) as f32, self.demand_w(now));
        self.demand_w = [0, 1].map(|side| (known_w[side] + SIGNS[side] * left_w).max(0.0));
        let returned_w = (after.returned_w - before.returned_w) as f32;
        if after.seats < before.seats {
            self.on_ended(now, [before, after], left_w, load);
        } else if before.seats == 0 {
            self.lapsed_w = None;
        } else {
            let back_w = if self.unseen.is_forgotten { -left_w } else { returned_w };
            let returned_w = SIGNS.map(|sign| (sign * back_w).max(0.0));
            self.lapsed_w = self.lapsed_w.map(|it| [0, 1].map(|side| (it[side] - returned_w[side]).max(0.0)));
            self.unseen.on_counted(after.seats - before.seats, returned_w);
        }
        // A controller's first census brings the devices that its load has heard.
        if before.seats > 0 {
            let back_w = self.perhaps_back_w(now);
            self.perhaps_back_w = [0, 1].map(|side| {
                let taken_w = known_w[side] - self.demand_w[side];
                (back_w[side] + taken_w - (SIGNS[side] * returned_w).min(taken_w).max(0.0)).max(0.0)
            });
        }
        self.silent = self.silent.saturating_sub(after.seats.saturating_sub(before.seats));
        if after.seats == enrolled {
            *self = Self { departed: self.departed, ..Self::default() };
        } else if after.seats > enrolled {
            // Those that leave are no longer on this feeder.
            self.demand_w = known_w;
        } else if after.seats < before.seats {
            self.until = now + Claims::ABSENCE;
        }
    }

    /// Tickets that end are taken for those of a load's silent devices, then for those of departed ones, and only beyond
    /// those for ones that it has never had. A device that said it lacks acks is not taken for departed.
    fn on_ended(&mut self, now: Mono, [before, after]: [&Claims; 2], left_w: f32, load: Option<Load>) {
        let (unacked, before, after) =
            (before.unacked_seats.saturating_sub(after.unacked_seats), before.seats, after.seats);
        let (ended, left_w) = (before - after, SIGNS.map(|sign| (sign * left_w).max(0.0)));
        let Load { devices, silent, .. } = load.unwrap_or(Load { devices: before, ..Load::default() });
        let (unheard, counted) = (before.saturating_sub(devices), silent.devices.saturating_sub(self.silent));
        let lacking = ended.min(unheard).saturating_sub(counted);
        let departed = lacking.saturating_sub(unacked).min(self.departed(now));
        let part_w = |side: usize, devices: u32| left_w[side] * devices as f32 / ended as f32;
        // Beside devices that the load lacks, its silent ones explain no more than they drew.
        let is_doubtful = counted > 0 && unheard > counted + if unacked > 0 { 0 } else { self.departed(now) };
        let (silent_w, uncounted_w) = ([silent.draw_w, silent.feed_w], self.silent_w(silent));
        let unseen_w = [0, 1].map(|side| {
            let unexplained_w =
                part_w(side, ended.min(unheard)) - (silent_w[side] as f32 - uncounted_w[side]);
            part_w(side, lacking - departed).max(if is_doubtful { unexplained_w } else { 0.0 })
        });
        let others_w = [0, 1].map(|side| left_w[side] - part_w(side, departed) - unseen_w[side]);
        (self.silent, self.departed.0) = (self.silent + ended.min(counted), self.departed.0 - departed);
        self.lapsed_w = self.lapsed_w.map(|it| [0, 1].map(|side| it[side] + others_w[side]));
        self.unseen.on_ended(now, unseen_w, others_w);
    }
}
