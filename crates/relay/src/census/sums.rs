//! The sums of one register's seats, as its returns state them.

use std::collections::BTreeSet;

use nordlicht_core::belief::{self, Stores};
use nordlicht_core::message::census::Claims;
use nordlicht_core::message::power::Headroom;
use nordlicht_wire::{Claim, DeviceId, Meter, SeatId};

use super::seat::Seat;

#[derive(Default)]
pub struct Sums {
    pub claims: Claims,
    /// Up and down.
    pub stores: Box<[Stores; 2]>,
    /// The feeder's `largest_device_w`, and the highest that it has been.
    pub rating_w: u32,
    highest_rating_w: u32,
    oversized: BTreeSet<(DeviceId, SeatId)>,
}

pub fn headroom(claim: &Claim, sign: i32) -> Headroom {
    Headroom {
        up_w: i64::from(sign) * i64::from(claim.up_w),
        down_w: i64::from(sign) * i64::from(claim.down_w),
    }
}

/// Adds a baseline to what is drawn, or to what is fed in.
fn add_demand(demand_w: &mut [i64; 2], baseline_w: i32, sign: i32) {
    demand_w[usize::from(baseline_w < 0)] += i64::from(sign) * i64::from(baseline_w.unsigned_abs());
}

impl Sums {
    /// Call it only while no seat is counted.
    pub fn set_rating_w(&mut self, rating_w: u32) {
        (self.rating_w, self.highest_rating_w) = (rating_w, rating_w.max(self.highest_rating_w));
    }

    /// Adds a seat, or with a `sign` of -1 takes it out.
    pub fn count(&mut self, seat: &Seat, sign: i32) {
        let Some(claim) = seat.entry.claim.as_ref().filter(|_| seat.kept_until.is_some()) else { return };
        let is_believed = belief::allows(self.rating_w, claim.baseline_w, [claim.up_w, claim.down_w]);
        // A device that has left knows of no other seat while its hellos say that no relay answers.
        let is_here = !seat.is_left || seat.entry.missed == [true; 2];
        if seat.until.is_some() && is_here && is_believed {
            return self.count_on(claim, sign);
        }
        if seat.until.is_some() {
            self.claims.departing += headroom(claim, sign);
        }
        if seat.is_left {
            return;
        }
        if seat.until.is_some() {
            // Its ticket was for a claim within the rating, so a later claim in a wrong unit takes no region's order.
            let [up_w, down_w] =
                [claim.up_w, claim.down_w].map(|it| it.min(self.highest_rating_w.saturating_mul(2)));
            self.claims.outgrown += headroom(&Claim { up_w, down_w, ..*claim }, sign);
        }
        if !is_believed {
            let key = (seat.entry.device, seat.entry.seat);
            let has_changed = if sign > 0 { self.oversized.insert(key) } else { self.oversized.remove(&key) };
            assert!(has_changed, "each seat is counted once");
            self.claims.oversized.devices = self.oversized.len() as u32;
            self.claims.oversized.example = self.oversized.first().map_or(0, |it| it.0);
        }
        if is_believed || claim.baseline_w.unsigned_abs() <= self.rating_w {
            add_demand(&mut self.claims.lapsed_w, claim.baseline_w, sign);
        } else {
            add_demand(&mut self.claims.oversized.demand_w, claim.baseline_w, sign);
        }
    }

    /// The same for a seat whose device is expected to obey.
    fn count_on(&mut self, claim: &Claim, sign: i32) {
        let (Self { claims: sums, stores, .. }, headroom) = (self, headroom(claim, sign));
        sums.seats = sums.seats.strict_add_signed(sign);
        sums.baseline_w += i64::from(sign) * i64::from(claim.baseline_w);
        sums.headroom[claim.class as usize] += headroom;
        sums.slow_seats = sums.slow_seats.strict_add_signed(sign * i32::from(claim.is_slow()));
        sums.slow += if claim.is_slow() { headroom } else { Headroom::default() };
        if claim.meter != Meter::Quick {
            sums.abstaining_seats = sums.abstaining_seats.strict_add_signed(sign);
            sums.abstaining += headroom;
        }
        sums.add_waiting(claim, headroom);
        if claim.up_wh < Claim::UNLIMITED_WH {
            sums.stored.up_w += headroom.up_w;
            sums.energy_up_wh += i64::from(sign) * i64::from(claim.up_wh);
            stores[0].add(claim.up_w.into(), claim.up_wh.into(), sign.into());
        }
        if claim.down_wh < Claim::UNLIMITED_WH {
            sums.stored.down_w += headroom.down_w;
            sums.energy_down_wh += i64::from(sign) * i64::from(claim.down_wh);
            stores[1].add(claim.down_w.into(), claim.down_wh.into(), sign.into());
        }
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_core::Mono;
    use nordlicht_core::message::census::Entry;

    use super::*;

    #[test]
    fn an_oversized_device_may_obey_while_it_has_a_ticket_with_what_a_ticket_can_be_worth() {
        let outgrown_w = |ratings_w: &[u32], down_w, until| {
            let claim = Some(Claim { baseline_w: -105_000, down_w, ..Claim::default() });
            let (entry, mut sums) = (Entry { claim, ..Entry::default() }, Sums::default());
            ratings_w.iter().for_each(|rating_w| sums.set_rating_w(*rating_w));
            sums.count(&Seat { entry, until, kept_until: Some(Mono(9)), ..Seat::default() }, 1);
            sums.claims.outgrown.down_w
        };
        assert_eq!(outgrown_w(&[100_000], 105_000, Some(Mono(1))), 105_000);
        assert_eq!(outgrown_w(&[100_000], 105_000, None), 0);
        assert_eq!(outgrown_w(&[100_000], 16_000_000, Some(Mono(1))), 200_000);
        assert_eq!(outgrown_w(&[200_000, 10_000], 105_000, Some(Mono(1))), 105_000);
    }
}
