//! The rules by which orders change the settings. The coordinators carry orders out by these rules, and an aggregator
//! previews an order by applying the same rules to a copy of the settings.

use std::ops::Range;

use nordlicht_wire::{FULL_ACTIVATION, RegionId};

use crate::message::admin::{MAX_MANUAL_S, Order, Refusal};
use crate::products::Quarter;
use crate::settings::{Dispatch, Manual, RegionSettings};
use crate::token::has_expired;
use crate::{ClusterTime, Settings};

const MAX_REVOKED_TOKENS: usize = 10_000;

/// What an order's effect depends on, besides the settings.
#[derive(Clone, Copy, Debug)]
pub struct Occasion {
    /// When the order is carried out.
    pub at: ClusterTime,
    /// When its sender decided on the order.
    pub given: Option<ClusterTime>,
    /// The map version that the order makes.
    pub version: u64,
    /// How many feeders the cluster has.
    pub feeders: usize,
    /// The order is an old entry of the log, which must have the effect that it had then.
    pub is_before_format_5: bool,
}

/// Why a region can't take this order of power now, if so.
pub fn obstacle(settings: &Settings, order: &Order, at: ClusterTime) -> Option<Refusal> {
    Some(Refusal::Conflict(match *order {
        Order::Dispatch { region, .. } | Order::Test { region, .. } => settings.obstacle(region, at)?,
        Order::Stream { region, power_w, .. } if power_w != 0 => {
            format!("{}. The setpoint before this one has ended", settings.obstacle(region, at)?)
        }
        _ => return None,
    }))
}

/// Changes the settings as the order says, and returns the regions whose tests the order has ended.
///
/// After a refusal the settings may be half changed, so pass a copy.
pub fn apply(settings: &mut Settings, order: &Order, occasion: Occasion) -> Result<Vec<RegionId>, Refusal> {
    change_settings(settings, order, occasion)?;
    Ok(if occasion.is_before_format_5 { Vec::new() } else { end_tests(settings, occasion.at).collect() })
}

fn change_settings(settings: &mut Settings, order: &Order, occasion: Occasion) -> Result<(), Refusal> {
    let Occasion { at, given, version, feeders, is_before_format_5 } = occasion;
    settings.version = version;
    match *order {
        Order::Arm { region, armed } => regions(settings, region)?.for_each(|region| region.armed = armed),
        Order::EmergencyStop { stop } => {
            settings.emergency_stop = stop;
            settings.restored_to.take_if(|_| !stop);
        }
        Order::Manual { region, activation, for_s } => {
            let full = FULL_ACTIVATION;
            require((-full..=full).contains(&activation), || {
                format!("an activation is -{full} to {full} thousandths")
            })?;
            require((1..=MAX_MANUAL_S).contains(&for_s), || {
                format!("a manual setpoint lasts 1 to {MAX_MANUAL_S} s")
            })?;
            let manual = Manual { activation, until: ClusterTime(at.0 + u64::from(for_s) * 1_000_000) };
            regions(settings, region)?.for_each(|region| region.manual = Some(manual));
        }
        Order::ClearManual { region } => regions(settings, region)?.for_each(|region| region.manual = None),
        Order::Dispatch { region, power_w, for_s, ramp_s, reserve_w, for_stream } => {
            require((1..=MAX_MANUAL_S).contains(&for_s), || {
                format!("a dispatch lasts 1 to {MAX_MANUAL_S} s")
            })?;
            require(ramp_s <= for_s, || format!("a ramp of {ramp_s} s doesn't fit a dispatch of {for_s} s"))?;
            require(power_w.unsigned_abs() <= reserve_w.min(1 << 40), || {
                "that is beyond the reserve".into()
            })?;
            let until = ClusterTime(at.0 + u64::from(for_s) * 1_000_000);
            for region in regions(settings, Some(region))? {
                let earlier_w = region.dispatch.and_then(|earlier| earlier.asked_w(at)).unwrap_or(0);
                let is_clamped = !is_before_format_5 || region.dispatch.is_some_and(Dispatch::is_streamed);
                let earlier_w = if is_clamped { for_stream.clamp(earlier_w) } else { earlier_w };
                region.dispatch = Some(Dispatch {
                    power_w,
                    earlier_w,
                    from: at,
                    until,
                    ramp_s,
                    reserve_w,
                    streamed: None,
                    trial: None,
                });
            }
        }
        Order::Stream { region, power_w, hold_s } => {
            require((1..=MAX_MANUAL_S).contains(&hold_s), || {
                format!("a setpoint holds for 1 to {MAX_MANUAL_S} s")
            })?;
            let dispatch = Dispatch {
                power_w: power_w.clamp(-(1 << 40), 1 << 40),
                earlier_w: 0,
                // A client sends 0 until it has learned the time.
                from: given.filter(|given| given.0 > 0).map_or(at, |given| given.min(at)),
                until: ClusterTime(at.0 + u64::from(hold_s) * 1_000_000),
                ramp_s: 0,
                reserve_w: 0,
                streamed: Some(version),
                trial: None,
            };
            regions(settings, Some(region))?.for_each(|region| region.dispatch = Some(dispatch));
        }
        Order::Test { region, capacity_w, trial } => {
            trial.check().map_err(Refusal::Invalid)?;
            require((1..1 << 40).contains(&capacity_w), || "a test's capacity must be over 0".into())?;
            let length_s = match trial.period_s.filter(|_| is_before_format_5) {
                Some(period) => (period * (1 + (trial.hold_s / period).clamp(2, 5))).into(),
                None => trial.length_s(),
            };
            let until = ClusterTime(at.0 + u64::from(length_s) * 1_000_000);
            if has_sold(settings, region, at..until) {
                return Err(Refusal::Conflict(format!(
                    "region {region} has committed its reserve during the test"
                )));
            }
            let (streamed, trial) = (None, Some(trial));
            let test = Dispatch {
                power_w: capacity_w,
                earlier_w: 0,
                from: at,
                until,
                ramp_s: 0,
                reserve_w: 0,
                streamed,
                trial,
            };
            regions(settings, Some(region))?.for_each(|region| region.dispatch = Some(test));
        }
        Order::Schedule { ref bookings } => {
            let (now, count) = (Quarter::of(at), settings.regions.len());
            bookings.iter().try_for_each(|it| it.check(now, count)).map_err(Refusal::Invalid)?;
            require(bookings.iter().any(|it| it.quarters.end > now), || {
                "the schedule has nothing that is not past; check its dates".into()
            })?;
            settings.schedules = settings.schedules.clone().with(now, bookings).map_err(Refusal::Invalid)?;
        }
        Order::ClearSchedule { region, ref quarters } => {
            regions(settings, region).map(drop)?;
            require(!quarters.is_empty(), || "the end is not after the start".into())?;
            settings.schedules.clear(region, quarters);
        }
        Order::ClearDispatch { region } => {
            regions(settings, region)?.for_each(|region| region.dispatch = None)
        }
        Order::Droop { region, droop } => {
            require(droop.full_mhz > droop.deadband_mhz, || {
                format!("full_mhz ({}) must exceed deadband_mhz ({})", droop.full_mhz, droop.deadband_mhz)
            })?;
            regions(settings, region)?.for_each(|region| region.droop = droop);
        }
        Order::Batches { region, on } => regions(settings, region)?.for_each(|region| region.batches = on),
        Order::FeederLimit { feeder, limit_w } => {
            if usize::from(feeder) >= feeders {
                return Err(Refusal::NotFound(format!("there is no feeder {feeder}")));
            }
            require(limit_w.is_none_or(|limit| (1..=1 << 40).contains(&limit)), || {
                "a feeder's limit is 1 W to 2^40 W".into()
            })?;
            match limit_w {
                Some(limit) => settings.feeder_limits_w.insert(feeder, limit),
                None => settings.feeder_limits_w.remove(&feeder),
            };
        }
        Order::LargestDevice { feeder, watts } => {
            if usize::from(feeder) >= feeders {
                return Err(Refusal::NotFound(format!("there is no feeder {feeder}")));
            }
            settings.safeguards.rate(feeder, watts)?;
        }
        Order::Quorum { region, meters } => {
            regions(settings, Some(region)).map(drop)?;
            settings.safeguards.set_quorum(region, meters, occasion.version)?;
        }
        Order::DefaultLimit { w_per_device } => {
            require(w_per_device > 0, || "the default limit is at least 1 W a device".into())?;
            settings.limit_w_per_device = w_per_device;
        }
        Order::RevokeToken { id } => {
            if settings.revoked_tokens.len() >= MAX_REVOKED_TOKENS {
                settings.lapsed_tokens +=
                    settings.revoked_tokens.extract_if(.., |id| has_expired(*id, at)).count();
            }
            settings.revoked_tokens.insert(id);
            require(settings.revoked_tokens.len() <= MAX_REVOKED_TOKENS, || {
                format!(
                    "{MAX_REVOKED_TOKENS} revoked tokens have yet to expire; end this one with `nordlicht rotate tokens`"
                )
            })?;
        }
        Order::Enrol { .. } | Order::AddNode { .. } | Order::DrainNode { .. } | Order::RemoveNode { .. } => {}
    }
    Ok(())
}

fn has_sold(settings: &Settings, region: RegionId, during: Range<ClusterTime>) -> bool {
    let mut quarters = settings.schedules.from(region, during.start);
    quarters.any(|(it, sold)| it.start_ms() < during.end.ms() && sold.products().next().is_some())
}

/// Ends the tests that would run into a sale, and those that are suspended, and so spoilt. Returns their regions.
fn end_tests(settings: &mut Settings, at: ClusterTime) -> impl Iterator<Item = RegionId> {
    (0..settings.regions.len() as RegionId).filter(move |&id| {
        let test =
            settings.regions[usize::from(id)].dispatch.filter(|it| it.trial.is_some() && at < it.until);
        let ends = test.is_some_and(|test| {
            has_sold(settings, id, at..test.until) || settings.obstacle(id, at).is_some()
        });
        settings.regions[usize::from(id)].dispatch.take_if(|_| ends).is_some()
    })
}

fn regions(
    settings: &mut Settings,
    region: Option<RegionId>,
) -> Result<impl Iterator<Item = &mut RegionSettings>, Refusal> {
    let count = settings.regions.len();
    let range = region.map_or(0..count, |region| usize::from(region)..usize::from(region) + 1);
    let missing = || {
        Refusal::NotFound(format!("there is no region {}; there are {count}, from 0", region.unwrap_or(0)))
    };
    Ok(settings.regions.get_mut(range).ok_or_else(missing)?.iter_mut())
}

/// Refuses an order as invalid, unless a condition holds.
pub fn require(holds: bool, cause: impl FnOnce() -> String) -> Result<(), Refusal> {
    if holds { Ok(()) } else { Err(Refusal::Invalid(cause())) }
}
