//! Orders that are valid, and yet most likely a slip of the unit. They need force.

use std::collections::BTreeMap;

use futures_util::future::join_all;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Aggregate;
use nordlicht_core::Settings;
use nordlicht_core::message::admin::{Order, Refusal};

use super::auth::Caller;
use super::effect::Heard;
use super::present::Present;
use super::{Failure, owners};
use crate::query::Question;

/// A limit is far below a load that is this many times as high.
const FAR: f64 = 10.0;
/// What a device is taken to draw at most while its load is unknown: a charger on three phases.
pub const UNKNOWN_W_PER_DEVICE: f64 = 11_000.0;
/// From before a failover, however long that has taken.
const EARLIER_WINDOWS: [u64; 3] = [10, 25, 50];

/// It fails if it can't tell now.
pub async fn check<const ROLE: usize>(
    caller: &Caller<ROLE>,
    order: &Order,
) -> Result<Result<(), Refusal>, Failure> {
    let settings = &caller.view.map.settings;
    let doubt = match *order {
        Order::FeederLimit { feeder, limit_w: Some(watts @ 1..) } => {
            too_low(caller, order, |other| other == feeder, |_| watts).await?
        }
        Order::FeederLimit { feeder, limit_w: None } if settings.feeder_limits_w.contains_key(&feeder) => {
            let default_w = |devices| devices * u64::from(settings.limit_w_per_device);
            too_low(caller, order, |other| other == feeder, default_w).await?
        }
        Order::DefaultLimit { w_per_device } if w_per_device >= Settings::PLAUSIBLE_W_PER_DEVICE.end => {
            Some("no home draws a megawatt, so this would be no limit at all".to_owned())
        }
        Order::DefaultLimit { w_per_device: watts @ 1.. } => {
            let has_default = |feeder| !settings.feeder_limits_w.contains_key(&feeder);
            too_low(caller, order, has_default, |devices| devices * u64::from(watts)).await?
        }
        Order::Droop { droop, .. } => droop.doubt(),
        _ => None,
    };
    Ok(doubt.map_or(Ok(()), |doubt| Err(Refusal::NeedsForce(doubt))))
}

/// `limit_w` gives the limit of the feeders together, from their devices.
async fn too_low<const ROLE: usize>(
    caller: &Caller<ROLE>,
    order: &Order,
    concerns: impl Fn(u16) -> bool,
    limit_w: impl Fn(u64) -> u64,
) -> Result<Option<String>, Failure> {
    let view = &caller.view;
    let ids =
        Vec::from_iter((0..=u16::MAX).take(view.layout.feeder_count()).filter(|feeder| concerns(*feeder)));
    let present = Present::of(&caller.api, view, Scope::Feeders, &ids).await;
    let rolls = (0..=u16::MAX).zip(view.roster.feeders()).filter(|(feeder, _)| concerns(*feeder));
    let devices: u64 = rolls.map(|(_, roll)| u64::from(roll.open())).sum();
    let loads = present.iter().flat_map(|it| &it.windows).filter(|window| concerns(window.id));
    let (earlier, left_alone_w) = match loads.clone().any(|window| window.partial) {
        true => tokio::join!(earlier(caller, &ids), left_alone_w(caller, order)),
        false => Default::default(),
    };
    let loads = Vec::from_iter(loads.map(|window| {
        let heard = best_heard(window, earlier.get(&window.id));
        let with_unheard_w =
            left_alone_w.get(&window.id).filter(|_| window.partial).map_or(0.0, |it| *it as f64);
        Aggregate { power_w: heard.power_w.abs().max(with_unheard_w), ..*heard }
    }));
    judge(limit_w(devices), devices, loads.iter())
}

/// By feeder, with what its unheard devices drew last, for as long as control allows for those.
async fn left_alone_w<const ROLE: usize>(caller: &Caller<ROLE>, order: &Order) -> BTreeMap<u16, u64> {
    let responses = Heard::ask(&caller.api, &caller.view, order).await.responses;
    responses.into_values().flat_map(|it| it.loads_left_alone.unwrap_or_default()).collect()
}

/// Each feeder's fullest window of some in the last seconds, as far as they can be had.
async fn earlier<const ROLE: usize>(caller: &Caller<ROLE>, ids: &[u16]) -> BTreeMap<u16, Aggregate> {
    let (view, untold) = (&caller.view, BTreeMap::new());
    let Ok(selection) = view.select(Scope::Feeders, ids) else { return BTreeMap::new() };
    let ask =
        |ago| owners::ask(&caller.api, view, &selection, Question::Window(view.current.minus(ago)), &untold);
    let answers = join_all(EARLIER_WINDOWS.map(ask)).await.into_iter().flat_map(BTreeMap::into_values);
    let mut windows = Vec::from_iter(answers.flat_map(|it| it.part).flat_map(|part| part.windows.windows));
    windows.sort_by_key(|window| window.devices);
    windows.into_iter().map(|window| (window.id, window)).collect()
}

/// While its devices move to another gateway, a feeder's windows are partial and not stale.
fn best_heard<'a>(now: &'a Aggregate, earlier: Option<&'a Aggregate>) -> &'a Aggregate {
    earlier.filter(|earlier| now.partial && earlier.devices > now.devices).unwrap_or(now)
}

/// The devices that no fresh window speaks for may draw anything that is usual.
fn judge<'a>(
    limit_w: u64,
    devices: u64,
    loads: impl Iterator<Item = &'a Aggregate>,
) -> Result<Option<String>, Failure> {
    let (mut load_w, mut unknown) = (0.0, devices);
    for window in loads {
        load_w += window.power_w.abs();
        unknown = unknown.saturating_sub(if window.stale { window.devices } else { window.enrolled });
    }
    // A feeder's load may be near zero for the moment, since homes draw and feed in.
    if limit_w as f64 * FAR < load_w || limit_w < devices * u64::from(Settings::PLAUSIBLE_W_PER_DEVICE.start)
    {
        Ok(Some(format!(
            "that is {limit_w} W for {devices} devices, whose load is {load_w:.0} W, and limits are in watts"
        )))
    } else if limit_w as f64 * FAR < load_w + unknown as f64 * UNKNOWN_W_PER_DEVICE {
        Err(Failure::unavailable(format!(
            "that is only {limit_w} W for {devices} devices, and this aggregator doesn't know their load now; try again, or add --force"
        )))
    } else {
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_feeder_whose_devices_are_between_gateways_has_the_load_that_it_had() {
        let window = |devices: u64, power_w| Aggregate {
            devices,
            enrolled: 10,
            partial: devices < 9,
            power_w,
            ..Aggregate::default()
        };
        let needs_force = |now, earlier| {
            judge(500, 10, [best_heard(&now, Some(&earlier))].into_iter()).ok().flatten().is_some()
        };
        assert!(needs_force(window(0, 0.0), window(10, 20_000.0)));
        assert!(
            !needs_force(window(9, 900.0), window(10, 20_000.0))
                && !needs_force(window(0, 0.0), window(0, 0.0))
        );
    }

    #[test]
    fn a_low_limit_waits_while_the_load_is_unknown_and_a_usual_one_does_not() {
        let needs_force = |limit_w, stale, devices: u64| {
            let power_w = 2000.0 * devices as f64;
            let window = Aggregate { stale, devices, enrolled: 10, power_w, ..Aggregate::default() };
            judge(limit_w, 10, [window].iter()).map(|doubt| doubt.is_some()).ok()
        };
        assert_eq!([10, 0].map(|heard| needs_force(500, false, heard)), [Some(true), Some(false)]);
        assert_eq!([10, 0].map(|heard| needs_force(500, true, heard)), [Some(true), None]);
        assert_eq!(needs_force(20_000, true, 0), Some(false));
        assert!(judge(500, 10, [].iter()).is_err());
    }
}
