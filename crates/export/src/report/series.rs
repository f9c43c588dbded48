//! The windows of one region, or of several together.

use std::collections::BTreeMap;

use nordlicht_api::reply::{Aggregate, ClassBalance, Gap, GapCause};
use nordlicht_wire::{Class, RegionId};

/// All devices, and then each class.
pub const PARTS: [Option<Class>; 5] =
    [None, Some(Class::Battery), Some(Class::HeatPump), Some(Class::Charger), Some(Class::Solar)];

#[derive(Default)]
pub struct Series {
    /// `None` for a sum of regions.
    pub region: Option<RegionId>,
    /// In the order of time.
    pub windows: Vec<Aggregate>,
    /// The times without any. Those of a sum are its regions', and may overlap.
    pub gaps: Vec<Gap>,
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
    /// Whether it leaves out a time that may have had readings.
    pub fn lacks_windows(&self) -> bool {
        self.gaps.iter().any(|gap| gap.cause != GapCause::Off)
    }

    /// A region counts from its first device on. Regions may be islands, so the sum has no frequency.
    pub fn sum(regions: &[Self]) -> Self {
        let mut by_time = BTreeMap::<u64, Vec<&Aggregate>>::new();
        for window in regions.iter().flat_map(|region| &region.windows) {
            by_time.entry(window.window_start).or_default().push(window);
        }
        let is_unborn = |region: &&Self, ms: u64| {
            region.windows.first().is_some_and(|first| ms < first.window_start && first.enrolled == 0)
        };
        by_time.retain(|ms, all| {
            all.len() + regions.iter().filter(|it| is_unborn(it, *ms)).count() == regions.len()
        });
        let gaps = regions
            .iter()
            .flat_map(|region| region.gaps.iter().filter(move |gap| !is_unborn(&region, gap.from)));
        Self {
            region: None,
            windows: by_time.values().map(|all| sum(all)).collect(),
            gaps: gaps.copied().collect(),
        }
    }
}

/// Like a region's, its megawatts are those that are known, and its headroom coverage says of how many devices.
/// Its `asked_w` is unknown where that of any region with megawatts is.
fn sum(windows: &[&Aggregate]) -> Aggregate {
    let total = |figure: &dyn Fn(&Aggregate) -> Option<f64>| {
        windows.iter().filter_map(|it| figure(it)).reduce(|sum, part| sum + part)
    };
    let enrolled: u64 = windows.iter().map(|window| window.enrolled).sum();
    let share = |of: fn(&Aggregate) -> Option<f64>| {
        total(&|window| Some(of(window)? * window.enrolled as f64)).map(|sum| sum / enrolled.max(1) as f64)
    };
    let has_commands = !windows.iter().any(|window| window.lacks_command());
    let [all, classes @ ..] = PARTS.map(|part| {
        Some(ClassBalance {
            reserve_up_w: total(&|window| Some(balance(window, part)?.reserve_up_w))?,
            reserve_down_w: total(&|window| Some(balance(window, part)?.reserve_down_w))?,
            asked_w: total(&|window| balance(window, part)?.asked_w).filter(|_| has_commands),
            delivered_w: total(&|window| Some(balance(window, part)?.delivered_w))?,
        })
    });
    let mut sum = Aggregate {
        window_start: windows[0].window_start,
        window_end: windows[0].window_end,
        stale: windows.iter().any(|window| window.stale),
        time_unsure: windows.iter().any(|window| window.time_unsure),
        partial: enrolled == 0 || windows.iter().any(|window| window.partial && window.enrolled > 0),
        enrolled,
        coverage: share(|window| Some(window.coverage)).unwrap_or(0.0),
        following: share(|window| window.following),
        reserve_up_w: all.map(|all| all.reserve_up_w),
        reserve_down_w: all.map(|all| all.reserve_down_w),
        asked_w: all.and_then(|all| all.asked_w),
        delivered_w: all.map(|all| all.delivered_w),
        rounded_to_w: windows[0].rounded_to_w,
        class_balance: classes[0].map(|_| classes.map(Option::unwrap_or_default).into()),
        ..Aggregate::default()
    };
    sum.set_headroom_coverage(share(|window| window.headroom_coverage));
    sum
}

#[cfg(test)]
mod tests {
    use super::*;

    fn region(
        windows: impl Iterator<Item = u64>,
        enrolled: impl Fn(u64) -> u64,
        watts: Option<f64>,
    ) -> Series {
        let window = |number: u64| {
            let mut window = Aggregate {
                window_start: 200 * number,
                window_end: 200 * (number + 1),
                enrolled: enrolled(number),
                reserve_up_w: watts,
                reserve_down_w: watts,
                asked_w: watts,
                delivered_w: watts,
                ..Aggregate::default()
            };
            window.set_headroom_coverage(Some(watts.map_or(0.0, |_| 1.0)));
            window
        };
        Series { windows: windows.map(window).collect(), ..Series::default() }
    }

    #[test]
    fn a_new_or_silent_region_hides_no_others_megawatts_and_one_that_lacks_windows_is_not_left_out() {
        let figures = |other| {
            let sum = Series::sum(&[region(0..4, |_| 100, Some(5e3)), other]).windows;
            Vec::from_iter(sum.iter().map(|it| (it.asked_w.unwrap(), it.headroom_partial.unwrap())))
        };
        let new = region(1..4, |number| [0, 0, 1, 50][number as usize], None);
        assert_eq!(figures(new), [false, false, false, true].map(|partial| (5e3, partial)));
        assert_eq!(figures(region(2..4, |_| 100, Some(1e3))), [(6e3, false); 2]);
    }

    #[test]
    fn what_was_asked_of_them_together_is_unknown_where_it_is_of_one() {
        let mut other = region(0..2, |_| 1, Some(1e3));
        other.windows[1].asked_w = None;
        let sum = Series::sum(&[region(0..2, |_| 100, Some(5e3)), other]).windows;
        let figures = Vec::from_iter(sum.iter().map(|it| (it.asked_w, it.delivered_w, it.lacks_command())));
        assert_eq!(figures, [(Some(6e3), Some(6e3), false), (None, Some(6e3), true)]);
    }
}
