//! Pairs of worlds from which the servers get the same messages. No order may do harm in either, and the feeder is marked
//! with a range that has its true load. `docs/known-issues.md` lists them among the assumptions.

use crate::counting::{LIMIT_W, feeder, joined};
use crate::limits::{assert_held, overloaded};
use crate::model::{ALWAYS, BATTERIES, Feeder, Make, Mishap, Region, TICK_S, Trace};

/// Until then a load has a device by its last reading, and votes count it.
const SHOWN_S: f64 = 2.5;
/// While the order changes, the range trails the true load by the age of its readings.
const TRAILING_S: f64 = 0.5;

fn befall(mut region: Region, mishap: Mishap) -> Region {
    region.feeders[0].mishaps = vec![(0, mishap, 10.0..999.0)];
    region
}

fn over_s(trace: &Trace, from_s: f64) -> f64 {
    trace.within(from_s..f64::MAX).filter(|it| it.loads[0].abs() > 1.02).count() as f64 * TICK_S
}

/// Homes draw 3.5 limits, and inverters feed in 2.8. No order is right both if those have tripped and if they run on.
#[test]
fn relief_beside_silent_inverters_stops_at_the_other_limit_and_is_marked() {
    for sign in [1.0, -1.0] {
        let makes =
            [(300, 0.0), (700, 20e3)].map(|(count, it)| Make { count, up_w: it, down_w: it, ..BATTERIES });
        let mut region = overloaded(&makes, 0.7 * sign);
        region.feeders[0].first_draws = Some(-4.0);
        let running = assert_held(&befall(region.clone(), Mishap::Offline), 5.0..90.0, 0.0, 1.0);
        // All relief that the other world bears is given: 1.67 of the 2.53 limits that are needed.
        let tripped = assert_held(&befall(region.clone(), Mishap::Off), 13.0..90.0, 0.9, 1.85);
        assert!(running.has_orders_of(&tripped));
        for trace in [running, tripped] {
            assert_eq!(trace.unmarked_s(region.limit_w, 10.0 + SHOWN_S..90.0, |_| true), 0.0);
        }
    }
}

/// The demand is twice the limit, and 85% of the devices fall silent. The relief that the rest would need is far too
/// much if the silent ones still obey.
#[test]
fn a_mostly_silent_feeder_gets_no_relief_that_would_pass_the_other_limit_and_is_marked() {
    let makes = [850, 150].map(|count| Make { count, up_w: 60e3, down_w: 60e3, ..BATTERIES });
    let region = Region { ticket_s: 9.0, ..overloaded(&makes, 2.0) };
    let [mute, offline] = [Mishap::Mute, Mishap::Offline].map(|it| befall(region.clone(), it).run(40.0));
    assert!(mute.has_orders_of(&offline));
    assert!(over_s(&offline, 10.0) < 6.5, "{} s", over_s(&offline, 10.0));
    for trace in [mute, offline] {
        let [(least, most), later] = [5.0, 20.0].map(|from_s| trace.span(from_s..40.0, |it| it.loads[0]));
        assert!(least > -1.0 && most < 2.0, "{least:.2} to {most:.2}");
        assert!(later.0 > 0.9 && later.1 < 1.0, "{later:.2?} once the tickets have ended");
        assert!(trace.unmarked_s(region.limit_w, 10.0 + SHOWN_S..40.0, |_| true) < TRAILING_S);
    }
}

#[test]
#[ignore = "known issue"]
fn known_mostly_offline_feeder_stays_overloaded() {
    let makes = [850, 150].map(|count| Make { count, up_w: 60e3, down_w: 60e3, ..BATTERIES });
    let region = befall(Region { ticket_s: 9.0, ..overloaded(&makes, 2.0) }, Mishap::Offline);
    let over_s = assert_held(&region, 20.0..40.0, 0.9, 1.0).over_limit_s();
    assert!(over_s < 6.5, "it has got worse: {over_s:.1} s");
    assert!(over_s < 2.0, "known issue: with 85% offline, the feeder is overloaded for {over_s:.1} s");
}

/// The earlier devices fill the limit. Nothing yet shows whether they will hear the lower order.
#[test]
fn newcomers_overload_no_feeder_whether_or_not_the_others_have_just_lost_their_links() {
    for joining in [30, 200, 667] {
        assert_held(&joined(BATTERIES, joining, None), 0.0..30.0, 0.0, 1.0);
        for from_s in [19.7, 20.0, 20.1] {
            assert_held(&joined(BATTERIES, joining, Some((Mishap::Deaf, from_s))), 0.0..30.0, 0.0, 1.02);
            let mut region = joined(BATTERIES, joining, Some((Mishap::Offline, from_s)));
            let trace = assert_held(&region, 0.0..30.0, 0.0, 1.02);
            assert!(trace.unmarked_s(LIMIT_W, from_s + SHOWN_S..26.0, |_| true) < TRAILING_S);
            region.feeders[0].mishaps.push((1, Mishap::Unheard, 10.0..99.0));
            assert_held(&region, 0.0..30.0, 0.0, 1.02);
        }
    }
}

/// No message depends on what the devices of the first feeder give. The aggregator's tests have the mark on the dispatch.
#[test]
fn a_dispatch_beside_an_unheard_feeder_is_never_too_much_whether_its_devices_are_weak_or_not() {
    let [sound, weak] = [1.0, 1.4].map(|says| {
        let watts = 3000.0 / says;
        let unheard = Feeder::of(&[Make { says: Some(says), up_w: watts, down_w: watts, ..BATTERIES }]);
        let mut feeders = vec![feeder(&[1000], &[]); 4];
        feeders[0] = Feeder { unheard: (ALWAYS, 1.0), ..unheard };
        Region { dispatch_w: 2.4e6, ..Region::of(feeders) }.run(40.0)
    });
    assert!(sound.has_orders_of(&weak));
    assert!(sound.miss(5.0..40.0, 2.4e6) < 0.02 && weak.miss(5.0..40.0, 2.4e6) < 0.1);
    for trace in [sound, weak] {
        assert!(trace.span(0.0..40.0, |it| it.given_w / 2.4e6).1 < 1.05);
        assert_eq!(trace.unmarked_s(4e6, 5.0..40.0, |_| true), 0.0);
    }
}
