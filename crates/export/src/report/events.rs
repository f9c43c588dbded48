//! The times in which a region was asked for power, and how it answered.

use std::ops::Range;

use nordlicht_api::reply::{Aggregate, ClassBalance};
use nordlicht_wire::{Class, WINDOW_MS};

use super::series::balance;

/// Less of the reserve than this is no event.
const LEAST_SHARE: f64 = 0.01;
/// The shares of the most that was asked for which a response is timed.
pub const LEVELS: [f64; 2] = [0.5, 0.9];
/// Devices that give a little more than they say reach a level before it is asked. With less than this share of it asked,
/// something else has delivered it.
const LEAST_ASKED: f64 = 0.5;

/// Consecutive windows that ask for power in one direction.
pub struct Event {
    pub places: Range<usize>,
    /// 1 or -1.
    sign: f64,
    /// The megawatts of the window before it are unknown, so it may have begun earlier.
    pub begins_unseen: bool,
    /// The same of the window after it.
    pub ends_unseen: bool,
    /// Some of its megawatts are of under 90% of the devices.
    pub is_partial: bool,
}

/// What all devices, or one class, did in an event. Powers have the event's sign.
#[derive(Debug, Default, PartialEq)]
pub struct Response {
    pub most_asked_w: f64,
    pub mean_reserve_w: f64,
    pub most_delivered_w: f64,
    pub asked_wh: f64,
    pub delivered_wh: f64,
    /// From when so much was first asked to when it was first delivered. `None` if that was not seen.
    pub seconds: [Option<f64>; LEVELS.len()],
}

fn reserve_w(balance: &ClassBalance, sign: f64) -> f64 {
    if sign > 0.0 { balance.reserve_up_w } else { balance.reserve_down_w }
}

/// The decimals of a second to which such windows can time a response. A delay within a minute doesn't change its mean.
pub fn decimals(window: &Aggregate) -> Option<usize> {
    match window.window_end - window.window_start {
        _ if window.rounded_to_w.is_some() => None,
        ..=WINDOW_MS => Some(2),
        1000 => Some(0),
        _ => None,
    }
}

pub fn events(windows: &[Aggregate]) -> Vec<Event> {
    let sign = |window: &Aggregate| {
        let all = balance(window, None)?;
        all.asked_w.filter(|watts| watts.abs() > LEAST_SHARE * reserve_w(&all, *watts)).map(f64::signum)
    };
    let mut end = 0;
    let runs = windows.chunk_by(|a, b| sign(a) == sign(b) && a.window_end == b.window_start);
    let event = |run: &[Aggregate]| {
        let start = end;
        end += run.len();
        let before = windows[..start].last().filter(|it| it.window_end == run[0].window_start);
        let after = windows.get(end).filter(|it| it.window_start == windows[end - 1].window_end);
        let [begins_unseen, ends_unseen] = [before, after].map(|it| it.is_none_or(|it| it.asked_w.is_none()));
        let is_partial = !run.iter().all(Aggregate::has_whole_megawatts);
        Some(Event { places: start..end, sign: sign(&run[0])?, begins_unseen, ends_unseen, is_partial })
    };
    runs.filter_map(event).collect()
}

impl Event {
    pub fn is_whole(&self) -> bool {
        !(self.begins_unseen || self.ends_unseen || self.is_partial)
    }

    pub fn response(&self, windows: &[Aggregate], part: Option<Class>) -> Response {
        let (sign, inside) = (self.sign, &windows[self.places.clone()]);
        let asked = |window: &Aggregate| Some(sign * balance(window, part)?.asked_w?);
        let delivered = |window: &Aggregate| Some(sign * balance(window, part)?.delivered_w);
        let most = |of: &dyn Fn(&Aggregate) -> Option<f64>| inside.iter().filter_map(of).fold(0.0, f64::max);
        let energy = |of: &dyn Fn(&Aggregate) -> Option<f64>| {
            let watt_ms =
                inside.iter().filter_map(|it| Some(of(it)? * (it.window_end - it.window_start) as f64));
            sign * watt_ms.sum::<f64>() / 3.6e6
        };
        let reserves = inside.iter().filter_map(|window| Some(reserve_w(&balance(window, part)?, sign)));
        // The window before gives the level from which both start.
        let timed = &windows[self.places.start.saturating_sub(1)..self.places.end];
        let most_asked_w = most(&asked);
        let seconds = |level_w: f64| {
            // Relief or an earlier event may deliver that much unasked, which is no response.
            let (asked_s, delivered_s) =
                (reaches(timed, asked, level_w)?, reaches(timed, delivered, level_w)?);
            let window_s = (timed[0].window_end - timed[0].window_start) as f64 / 1000.0;
            let was_delivered = delivered(&timed[0]).is_some_and(|watts| watts >= level_w);
            let is_answer = delivered_s + window_s >= reaches(timed, asked, LEAST_ASKED * level_w)?;
            let steps = 10_f64.powi(decimals(&timed[0])? as i32);
            (!was_delivered && is_answer)
                .then_some(((delivered_s - asked_s).max(0.0) * steps).round() / steps)
        };
        Response {
            most_asked_w: sign * most_asked_w,
            mean_reserve_w: sign * reserves.sum::<f64>() / inside.len() as f64,
            most_delivered_w: sign * most(&delivered),
            asked_wh: energy(&asked),
            delivered_wh: energy(&delivered),
            seconds: LEVELS.map(|level| {
                seconds(level * most_asked_w).filter(|_| most_asked_w > 0.0 && !self.begins_unseen)
            }),
        }
    }
}

/// The second at which a figure first reaches `level`, on straight lines between the middles of the windows.
fn reaches(windows: &[Aggregate], figure: impl Fn(&Aggregate) -> Option<f64>, level: f64) -> Option<f64> {
    let place = windows.iter().position(|window| figure(window).is_some_and(|value| value >= level))?;
    let (window, value) = (&windows[place], figure(&windows[place])?);
    let before =
        windows[..place].last().filter(|before| before.window_end == window.window_start).and_then(figure);
    let early = before.map_or(0.0, |before| (value - level) / (value - before));
    let length_ms = (window.window_end - window.window_start) as f64;
    Some(((window.window_start - windows[0].window_start) as f64 + (0.5 - early) * length_ms) / 1000.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// 1 MW of reserve each way, and each figure as a window's mean.
    fn windows(asked_w: impl Fn(f64) -> f64, delivered_w: impl Fn(f64) -> f64) -> Vec<Aggregate> {
        let window = |start: u64| {
            let mean = |of: &dyn Fn(f64) -> f64| {
                (start..start + 200).map(|ms| of(ms as f64 / 1000.0)).sum::<f64>() / 200.0
            };
            Aggregate {
                window_start: start,
                window_end: start + 200,
                reserve_up_w: Some(1e6),
                reserve_down_w: Some(1e6),
                asked_w: Some(mean(&asked_w)),
                delivered_w: Some(mean(&delivered_w)),
                headroom_partial: Some(false),
                ..Aggregate::default()
            }
        };
        (0..20_000).step_by(200).map(window).collect()
    }

    #[test]
    fn a_lag_of_a_second_is_timed_in_both_directions_wherever_the_step_falls_in_its_window() {
        for (at, watts) in [(2.0, 9e5), (2.07, -9e5), (2.13, 9e5)] {
            let asked = |s: f64| if (at..at + 10.0).contains(&s) { watts } else { 5e3 };
            let windows = windows(asked, |s| asked(s) * (1.0 - (at - s).exp()).max(0.0));
            let [event] = &events(&windows)[..] else { panic!("not one event") };
            let response = event.response(&windows, None);
            assert_eq!((response.most_asked_w, response.mean_reserve_w), (watts, 1e6f64.copysign(watts)));
            assert!((response.asked_wh / (watts / 360.0) - 1.0).abs() < 0.01, "{response:?}");
            assert!((response.delivered_wh / response.asked_wh - 0.9).abs() < 0.01, "{response:?}");
            let [half, most] = response.seconds.map(Option::unwrap);
            assert!((half - 0.69).abs() < 0.05 && (most - 2.3).abs() < 0.2, "{response:?}");
        }
    }

    #[test]
    fn an_event_that_nobody_answers_has_no_response_time_and_a_turn_or_a_gap_ends_an_event() {
        let mut windows = windows(|s| if s < 10.0 { 5e5 } else { -5e5 }, |_| 0.0);
        windows.remove(20);
        let events = events(&windows);
        assert!(events.iter().map(|event| event.places.clone()).eq([0..20, 20..49, 49..99]));
        assert_eq!(events[2].response(&windows, None).seconds, [None; 2]);
    }

    #[test]
    fn what_was_delivered_before_it_was_asked_has_no_response_time() {
        let seconds = |windows: Vec<Aggregate>| events(&windows)[0].response(&windows, None).seconds;
        let step = |s: f64| if s < 2.0 { 0.0 } else { 5e5 };
        let [half, most] = seconds(windows(step, |s| if s < 5.0 { 3e5 } else { 5e5 }));
        assert!(half.is_none() && most.is_some_and(|s| (s - 3.0).abs() < 0.1), "{half:?} {most:?}");
        assert_eq!(seconds(windows(|s| (s - 2.0).max(0.0) * 3e4, |s| 2.0 * step(s - 1.0))), [None; 2]);
    }

    #[test]
    fn an_event_says_which_of_its_ends_were_unseen_and_is_timed_only_from_a_start_that_was_seen() {
        let watts = |s: f64| if (2.0..12.0).contains(&s) { 5e5 } else { 0.0 };
        let mut windows = windows(watts, watts);
        let seen = |windows: &[Aggregate]| {
            let timed = |event: &Event| event.response(windows, None).seconds[0].is_some();
            Vec::from_iter(
                events(windows).iter().map(|it| [it.begins_unseen, it.ends_unseen, it.is_partial, timed(it)]),
            )
        };
        assert_eq!(seen(&windows), [[false, false, false, true]]);
        assert_eq!(seen(&windows[20..]), [[true, false, false, false]]);
        windows[30] = Aggregate { window_start: 6000, window_end: 6200, ..Aggregate::default() };
        windows[40].set_headroom_coverage(Some(0.33));
        assert_eq!(seen(&windows), [[false, true, false, true], [true, false, true, false]]);
        windows[9].asked_w = None;
        assert_eq!(seen(&windows)[0], [true, true, false, false], "a command may be missing");
    }

    #[test]
    fn devices_that_are_a_little_ahead_of_a_ramp_take_no_time() {
        let ramp = |s: f64| (s - 2.0).max(0.0) * 3e4;
        let windows = windows(ramp, |s| 1.05 * ramp(s));
        assert_eq!(events(&windows)[0].response(&windows, None).seconds, [Some(0.0); 2]);
    }

    #[test]
    fn a_time_is_no_finer_than_its_windows() {
        let step = |at: f64| move |s: f64| if s < at { 0.0 } else { 5e5 };
        for (stretch, expected) in [(5, Some(2.0)), (300, None)] {
            let mut windows = windows(step(2.0), step(2.45));
            for it in &mut windows {
                (it.window_start, it.window_end) = (stretch * it.window_start, stretch * it.window_end);
            }
            assert_eq!(events(&windows)[0].response(&windows, None).seconds[0], expected);
        }
    }
}
