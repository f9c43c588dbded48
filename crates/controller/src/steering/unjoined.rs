//! Loads whose gateway lacks some of the register: it has just started, reaches no relay, or is of release 0.5.1.
//!
//! The devices that such a load hears can be paired with the census only by number. That settles who obeys, and never the
//! demand: until a load is whole, the demand is at least what the census says.

use nordlicht_core::message::census::Claims;
use nordlicht_core::message::control::{Joined, Load, Part};

use super::swing::Swing;

/// The load, with the counted seats that its gateway's copy lacks taken for the devices that the load has without a ticket.
pub fn paired(load: &Load, claims: &Claims) -> Load {
    let mut joined = load.joined;
    if joined.is_whole {
        return *load;
    }
    if joined.is_unjoined {
        part_silent_seats(&mut joined, claims.seats.saturating_sub(load.devices));
    }
    let heard = joined.seats.saturating_sub(joined.telling.seats + joined.quiet.seats + joined.gone.seats);
    let lacking = claims.seats.saturating_sub(joined.seats);
    let seats = lacking.min(load.devices.saturating_sub(heard));
    let each = (Swing::from(claims.total()) - joined.counted.into()).each(lacking);

    joined.seats += seats;
    joined.counted += (each * seats as f32).into();
    joined.unsure += (each * seats.min(load.unsure) as f32).into();
    joined.voters = (joined.voters + seats).min(claims.seats - claims.abstaining_seats);
    // The census has the demand of the heard devices that the copy lacks.
    joined.unclaimed_w = [0, 1].map(|side| joined.unclaimed_w[side].min(joined.gone.demand_w[side]));
    Load { joined, ..*load }
}

/// A gateway of 0.5.1 calls all its silent seats quiet. Only `counted` of them can have a ticket, and the rest are gone.
fn part_silent_seats(joined: &mut Joined, counted: u32) {
    let Part { seats, headroom, demand_w } = joined.quiet;
    let share = counted.min(seats) as f32 / seats.max(1) as f32;
    joined.quiet = Part {
        seats: counted.min(seats),
        headroom: (Swing::from(headroom) * share).into(),
        demand_w: demand_w.map(|watts| (share * watts as f32) as i64),
    };
    joined.gone.demand_w = [0, 1].map(|side| demand_w[side] - joined.quiet.demand_w[side]);
    (joined.seats, joined.counted) = (joined.quiet.seats, joined.quiet.headroom);
    // The holder passes the load on to its standbys.
    (joined.unclaimed_w, joined.is_unjoined) = (joined.gone.demand_w, false);
}

#[cfg(test)]
mod tests {
    use nordlicht_core::loads::legacy::{Silent, UnjoinedLoad};
    use nordlicht_core::message::power::Headroom;

    use super::*;
    use crate::steering::counted::CountedDevices;

    /// Of 100 counted devices, 90 are heard. 10 more are silent and have lost their tickets. Each has 3 kW of headroom.
    #[test]
    fn an_old_gateways_devices_count_once_however_often_its_load_is_passed_on() {
        let headroom = |devices: i64| Headroom { up_w: 3000 * devices, down_w: 0 };
        let mut devices = CountedDevices::default();
        (devices.claims.seats, devices.claims.headroom[0]) = (100, headroom(100));
        let silent = Silent { devices: 20, headroom: headroom(20), draw_w: 40_000, ..Silent::default() };
        let mut old = UnjoinedLoad { devices: 90, silent, ..UnjoinedLoad::default() };
        old.quick.headroom = headroom(90);

        let load = paired(&old.into(), &devices.claims);
        assert_eq!(paired(&load, &devices.claims), load);
        assert_eq!((devices.unheard(&load).up, devices.quiet_voters(&load)), (30_000.0, 10));
        assert_eq!(devices.unheard_w(&load)[0], 40_000.0);
    }
}
