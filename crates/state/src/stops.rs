//! Stops, resumes, armings and disarmings, and the [stamps](Settings::switch) by which devices order them.

use nordlicht_core::message::admin::Order;
use nordlicht_core::{ClusterTime, Settings};

use super::Format;

/// No stamp leaps further past its order's time. A faulty or stolen device may claim any stop, and must not use them up.
const LONGEST_LEAD: u64 = u64::MAX - (1 << 56);
/// Format 4 counted from the last stamp, so the leaps of repeated orders added up.
const V4_LONGEST_LEAP_US: u64 = 100 * 366 * 86_400_000_000;

/// Stamps an order that has just been carried out. `held` is the latest stop that devices were seen to hold.
///
/// A stop that is on already keeps its stamp, since each new one costs every device a write to its flash.
pub fn stamp(
    before: &Settings,
    settings: &mut Settings,
    order: &Order,
    at: ClusterTime,
    held: u64,
    format: Format,
) {
    let next = settings.next_stamp(at);
    let furthest = if format >= Format::V5 {
        at.0.saturating_add(LONGEST_LEAD)
    } else {
        next.saturating_add(V4_LONGEST_LEAP_US)
    };
    let stamp = if order.lifts() { next.max(held.min(furthest).saturating_add(1)) } else { next };
    match *order {
        Order::EmergencyStop { stop: true } if settings.stopped == 0 => settings.stopped = stamp,
        Order::EmergencyStop { stop: false } => (settings.stopped, settings.resumed) = (0, stamp),
        Order::Arm { region, armed } => {
            for (id, (new, old)) in (0..).zip(settings.regions.iter_mut().zip(&before.regions)) {
                if region.is_none_or(|it| it == id) && (armed || old.armed) {
                    new.switched = stamp;
                }
            }
        }
        _ => {}
    }
}
