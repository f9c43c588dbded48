//! The least and the most that a feeder may draw, by its load.
//!
//! Heard devices draw what they have measured. Every other device draws its demand, less anything from none to all of
//! its order. One that gives no sign of life may also be off. `journal/feeders-at-risk.md` says why it is so.

use std::ops::RangeInclusive;

use super::join::Joined;
use crate::message::control::Load;
use crate::message::power::Headroom;
use crate::settings::LIMIT_TARGET;

/// What a load says of its feeder's true power, whatever the orders are. Watts are drawn.
#[derive(Clone, Copy, Debug)]
pub struct Extent {
    /// The least and the most, if no unheard device acts on an order.
    unordered_w: [i64; 2],
    /// What the heard devices give for their orders.
    delivered_w: i64,
    /// The headroom of slow meters between two readings. They obey as they did at the last.
    awaited: Headroom,
    /// The headroom of the other unheard devices that have a ticket.
    unmeasured: Headroom,
}

impl Extent {
    pub fn of(load: &Load) -> Self {
        let Joined { telling, quiet, gone, awaited, unsure_delivered_w, oversized_w, .. } = load.joined;
        let running_w = load.power_w + telling.demand_w[0] - telling.demand_w[1];
        let [draw_w, feed_w] =
            [0, 1].map(|side| quiet.demand_w[side] + gone.demand_w[side] + oversized_w[side]);
        let part =
            |watts: i64| watts * i64::from(awaited.min(telling.seats)) / i64::from(telling.seats.max(1));
        let awaited = Headroom { up_w: part(telling.headroom.up_w), down_w: part(telling.headroom.down_w) };
        let unheard: Headroom = [telling, quiet, gone].into_iter().map(|it| it.headroom).sum();
        Self {
            unordered_w: [running_w - feed_w, running_w + draw_w],
            delivered_w: load.quick.delivered_w + load.slow.delivered_w + unsure_delivered_w,
            awaited,
            unmeasured: unheard.beyond(awaited),
        }
    }

    /// Whether [`Self::range`] depends on the orders.
    pub fn needs_orders(&self) -> bool {
        [self.awaited, self.unmeasured] != [Headroom::default(); 2]
    }

    /// The range while the feeder's devices may hold any of these orders, each from -1 to 1.
    pub fn range(&self, orders: RangeInclusive<f64>) -> LoadRange {
        let given_w =
            |order: f64, unmeasured: f64| (self.awaited.at(order) + self.unmeasured.at(unmeasured)) as i64;
        let (lowest, highest) = orders.into_inner();
        LoadRange {
            least_w: self.unordered_w[0] - given_w(highest, highest.max(0.0)),
            most_w: self.unordered_w[1] - given_w(lowest, lowest.min(0.0)),
        }
    }

    /// The range once no device holds an order any more.
    pub fn range_if_left_alone(&self) -> LoadRange {
        let [least_w, most_w] = self.unordered_w.map(|watts| watts + self.delivered_w);
        LoadRange { least_w, most_w }
    }
}

/// The least and the most watts that a feeder may draw. They are negative if it feeds in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LoadRange {
    pub least_w: i64,
    pub most_w: i64,
}

impl LoadRange {
    /// Whether all of the range is beyond the limit.
    pub fn is_beyond(self, limit_w: u64) -> bool {
        self.least_w.max(-self.most_w) > limit_w.cast_signed()
    }

    /// Whether some of the range is beyond the limit.
    pub fn may_be_beyond(self, limit_w: u64) -> bool {
        self.most_w.max(-self.least_w) > limit_w.cast_signed()
    }

    /// Whether the range is wider than the margin that steering keeps to the limit.
    pub fn is_wide(self, limit_w: u64) -> bool {
        (self.most_w - self.least_w) as f32 > (1.0 - LIMIT_TARGET) * limit_w as f32
    }
}
