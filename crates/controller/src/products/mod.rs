//! What a region is asked for at one frequency: by its products or its own droop, and by its dispatch.
//!
//! Whatever answers the frequency goes into a command's `response`, which a device drops if its own meter disagrees.
//! Setpoints and recharging go into the `offset`, which it keeps. Nothing here looks at a feeder.

mod ffr;
mod recharge;

use nordlicht_core::message::power::Activations;
use nordlicht_core::products::{Activated, Capacity, Committed, NOMINAL_MHZ, Product};
use nordlicht_core::settings::{Dispatch, Droop, RegionSettings};
use nordlicht_core::{ClusterTime, Settings};
use nordlicht_wire::RegionId;

/// Powers are positive if they raise the frequency.
#[derive(Clone, Copy, Debug, Default)]
pub struct Call {
    committed: Committed,
    frequency_mhz: Option<u16>,
    /// What the region's own droop asks, in thousandths of all headroom. It is 0 under a schedule.
    pub droop: i16,
    /// What to order for the products that answer the frequency, and the most that this can be on the same side.
    pub response_w: i64,
    pub full_response_w: i64,
    /// The frequency against which devices check the response.
    pub answers_mhz: u16,
    /// The lowest and the highest that this can be.
    span_mhz: (u16, u16),
    /// What FFR asks, if it has fired and still gives. Its hold may run into a quarter that has sold less of it, or none.
    ffr_w: Option<i64>,
    /// The dispatch or the stream's setpoint, as far as there is room for it, and the size of the rest.
    dispatch_w: Option<i64>,
    pub withheld_w: i64,
    pub is_streamed: bool,
    pub recharge_w: i64,
    /// The dispatch is a product's answer to a test's frequency.
    pub is_test: bool,
}

impl Call {
    /// For an armed region. It moves `state` on to `time`. `capacity` is called only under a schedule or a stream.
    /// Without an estimate nothing answers the frequency, and FFR stays as it is.
    pub fn of(
        (settings, region): (&Settings, RegionId),
        time: ClusterTime,
        estimate_mhz: Option<u16>,
        state: &mut Activations,
        capacity: impl FnOnce() -> Capacity,
    ) -> Self {
        let RegionSettings { droop, dispatch, .. } = settings.regions[usize::from(region)];
        let committed_at = |time| settings.schedules.at(region, time);
        let scheduled = committed_at(time);
        let ffr = estimate_mhz.and_then(|mhz| ffr::follow(&mut state.ffr, time, mhz, committed_at));
        let frequency_mhz = estimate_mhz.unwrap_or(NOMINAL_MHZ);
        let asked_w = dispatch.and_then(|it| it.asked_w(time));
        let is_streamed = asked_w.is_some() && dispatch.is_some_and(Dispatch::is_streamed);
        let is_test = asked_w.is_some() && dispatch.is_some_and(|it| it.trial.is_some());
        let needs_capacity = scheduled.is_some() || ffr.is_some() || is_streamed;
        let capacity = if needs_capacity { capacity() } else { Capacity::default() };
        let committed = scheduled.copied().unwrap_or_default();

        let dispatch_w = dispatch.and_then(|it| it.asked_within(time, it.limit(&capacity, scheduled)));

        let (mut lowest_mhz, mut highest_mhz) =
            scheduled.map_or_else(|| droop.span_mhz(), Committed::span_mhz).into_inner();
        let droop = if scheduled.is_some() || is_test { 0 } else { droop.activation(frequency_mhz) };
        let mut response_w = committed.response_w(frequency_mhz);
        let mut most_up_w = committed.response_w(0);
        if let Some((ffr, trigger)) = ffr {
            response_w += capacity.ffr_order_w(ffr.asked_w);
            most_up_w += capacity.ffr_order_w(ffr.committed_w);
            // A hold answers the frequency as it recovers. So devices keep it, unless their own meters never fell.
            lowest_mhz = lowest_mhz.min(trigger.at_mhz);
            highest_mhz = if response_w > 0 { NOMINAL_MHZ } else { highest_mhz };
        }
        Self {
            committed,
            frequency_mhz: estimate_mhz,
            droop,
            response_w,
            full_response_w: if response_w < 0 { committed.response_w(u16::MAX) } else { most_up_w },
            answers_mhz: frequency_mhz.clamp(lowest_mhz, highest_mhz),
            span_mhz: (lowest_mhz, highest_mhz),
            ffr_w: ffr.map(|(ffr, _)| ffr.asked_w),
            dispatch_w,
            withheld_w: (asked_w.unwrap_or(0) - dispatch_w.unwrap_or(0)).abs(),
            is_streamed,
            is_test,
            recharge_w: recharge::follow(&mut state.recharge, time, estimate_mhz, &committed, &capacity),
        }
    }

    /// For a region that is stopped, disarmed or under a manual setpoint. It asks nothing, and moves `state` on.
    pub fn suspended(
        (settings, region): (&Settings, RegionId),
        time: ClusterTime,
        estimate_mhz: Option<u16>,
        state: &mut Activations,
    ) -> Self {
        if let Some(mhz) = estimate_mhz {
            ffr::suspend(&mut state.ffr, mhz, settings.schedules.at(region, time));
        }
        state.recharge = Default::default();
        Self::default()
    }

    /// The same, with the response to a frequency so far beyond the estimate. That starts no response and reverses none.
    /// What the products are logged to ask stays that of the estimate.
    pub fn led_by(self, lead_mhz: i16, droop: Droop) -> Self {
        let Some(estimate_mhz) = self.frequency_mhz.filter(|_| lead_mhz != 0) else { return self };
        let aim_mhz = estimate_mhz.saturating_add_signed(lead_mhz);
        let led = |present: i64, ahead: i64| if ahead.signum() == present.signum() { ahead } else { 0 };
        let present_w = self.unheld_w();
        Self {
            droop: led(self.droop.into(), droop.activation(aim_mhz).into()) as i16,
            response_w: self.response_w - present_w + led(present_w, self.committed.response_w(aim_mhz)),
            answers_mhz: aim_mhz.clamp(self.span_mhz.0, self.span_mhz.1),
            ..self
        }
    }

    /// Whether the response is kept up as the frequency recovers.
    pub fn is_held(&self) -> bool {
        self.ffr_w.is_some() && self.response_w > 0
    }

    /// The part of a held response that answers the present frequency.
    pub fn unheld_w(&self) -> i64 {
        self.committed.response_w(self.frequency_mhz.unwrap_or(NOMINAL_MHZ))
    }

    /// What is asked whatever the frequency, if anything is.
    pub fn offset_w(&self) -> Option<i64> {
        (self.dispatch_w.is_some() || self.recharge_w != 0)
            .then(|| self.dispatch_w.unwrap_or(0) + self.recharge_w)
    }

    /// For the command log. It leaves out the products that lack their frequency, so that none is settled as given.
    pub fn by_product(&self) -> Vec<Activated> {
        let streamed_w = self.dispatch_w.filter(|_| self.is_streamed).unwrap_or(0);
        let asked_w = |product| match product {
            Product::AfrrUp => streamed_w.max(0),
            Product::AfrrDown => streamed_w.min(0),
            _ => self.committed.asked_w(product, self.frequency_mhz.unwrap_or(NOMINAL_MHZ)),
        };
        let others = self.committed.products().filter(|it| it.0 != Product::Ffr || self.ffr_w.is_none());
        let others = others.filter(|it| self.frequency_mhz.is_some() || !it.0.answers_frequency());
        let others = others.map(|(product, committed_w)| Activated {
            product,
            committed_w,
            asked_w: asked_w(product),
        });
        let committed_w = self.committed.watts(Product::Ffr);
        let ffr = self.ffr_w.map(|asked_w| Activated { product: Product::Ffr, committed_w, asked_w });
        others.chain(ffr).collect()
    }
}

#[cfg(test)]
mod tests;
