//! A region's schedule and dispatch, held against the capacity that its controller has logged.

use nordlicht_api::reply::{ActiveProduct, Energy, RegionSchedule, Shortfall};
use nordlicht_core::message::control::Basis;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::products::{Capacity, Committed, Product, Quarter};
use nordlicht_wire::RegionId;

use crate::View;
use crate::live::region_view::Response;
use crate::live::response::TOLERANCE;

/// So a shortfall tomorrow night is told today at noon.
const NOTICE_MS: u64 = 36 * 3_600_000;

impl Response {
    /// None if it is unknown. A region without commands has none.
    pub fn capacity(&self) -> Option<Capacity> {
        (!self.commands_stale).then(|| self.standing.capacity())
    }
}

impl View {
    /// In this quarter of an hour.
    pub(crate) fn committed(&self, region: RegionId) -> Committed {
        self.map.settings.schedules.at(region, self.time).copied().unwrap_or_default()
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
        let is_missed = |(response, capacity): (&Response, Capacity)| {
            let (lacking, mut sold) = (capacity.shortfall(&committed), committed.lasting());
            sold.up_w += committed.watts(Product::Ffr);
            // Room for recharging is wanted, and yet no part of what was sold.
            let is_short = |way| {
                lacking.towards(way) - capacity.recharge_room(&committed).towards(way)
                    > TOLERANCE * sold.towards(way)
            };
            let is_steered = response.command.as_ref().is_some_and(|it| it.basis == Basis::Droop);
            !is_steered || response.products_missed || is_short(1.0) || is_short(-1.0)
        };
        Some(RegionSchedule {
            in_force: schedules.at(region, self.time).is_some(),
            products: committed.products().map(active).collect(),
            recharge_w: response.map_or(0, |it| it.standing.recharge_w),
            missed: committed.products().count() > 0 && response.zip(capacity).is_some_and(is_missed),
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
