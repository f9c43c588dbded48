//! Schedules as people write them, and the bookings that they stand for.

mod csv;
mod local_time;

use std::collections::BTreeMap;

pub use csv::from_csv;
use nordlicht_core::products::{Booking, Committed, Product, Quarter, Schedules, Trigger};
use nordlicht_core::settings::Droop;

use crate::moment;
use crate::request::Commitment;

/// All that a cluster can hold, so that what it shows can be loaded. They make one entry of the coordinators' log.
pub const MAX_ROWS: usize = Schedules::MOST_QUARTERS * Product::ALL.len();

/// The quarter of an hour that starts at this time.
pub fn quarter(ms: u64) -> Result<Quarter, String> {
    Quarter::starting_at(ms).ok_or_else(|| format!("{} is not on a quarter of an hour", moment::text(ms)))
}

/// For a cluster of so many `regions`. It fails with each bad commitment's index and fault.
pub fn bookings(
    commitments: &[Commitment],
    now: Quarter,
    regions: usize,
) -> Result<Vec<Booking>, Vec<(usize, String)>> {
    checked(commitments, |booking| booking.check(now, regions))
}

/// The same for any cluster at any time.
pub fn unchecked_bookings(commitments: &[Commitment]) -> Option<Vec<Booking>> {
    checked(commitments, |_| Ok(())).ok()
}

fn checked(
    commitments: &[Commitment],
    check: impl Fn(&Booking) -> Result<(), String>,
) -> Result<Vec<Booking>, Vec<(usize, String)>> {
    let (mut booked, mut faults) = (BTreeMap::<_, Booking>::new(), Vec::new());
    for (index, commitment) in commitments.iter().enumerate() {
        let mut book = || {
            let booking = commitment.booking()?;
            check(&booking)?;
            let key = |quarter| (booking.region, booking.product, quarter);
            let before = booked.range(key(Quarter(0))..key(booking.quarters.end)).next_back();
            if let Some((_, other)) = before.filter(|(_, it)| it.quarters.end > booking.quarters.start) {
                let at = moment::text(other.quarters.start.max(booking.quarters.start).start_ms());
                return Err(format!(
                    "an earlier one has {} for region {} at {at} too",
                    booking.product.name(),
                    booking.region
                ));
            }
            booked.insert(key(booking.quarters.start), booking.clone());
            Ok(())
        };
        faults.extend(book().err().map(|fault| (index, fault)));
    }
    if faults.is_empty() { Ok(booked.into_values().collect()) } else { Err(faults) }
}

/// One region's quarters, by product and time. Equal ones in a row are joined. A quarter in which nothing is sold shows
/// as a droop of 0 MW, so that loading the result gives the same schedule.
pub fn commitments(region: u16, quarters: &[(Quarter, &Committed)]) -> Vec<Commitment> {
    let mut all: Vec<Commitment> = Vec::new();
    for product in Product::ALL {
        let shows =
            |it: &Committed| it.watts(product) > 0 || product == Product::Droop && it.products().count() == 0;
        for &(quarter, committed) in quarters.iter().filter(|(_, it)| shows(it)) {
            let trigger = (product == Product::Ffr).then_some(committed.trigger);
            let droop = (product == Product::Droop).then_some(committed.droop);
            let new = Commitment {
                region,
                product,
                from: quarter.start_ms(),
                until: quarter.start_ms() + Quarter::MS,
                mw: committed.watts(product) as f64 / 1e6,
                trigger_hz: trigger.map(|it| f64::from(it.at_mhz) / 1e3),
                hold_s: trigger.map(|it| it.hold_s),
                deadband_mhz: droop.map(|it| it.deadband_mhz),
                full_mhz: droop.map(|it| it.full_mhz),
            };
            match all.last_mut() {
                Some(last) if new == Commitment { from: last.until, until: new.until, ..*last } => {
                    last.until = new.until
                }
                _ => all.push(new),
            }
        }
    }
    all
}

impl Commitment {
    fn booking(&self) -> Result<Booking, String> {
        let Self { region, product, from, until, mw, trigger_hz, hold_s, deadband_mhz, full_mhz } = *self;
        if product != Product::Ffr && (trigger_hz.is_some() || hold_s.is_some()) {
            return Err("only ffr has a trigger_hz and a hold_s".into());
        } else if product != Product::Droop && deadband_mhz.or(full_mhz).is_some() {
            return Err("only droop has a deadband_mhz and a full_mhz".into());
        }
        let (trigger, droop) = (Trigger::default(), Droop::default());
        Ok(Booking {
            region,
            product,
            quarters: quarter(from)?..quarter(until)?,
            watts: (mw * 1e6).round() as i64,
            trigger: (product == Product::Ffr).then(|| Trigger {
                at_mhz: trigger_hz.map_or(trigger.at_mhz, |hz| (hz * 1e3).round() as u16),
                hold_s: hold_s.unwrap_or(trigger.hold_s),
            }),
            droop: (product == Product::Droop).then(|| Droop {
                deadband_mhz: deadband_mhz.unwrap_or(droop.deadband_mhz),
                full_mhz: full_mhz.unwrap_or(droop.full_mhz),
            }),
        })
    }
}

#[cfg(test)]
mod tests;
