//! The push on a feeder whose counted headroom has just grown.
//!
//! All devices of a feeder get one activation. The earlier ones may be slow to let go of their room, or may have just lost
//! their links and keep the old activation for its hold. So the push starts again from the room that is free, and rises as
//! loads show more. The price is a dip, which `journal/bugs/newcomers-overload-beside-lost-link.md` measures.

use nordlicht_core::Mono;

use super::HOLD;
use super::feeder::{ROUND, share};

/// Newcomers get the free room up to this share of the limit. The rest is for the lag of the loads.
const FREE_UP_TO: f32 = 0.985;
/// They get this share of the limit in any case. Claims drift with every hello, and a few watts must not end a push.
const LEAST_FREE: f32 = 0.001;

/// What a load shows of the room towards one limit. Watts are positive towards that limit.
#[derive(Clone, Copy, Default)]
pub struct Room {
    pub limit_w: f32,
    /// What the heard devices draw or are about to, and what those drew that have only just fallen silent.
    pub heard_w: f32,
    pub fading_w: f32,
    /// The demand and the headroom of the unheard devices.
    pub unheard_w: f32,
    pub unheard_headroom_w: f32,
    /// The headroom that shows a push only seconds later.
    pub late_headroom_w: f32,
    /// The highest push that devices have been told of late.
    pub push: f32,
}

impl Room {
    /// The room that no device may be taking. Unheard devices that were `earlier` may still hold the push of that time.
    fn free_w(self, earlier: Self) -> f32 {
        let kept_w =
            earlier.unheard_headroom_w.min(self.unheard_headroom_w) * (earlier.push - self.push).max(0.0);
        let unmeasured_w = self.unheard_w + self.push * self.unheard_headroom_w + kept_w;
        (FREE_UP_TO * self.limit_w - self.heard_w - unmeasured_w.max(self.fading_w)).max(0.0)
    }
}

/// Headroom that was counted while its feeder had no free room for all of it.
#[derive(Clone, Copy)]
pub struct Newcomers {
    headroom_w: f32,
    /// The highest push so far.
    pub push: f32,
    /// The room before they came, and when the commands of that time have ended.
    earlier: (Room, Mono),
}

impl Newcomers {
    /// Adds `more_w` of headroom to any that is still `waiting`. `None` if the full activation fits.
    pub fn join(waiting: Option<Self>, now: Mono, room: Room, more_w: f32) -> Option<Self> {
        let earlier =
            waiting.map(|it| it.earlier).filter(|it| now < it.1).unwrap_or((room, now + HOLD + ROUND));
        let (headroom_w, push) = waiting.map_or((0.0, 1.0), |it| (it.headroom_w, it.push));
        let push = push.min(share(room.free_w(earlier.0).max(LEAST_FREE * room.limit_w), more_w));
        (push < 1.0).then_some(Self { headroom_w: headroom_w + more_w, push, earlier })
    }

    /// Raises the push by the free room of a load that comes so many `rounds` after the last.
    pub fn on_load(self, at: Mono, room: Room, rounds: f32) -> Option<Self> {
        let free_w = match at < self.earlier.1 {
            // The newcomers may be the late ones, and have taken their room unseen.
            true => room.free_w(self.earlier.0) - self.push * self.headroom_w.min(room.late_headroom_w),
            false => room.free_w(room),
        };
        let push = self.push + rounds * free_w.max(0.0) / self.headroom_w;
        (push < 1.0).then_some(Self { push, ..self })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn on_a_full_feeder_a_drift_of_the_claims_caps_no_push_and_many_newcomers_do() {
        let full = Room { limit_w: 1e6, heard_w: 0.99e6, push: 0.3, ..Room::default() };
        let push_with = |more_w| Newcomers::join(None, Mono(0), full, more_w).map(|it| it.push);
        assert_eq!(push_with(500.0), None);
        assert!(push_with(1e5).is_some_and(|push| push < 0.02));
    }
}
