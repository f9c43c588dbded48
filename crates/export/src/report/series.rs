//! The windows of one region, or of several together.

use std::collections::BTreeMap;

use nordlicht_api::reply::{Aggregate, ClassBalance};
use nordlicht_wire::{Class, RegionId};

/// All devices, and then each class.
pub const PARTS: [Option<Class>; 5] =
    [None, Some(Class::Battery), Some(Class::HeatPump), Some(Class::Charger), Some(Class::Solar)];

pub struct Series {
    /// `None` for a sum of regions.
    pub region: Option<RegionId>,
    /// In the order of time, with gaps where nothing was recorded.
    pub windows: Vec<Aggregate>,
}

pub fn name(part: Option<Class>) -> &'static str {
    part.map_or("all", Class::name)
}

pub fn balance(window: &Aggregate, part: Option<Class>) -> Option<ClassBalance> {
    match part {
        Some(class) => Some(window.class_balance?.to_array()[class as usize]),
        None => Some(ClassBalance {
            reserve_up_w: window.reserve_up_w?,
            reserve_down_w: window.reserve_down_w?,
            asked_w: window.asked_w,
            delivered_w: window.delivered_w?,
        }),
    }
}

impl Series {
    /// A figure is unknown if it is for any region. Regions may be islands, so the sum has no frequency.
    pub fn sum(regions: &[Self]) -> Self {
        let mut by_time = BTreeMap::<u64, Vec<&Aggregate>>::new();
        for window in regions.iter().flat_map(|region| &region.windows) {
            by_time.entry(window.window_start).or_default().push(window);
        }
        let whole = by_time.into_values().filter(|windows| windows.len() == regions.len());
        Self { region: None, windows: whole.map(|windows| sum(&windows)).collect() }
    }
}

fn sum(windows: &[&Aggregate]) -> Aggregate {
    let total =
        |figure: &dyn Fn(&Aggregate) -> Option<f64>| windows.iter().map(|it| figure(it)).sum::<Option<f64>>();
    let enrolled: u64 = windows.iter().map(|window| window.enrolled).sum();
    let share = |of: fn(&Aggregate) -> Option<f64>| {
        total(&|window| Some(of(window)? * window.enrolled as f64 / enrolled.max(1) as f64))
    };
    let [all, classes @ ..] = PARTS.map(|part| {
        Some(ClassBalance {
            reserve_up_w: total(&|window| Some(balance(window, part)?.reserve_up_w))?,
            reserve_down_w: total(&|window| Some(balance(window, part)?.reserve_down_w))?,
            asked_w: total(&|window| balance(window, part)?.asked_w),
            delivered_w: total(&|window| Some(balance(window, part)?.delivered_w))?,
        })
    });
    Aggregate {
        window_start: windows[0].window_start,
        window_end: windows[0].window_end,
        stale: windows.iter().any(|window| window.stale),
        partial: windows.iter().any(|window| window.partial),
        enrolled,
        coverage: share(|window| Some(window.coverage)).unwrap_or(0.0),
        following: share(|window| window.following),
        headroom_coverage: share(|window| window.headroom_coverage),
        reserve_up_w: all.map(|all| all.reserve_up_w),
        reserve_down_w: all.map(|all| all.reserve_down_w),
        asked_w: all.and_then(|all| all.asked_w),
        delivered_w: all.map(|all| all.delivered_w),
        class_balance: all.map(|_| classes.map(Option::unwrap_or_default).into()),
        ..Aggregate::default()
    }
}
