//! A region's schedule and dispatch, held against the capacity that its controller has logged.

use nordlicht_api::reply::{ActiveProduct, Dispatched, Energy, RegionSchedule, Shortfall};
use nordlicht_core::message::control::Basis;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::products::{Capacity, Committed, Product, Quarter};
use nordlicht_wire::RegionId;

use crate::View;
use crate::live::delivery::{TOLERANCE, Verdict};
use crate::live::region_view::Response;

/// So a shortfall tomorrow night is told today at noon.
const NOTICE_MS: u64 = 36 * 3_600_000;

impl Response {
    /// None if it is unknown. A region without commands has none.
    pub fn capacity(&self) -> Option<Capacity> {
        let lacks_frequency = self.command.as_ref().is_some_and(|it| it.frequency_hz.is_nan());
        (!self.commands_stale).then(|| Capacity { lacks_frequency, ..self.standing.capacity() })
    }
}

impl View {
    /// In this quarter of an hour.
    pub(crate) fn committed(&self, region: RegionId) -> Committed {
        self.map.settings.schedules.at(region, self.time).copied().unwrap_or_default()
    }

    /// A region's dispatch as its controller carries it out, with the verdict on it unless it is suspended.
    pub(crate) fn dispatch_in_force(
        &self,
        region: RegionId,
        response: Option<&Response>,
    ) -> Option<(Dispatched, Option<Verdict>)> {
        let (settings, shown) = (&self.map.settings, self.dispatch(region)?);
        let (order, capacity) =
            (settings.regions[usize::from(region)].dispatch?, response.and_then(Response::capacity));
        let limit = order.limit(&capacity.unwrap_or_default(), settings.schedules.at(region, self.time));
        let known_limit = capacity.and(limit).filter(|_| order.trial.is_none());
        let clamped_to_w = known_limit.map(|it| it.clamp(order.power_w)).filter(|it| *it != order.power_w);
        if settings.obstacle(region, self.time).is_some() {
            let clamped_to_w = clamped_to_w.filter(|_| order.is_streamed());
            return Some((Dispatched { clamped_to_w, asked_w: Some(0), ..shown }, None));
        }
        let asked_w = order.asked_within(self.time, limit).filter(|_| capacity.is_some() || limit.is_none());
        let [of_dispatch, of_stream] = response.map_or([Verdict::Unconfirmed; 2], Response::verdicts);
        let verdict = match clamped_to_w {
            _ if order.asked_w(self.time) == Some(0) && response.is_none_or(|it| it.command.is_none()) => {
                Verdict::Met
            }
            // A stream's setpoint is meant to be clamped, and a dispatch is not.
            _ if order.is_streamed() => of_stream,
            Some(watts) if (watts as f64 / order.power_w as f64) < 1.0 - TOLERANCE => Verdict::Missed,
            _ => of_dispatch,
        };
        Some((Dispatched { clamped_to_w, asked_w, ..shown }, Some(verdict)))
    }

    /// None if the region has nothing scheduled from now on. Without a `response`, no owner was in reach.
    pub(crate) fn schedule(&self, region: RegionId, response: Option<&Response>) -> Option<RegionSchedule> {
        let schedules = &self.map.settings.schedules;
        schedules.from(region, self.time).next()?;
        let (committed, capacity) = (self.committed(region), response.and_then(Response::capacity));
        let active = |(product, committed_w)| {
            let logged = response.and_then(|it| it.standing.products.iter().find(|it| it.product == product));
            ActiveProduct { product, committed_w, asked_w: logged.map(|it| it.asked_w) }
        };
        let judge = |(response, capacity): (&Response, Capacity)| {
            let (lacking, mut sold) = (capacity.shortfall(&committed), committed.lasting());
            sold.up_w += committed.watts(Product::Ffr);
            // Room for recharging is wanted, and yet no part of what was sold.
            let is_short = |way| {
                lacking.towards(way) - capacity.recharge_room(&committed).towards(way)
                    > TOLERANCE * sold.towards(way)
            };
            let is_steered = response.command.as_ref().is_some_and(|it| it.basis == Basis::Droop);
            let is_unanswered = capacity.unanswered(&committed) != Headroom::default();
            if !is_steered || is_unanswered || is_short(1.0) || is_short(-1.0) {
                Verdict::Missed
            } else {
                response.verdicts()[1]
            }
        };
        let verdict =
            committed.products().next().map(|_| response.zip(capacity).map_or(Verdict::Unconfirmed, judge));
        Some(RegionSchedule {
            in_force: schedules.at(region, self.time).is_some(),
            products: committed.products().map(active).collect(),
            recharge_w: response.map_or(0, |it| it.standing.recharge_w),
            missed: verdict == Some(Verdict::Missed),
            unconfirmed: verdict == Some(Verdict::Unconfirmed),
            next_shortfall: capacity
                .and_then(|it| self.shortfalls(region, it, self.time.ms() + NOTICE_MS).next()),
        })
    }

    /// From this quarter on, if the capacity stays as it is.
    pub(crate) fn shortfalls(
        &self,
        region: RegionId,
        capacity: Capacity,
        until_ms: u64,
    ) -> impl Iterator<Item = Shortfall> {
        let of_quarter = move |(quarter, committed): (Quarter, &Committed)| {
            let (Headroom { up_w, down_w }, from) = (capacity.shortfall(committed), quarter.start_ms());
            (up_w > 0 || down_w > 0).then_some(Shortfall {
                region,
                from,
                until: from + Quarter::MS,
                up_w,
                down_w,
            })
        };
        let mut quarters = self
            .map
            .settings
            .schedules
            .from(region, self.time)
            .take_while(move |(it, _)| it.start_ms() < until_ms)
            .filter_map(of_quarter)
            .peekable();
        std::iter::from_fn(move || {
            let mut run = quarters.next()?;
            while let Some(next) = quarters.next_if(|next| next.from == run.until) {
                (run.until, run.up_w, run.down_w) =
                    (next.until, run.up_w.max(next.up_w), run.down_w.max(next.down_w));
            }
            Some(run)
        })
    }

    /// The controller tells it only of a region that is armed.
    pub(crate) fn energy(&self, region: RegionId, response: &Response) -> Option<Energy> {
        response.command.as_ref().filter(|it| matches!(it.basis, Basis::Droop | Basis::Manual))?;
        let capacity = response.capacity()?;
        let [endurance_up_min, endurance_down_min] =
            capacity.endurances_min(&self.committed(region)).map(|minutes| (minutes * 10.0).floor() / 10.0);
        Some(Energy {
            up_wh: capacity.energy.up_wh,
            down_wh: capacity.energy.down_wh,
            endurance_up_min,
            endurance_down_min,
        })
    }
}
