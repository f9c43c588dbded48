//! A feeder's offline devices that only relays had heard. Once their tickets have ended, neither a load nor the census has them.
//!
//! Both have only sums, so what befalls another device can look like their return. In that doubt they go on counting.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::Load;
use nordlicht_core::message::power;
use nordlicht_wire::FeederId;

#[derive(Default)]
pub struct Unseen {
    /// Towards each limit, and until when it counts.
    demand_w: [f32; 2],
    until: Mono,
    /// `None` until the next load.
    others: Option<Others>,
    /// Returns that were taken for those of others.
    doubted_w: [f32; 2],
    /// A register has started since, which takes them for new devices. So any new ticket must pass for a return.
    pub is_forgotten: bool,
}

/// The rest of the feeder.
#[derive(Clone, Copy)]
struct Others {
    /// The most that a load can have of them.
    devices: u32,
    /// The demand of those without a ticket.
    lapsed_w: [f32; 2],
}

impl Unseen {
    pub fn demand_w(&self, now: Mono) -> [f32; 2] {
        if now < self.until { self.demand_w } else { [0.0; 2] }
    }

    /// The part of that which may be back, and so count twice, and the demand of all devices without a ticket.
    pub fn doubt_w(&self, at: Mono, load: &Load, side: usize) -> Option<[f32; 2]> {
        let (others, demand_w) = (self.others?, self.demand_w(at)[side]);
        let has_more = load.devices + load.silent.devices > others.devices;
        Some([
            if has_more { demand_w } else { self.doubted_w[side].min(demand_w) },
            others.lapsed_w[side] + demand_w,
        ])
    }

    /// Of late. They may be back, and still reach no gateway.
    pub fn has_had_any(&self, now: Mono) -> bool {
        now < self.until
    }

    /// For the standbys. They are also told when it has fallen to nothing.
    pub fn told(&self, now: Mono, feeder: FeederId) -> Option<power::Unseen> {
        let life_s = self.until.since(now).as_secs() as u16;
        (life_s > 0).then_some(power::Unseen { feeder, demand_w: self.demand_w, life_s })
    }

    pub fn adopt(&mut self, now: Mono, told: &power::Unseen) {
        (self.demand_w, self.until) = (told.demand_w, now + Duration::from_secs(told.life_s.into()));
    }

    /// Takes the devices that a load has or the census counts, and the demand of those without a ticket.
    pub fn on_load(&mut self, at: Mono, devices: u32, lapsed_w: [f32; 2]) {
        if at < self.until {
            self.others.get_or_insert(Others { devices, lapsed_w });
        } else {
            *self = Self::default();
        }
    }

    /// Tickets have ended: those of its own devices, with this demand, and others.
    pub fn on_ended(&mut self, now: Mono, own_w: [f32; 2], others_w: [f32; 2]) {
        if own_w != [0.0; 2] {
            (self.demand_w, self.until) = (sum(self.demand_w(now), own_w), now + Claims::ABSENCE);
        }
        self.others.iter_mut().for_each(|it| it.lapsed_w = sum(it.lapsed_w, others_w));
    }

    /// So many devices have got a ticket. Relays know that those with this demand have had one before.
    pub fn on_counted(&mut self, devices: u32, returned_w: [f32; 2]) {
        let mut none = Others { devices: 0, lapsed_w: [0.0; 2] };
        let others = self.others.as_mut().unwrap_or(&mut none);
        others.devices += devices;
        for (side, returned_w) in returned_w.into_iter().enumerate() {
            let theirs_w = returned_w.min(others.lapsed_w[side]);
            others.lapsed_w[side] -= theirs_w;
            self.doubted_w[side] += theirs_w;
            self.demand_w[side] = (self.demand_w[side] - (returned_w - theirs_w)).max(0.0);
        }
    }
}

fn sum(one: [f32; 2], other: [f32; 2]) -> [f32; 2] {
    [one[0] + other[0], one[1] + other[1]]
}
