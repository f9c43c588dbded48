//! The estimator against a model of a region. Times here are virtual, so they are exact.

mod model;

use model::{Bad, Who, World};
use nordlicht_controller::estimator::Estimator;
use nordlicht_core::ClusterTime;
use nordlicht_core::message::digest::Vote;
use nordlicht_scenario::MeterKind;
use nordlicht_wire::{Seat, phase_ms};

const COARSE: MeterKind = MeterKind { step_mhz: 10.0, bias_mhz: 10.0, ..MeterKind::DEFAULT };
const QUIET: MeterKind = MeterKind { step_mhz: 10.0, noise_mhz: 0.0, ..MeterKind::DEFAULT };
const REAL_METERS: [&[(f64, MeterKind)]; 4] =
    [&[(1.0, COARSE)], &[(1.0, QUIET)], &[(0.5, QUIET), (0.5, MeterKind::DEFAULT)], &MeterKind::FIELD];

fn stuck(share: f64, who: Who, deviation_mhz: i16) -> Option<Bad> {
    Some(Bad { share, who, deviation_mhz, is_frozen: true, from_ms: 1000 })
}

/// Nothing tells them from honest meters but their number.
fn lying(share: f64, who: Who, deviation_mhz: i16) -> Option<Bad> {
    Some(Bad { share, who, deviation_mhz, is_frozen: false, from_ms: 1000 })
}

/// The true frequency is 10 mHz inside the deadband.
fn assert_unmoved(world: World) -> Vec<Option<i32>> {
    let estimates = world.run(2500, |_| 10.0);
    assert!(estimates[900].is_some());
    assert_eq!(estimates.iter().flatten().find(|mhz| mhz.abs() > 20), None, "{world:?}");
    estimates
}

#[test]
fn a_step_is_seen_within_twenty_ms_of_the_links() {
    for (seed, devices) in [(1, 2500), (2, 25_000), (3, 100_000)] {
        let ms = World::new(seed, devices).step_ms(-250);
        assert!(ms.is_some_and(|ms| ms <= 23), "{devices} devices: {ms:?}");
    }
}

#[test]
fn a_step_is_seen_in_time_with_much_of_the_region_lost() {
    let world = World::new(4, 25_000);
    let worlds = [
        World { dead_relays: (1500, 1), far_relay_ms: 3, ..world },
        World { relays: 3, dead_relays: (1500, 1), ..world },
        World { off: (1490, 0.5), ..world },
        World { clock_error_ms: 30.0, ..world },
        World { bad: stuck(0.4, Who::Scattered, 0), ..world },
        World { bad: stuck(0.45, Who::Scattered, 300), ..world },
        World::new(4, 300),
        World { bad: stuck(0.33, Who::Scattered, 400), ..World::new(4, 300) },
    ];
    for (world, more_ms) in worlds.iter().flat_map(|it| it.resting_and_not(3)) {
        let ms = world.step_ms(-250);
        assert!(ms.is_some_and(|ms| ms <= 55 + more_ms), "{ms:?} in {world:?}");
    }
}

#[test]
fn a_few_hundred_meters_that_are_left_speak_for_their_region_in_time() {
    for seed in 0..24 {
        let ms = World { off: (0, 0.94), ..World::new(seed * 37, 9000) }.step_ms(-250);
        assert!(ms.is_some_and(|ms| ms <= 58), "seed {seed}: {ms:?}");
    }
}

#[test]
fn an_outage_that_leaves_enough_members_interrupts_nothing_while_they_rest() {
    let is_interrupted = |seed: &u64| {
        let (left, standby) = ([400.0, 250.0][*seed as usize % 2], seed.is_multiple_of(3).then_some((0, 0)));
        let world =
            World { off: (300 + 7 * seed, 1.0 - left / 30_000.0), standby, ..World::new(*seed, 30_000) };
        world.run(3200, |_| -100.0).contains(&None)
    };
    assert_eq!(Vec::from_iter((0..30).filter(is_interrupted)), [0; 0]);
}

#[test]
fn dark_feeders_do_not_outvote_the_live_one() {
    for seed in 0..100 {
        let ms = World { feeders: 1, dark_feeders: 2, ..World::new(seed * 37, 120) }.step_ms(-250);
        assert!(ms.is_some_and(|ms| ms <= 75), "seed {seed}: {ms:?}");
    }
}

#[test]
fn nor_does_a_large_feeder_with_one_meter_left() {
    for seed in 0..100 {
        let bad = stuck(0.0051, Who::OneFeeder, 0);
        let ms = World { feeders: 1, bad, dark_on_first: 1000, ..World::new(seed * 37, 200) }.step_ms(-250);
        assert!(ms.is_some_and(|ms| ms <= 75), "seed {seed}: {ms:?}");
    }
}

#[test]
fn a_small_region_keeps_its_estimate_when_a_relay_dies() {
    for (seed, devices) in (0..).zip([2, 3, 9, 25, 31, 40]) {
        for off in [0.0, 0.2 * f64::from(devices >= 25)] {
            let world =
                World { feeders: 1, off: (0, off), dead_relays: (1500, 1), ..World::new(seed, devices) };
            assert!(world.run(4000, |_| -300.0)[1000..].iter().all(Option::is_some), "{world:?}");
        }
    }
}

#[test]
fn and_has_it_back_long_before_commands_lapse_when_a_relay_stops_hearing_devices() {
    for (seed, devices) in (0..).zip([3, 9, 25, 31]) {
        for deaf_relay_ms in [0, 1500] {
            let off = (0, 0.2 * f64::from(devices >= 25));
            let world = World { feeders: 1, off, deaf_relay_ms, ..World::new(seed, devices) };
            assert!(world.run(4000, |_| -300.0)[2000..].iter().all(Option::is_some), "{world:?}");
        }
    }
}

/// A feeder has 60 seats, of which so many run and vote through each relay. Relay 0 dies at 2 s, and so many of the
/// other's voters go off at 3 s. Returns the meters that are counted in each millisecond.
fn meters_as_a_relay_dies(voters: [u32; 2], going_off: u32) -> Vec<Option<f32>> {
    let mut estimator = Estimator::default();
    estimator.configure(&[(0, 60, [0, 1])]);
    let each_ms = |ms: u64| {
        let now = ClusterTime((1_000_000 + ms) * 1000);
        for relay in u16::from(ms >= 2000)..2 {
            let running = voters[usize::from(relay)] - going_off * u32::from(ms >= 3000);
            let seats = (0..running).map(|it| Seat { feeder: 0, index: 2 * it + u32::from(relay) });
            for seat in seats.filter(|seat| u64::from(phase_ms(*seat)) == ms % 200) {
                let vote = Vote {
                    seat,
                    rank: 0,
                    rests: false,
                    window: now.window(),
                    frequency_mhz: 49_700,
                    arrived: now,
                };
                estimator.on_vote(now, &vote);
            }
            estimator.on_report(relay, now);
        }
        estimator.update(now);
        estimator.meters(now)
    };
    (0..5000).map(each_ms).collect()
}

#[test]
fn a_region_keeps_its_estimate_when_the_relay_dies_that_most_of_its_running_meters_use() {
    for voters in [[15, 6], [12, 4], [30, 4]] {
        assert!(meters_as_a_relay_dies(voters, 0)[1500..].iter().all(Option::is_some), "{voters:?}");
    }
    assert_eq!(meters_as_a_relay_dies([20, 3], 0)[3000], None, "so few can't speak for it");
}

#[test]
fn a_relays_death_does_not_change_the_count_of_running_meters() {
    for voters in [[10, 20], [20, 10]] {
        assert!(meters_as_a_relay_dies(voters, 0)[1500..].iter().all(|it| *it == Some(30.0)), "{voters:?}");
    }
    assert_eq!(meters_as_a_relay_dies([10, 20], 4)[4500], Some(22.0));
}

#[test]
fn it_returns_as_soon_with_a_relay_that_stays_dead() {
    for (seed, devices) in [(1, 300), (2, 4000), (3, 25_000)] {
        let world = World { dead_relays: (0, 1), starts_ms: 500, off: (0, 0.1), ..World::new(seed, devices) };
        assert!(world.run(800, |_| 0.0)[770].is_some(), "{world:?}");
    }
}

#[test]
fn a_region_with_few_running_meters_takes_the_votes_that_its_relays_invite() {
    // Of 330,000 meters, 120 have about two members, and in some regions none.
    for seed in 0..12 {
        let world = World { off: (0, 1.0 - 120.0 / 330_000.0), invites: true, ..World::new(seed, 330_000) };
        let estimates = world.run(3000, |_| -300.0);
        assert!(estimates[2000..].iter().all(|mhz| mhz.is_some_and(|mhz| mhz < -280)), "seed {seed}");
    }
}

#[test]
fn regions_of_a_few_meters_are_followed_too() {
    for devices in [1, 2, 7, 40] {
        let ms = World::new(5, devices).step_ms(200);
        assert!(ms.is_some_and(|ms| ms <= 260), "{devices} devices: {ms:?}");
    }
}

#[test]
fn a_large_minority_moves_nothing() {
    for devices in [300, 2500, 25_000] {
        for who in [Who::Scattered, Who::FibreFeeders, Who::FastFeeders, Who::FeedersWhileOthersStall] {
            for (seed, (share, deviation_mhz)) in (0..).zip([(0.3, -300), (0.4, 5000), (0.45, 25)]) {
                assert_unmoved(World { bad: stuck(share, who, deviation_mhz), ..World::new(seed, devices) });
            }
        }
    }
}

#[test]
fn one_feeder_of_nearly_half_neither_moves_a_region_nor_holds_it_back() {
    for (seed, devices) in (0..12).zip([1000, 3650, 18_000].into_iter().cycle()) {
        let world = World { bad: stuck(0.48, Who::OneFeeder, -1000), ..World::new(seed, devices) };
        assert_unmoved(world);
        assert!(world.step_ms(250).is_some_and(|ms| ms <= 55), "{world:?}");
    }
}

#[test]
fn a_large_minority_that_scatters_like_the_rest_moves_nothing_either() {
    for devices in [300, 2500, 25_000] {
        for who in [Who::Scattered, Who::OneFeeder, Who::FastFeeders, Who::FeedersWhileOthersStall] {
            for (seed, (share, deviation_mhz)) in (0..).zip([(0.3, -300), (0.49, 5000), (0.45, 25)]) {
                assert_unmoved(World { bad: lying(share, who, deviation_mhz), ..World::new(seed, devices) });
            }
        }
    }
}

#[test]
fn known_liars_that_come_to_outnumber_the_honest_meters_move_nothing() {
    for (seed, devices) in (0..8).zip([100, 300, 2500, 25_000].into_iter().cycle()) {
        for off in [(1600, 0.6), (2000, 1.0)] {
            let world = World { bad: lying(0.45, Who::Scattered, -300), off, ..World::new(seed, devices) };
            assert!(world.run(3000, |_| 10.0).iter().flatten().all(|mhz| mhz.abs() <= 20), "{world:?}");
        }
    }
}

#[test]
fn a_step_that_is_not_yet_proven_does_not_make_the_honest_meters_the_bad_ones() {
    for seed in 0..1000 {
        let bad = lying(0.25, Who::Scattered, -500).map(|bad| Bad { from_ms: 1530 + seed % 100, ..bad });
        let world = World { bad, off: (0, 0.5), ..World::new(seed, 60) };
        let estimates = world.run(1900, |ms| if ms < 1500.0 { -100.0 } else { 0.0 });
        assert!(estimates.iter().flatten().all(|&mhz| mhz > -150), "{world:?}");
    }
}

#[test]
fn a_step_is_seen_beside_frozen_meters_though_most_meters_vanish_with_it() {
    let world = World { bad: stuck(0.2, Who::Scattered, -400), off: (1500, 0.7), ..World::new(0, 4000) };
    assert!(world.step_ms(100).is_some_and(|ms| ms <= 100));
}

#[test]
fn frozen_meters_that_are_left_alone_for_long_move_nothing() {
    let world = World { bad: stuck(0.3, Who::Scattered, -300), off: (1500, 1.0), ..World::new(1, 300) };
    assert!(world.run(30_000, |_| 0.0)[2000..].iter().all(Option::is_none));
}

#[test]
fn whole_feeders_with_just_under_half_move_nothing_on_any_links() {
    for who in [Who::FastFeeders, Who::FibreFeeders, Who::Mixed, Who::FeedersWhileOthersStall] {
        for (seed, devices) in [(1, 2500), (2, 25_000), (3, 60_000)] {
            for bad in [stuck(0.499, who, -300), lying(0.499, who, -300)] {
                assert_unmoved(World { bad, ..World::new(seed, devices) });
            }
        }
    }
}

#[test]
fn frozen_meters_hold_no_step_back() {
    for (seed, devices) in [(1, 300), (2, 2500), (3, 60_000)] {
        for (who, deviation_mhz) in [(Who::Scattered, 0), (Who::FastFeeders, 0), (Who::FastFeeders, 400)] {
            let world = World { bad: stuck(0.49, who, deviation_mhz), ..World::new(seed, devices) };
            assert!(world.step_ms(-250).is_some_and(|ms| ms <= 55), "{world:?}");
        }
    }
}

#[test]
fn a_feeder_with_most_meters_steps_with_the_rest() {
    for (seed, devices) in [(1, 300), (2, 25_000)] {
        let honest = lying(0.65, Who::OneFeeder, 0).map(|bad| Bad { from_ms: u64::MAX, ..bad });
        assert!(World { bad: honest, ..World::new(seed, devices) }.step_ms(-250).is_some_and(|ms| ms <= 30));
    }
}

#[test]
fn bad_meters_that_are_left_alone_blind_the_estimator() {
    let world = World { bad: stuck(0.3, Who::Scattered, -300), off: (1500, 1.0), ..World::new(6, 25_000) };
    assert_eq!(assert_unmoved(world).last(), Some(&None));
}

#[test]
fn no_estimate_outlives_its_votes_by_300_ms() {
    let estimates = World { off: (1000, 1.0), ..World::new(7, 25_000) }.run(1400, |_| -300.0);
    assert!(estimates[990].is_some_and(|mhz| mhz.abs_diff(-300) <= 2));
    assert!(estimates[1300..].iter().all(Option::is_none));
}

#[test]
fn an_activation_that_too_few_meters_can_end_is_not_upheld() {
    // Half of the honest meters go off just before the frequency returns.
    for seed in 0..20 {
        let world = World { bad: stuck(0.2, Who::Scattered, -500), off: (1400, 0.5), ..World::new(seed, 60) };
        let estimates = world.run(1850, |ms| if ms < 1500.0 { -300.0 } else { 0.0 });
        assert!(estimates[1390].is_some_and(|mhz| mhz < -280), "seed {seed}: {:?}", estimates[1390]);
        assert!(estimates[1800..].iter().flatten().all(|mhz| mhz.abs() <= 20), "seed {seed}");
    }
}

#[test]
fn liars_beyond_an_activation_do_not_uphold_it() {
    for seed in 0..40 {
        let world =
            World { bad: lying(0.27, Who::FibreFeeders, -500), off: (1100, 0.65), ..World::new(seed, 60) };
        let estimates = world.run(2500, |ms| if ms < 1400.0 { -100.0 } else { 0.0 });
        assert!(estimates[1700..].iter().flatten().all(|mhz| mhz.abs() <= 20), "seed {seed}");
    }
}

#[test]
fn noise_does_not_move_it_and_a_swing_is_followed() {
    let steady = World::new(8, 25_000).run(3000, |_| -100.4);
    assert!(steady[500..].windows(2).filter(|pair| pair[0] != pair[1]).count() <= 1);

    let swing = |ms: f64| 300.0 * (ms * std::f64::consts::TAU / 1000.0).sin();
    for (ms, estimate) in World::new(9, 25_000).run(3000, swing).into_iter().enumerate().skip(500) {
        let is_recent =
            (0..=45).any(|age| (swing((ms - age) as f64) - f64::from(estimate.unwrap())).abs() <= 5.0);
        assert!(is_recent, "{estimate:?} at {ms}");
    }
}

#[test]
fn real_meters_are_followed_in_calm_in_steps_and_in_ramps() {
    for (seed, meters) in (0..).zip(REAL_METERS) {
        let world = World { meters, ..World::new(seed, 25_000) };
        assert!(
            world.run(8000, |_| -103.0)[900..]
                .iter()
                .all(|mhz| mhz.is_some_and(|mhz| mhz.abs_diff(-103) <= 3)),
            "{world:?}"
        );
        assert!(world.step_ms(-250).is_some_and(|ms| ms <= 25), "{world:?}");
        let lags_ms = world.lags_ms(|ms| -0.05 * ms);
        assert!(lags_ms[lags_ms.len() * 99 / 100] <= 40, "{world:?}");
    }
}

#[test]
fn liars_gain_nothing_from_honest_meters_that_repeat_their_values() {
    for (seed, meters) in (0..).zip(REAL_METERS) {
        for bad in [
            stuck(0.45, Who::Scattered, -300),
            lying(0.45, Who::FibreFeeders, -300),
            stuck(0.45, Who::Scattered, -25),
        ] {
            assert_unmoved(World { meters, bad, ..World::new(seed, 25_000) });
        }
    }
}

#[test]
fn liars_gain_nothing_by_timing_their_votes_or_by_taking_turns() {
    for (seed, devices) in [(1, 300), (2, 2500), (3, 60_000)] {
        for (share, who) in [(0.45, Who::Crowding), (0.3, Who::Early), (0.49, Who::FeedersByTurns)] {
            assert_unmoved(World { bad: stuck(share, who, -300), ..World::new(seed, devices) });
        }
    }
}

#[test]
fn liars_gain_nothing_by_sending_early() {
    for (seed, devices) in (0..24).zip([300, 2500, 25_000].into_iter().cycle()) {
        for share in [0.4, 0.45, 0.49] {
            assert_unmoved(World { bad: lying(share, Who::Early, -300), ..World::new(seed, devices) });
        }
    }
}

#[test]
fn a_region_that_is_hardly_heard_draws_its_members_from_the_living() {
    assert!(World { off: (0, 0.99), ..World::new(1, 330_000) }.step_ms(-250).is_some_and(|ms| ms <= 30));
}

#[test]
fn clocks_that_drift_neither_hold_a_step_back_nor_take_it_back() {
    let worlds =
        [-40.0, 25.0, 40.0].map(|drift_ms| World { drift_ms, ..World::new(1, 60_000) }.resting_and_not(10));
    for (world @ World { drift_ms, .. }, more_ms) in worlds.concat() {
        let truth = |ms| if (1500.0..1800.0).contains(&ms) { -250.0 } else { 0.0 };
        let estimates = world.run(2100, truth);
        for ms in (1522 + more_ms as usize..1800).chain(1822 + more_ms as usize..2100) {
            let is_right = estimates[ms].is_some_and(|mhz| (f64::from(mhz) - truth(ms as f64)).abs() <= 10.0);
            assert!(is_right, "{:?} at {ms}, with clocks that gain {drift_ms} ms", estimates[ms]);
        }
    }
}

#[test]
fn a_relay_that_stays_dead_holds_no_step_back() {
    for (seed, relays, devices, most_ms) in [(1, 2, 25_000, 23), (2, 3, 25_000, 23), (3, 2, 300, 55)] {
        let world = World { relays, dead_relays: (400, 1), ..World::new(seed, devices) };
        assert!(world.step_ms(-250).is_some_and(|ms| ms <= most_ms), "{world:?}");
    }
}

#[test]
fn feeders_that_freeze_or_turn_just_before_a_step_do_not_hold_it_back() {
    for (seed, (share, mhz)) in (0..).zip([(0.4, 0), (0.49, 300)]) {
        let bad = stuck(share, Who::OneFeeder, mhz).map(|bad| Bad { from_ms: 1420, ..bad });
        assert!(
            World { bad, ..World::new(seed, 10_000) }.step_ms(-250).is_some_and(|ms| ms <= 20),
            "{bad:?}"
        );
    }
}

#[test]
fn meters_that_have_mended_do_not_hide_those_that_froze_next() {
    let world = World { bad: stuck(0.4875, Who::Redrawn, 21), ..World::new(1, 40_000) };
    let estimates = world.run(3600, |ms| if ms < 3500.0 { 0.0 } else { -300.0 });
    assert!(estimates[3530].is_some_and(|mhz| mhz < -150), "{:?}", estimates[3530]);
}

#[test]
fn a_noisy_make_that_fails_among_quiet_ones_moves_nothing() {
    const NEARLY_QUIET: MeterKind = MeterKind { noise_mhz: 1.0, ..QUIET };
    const EXACT: MeterKind = MeterKind { step_mhz: 1.0, ..QUIET };
    // The honest meters' values change for a while, and then stand still.
    let pasts: [fn(f64) -> f64; 5] =
        [|_| 0.0, |_| 5.0, |ms| 0.01 * ms - 30.0, |ms| 0.06 * ms - 180.0, |ms| 100.0 * (ms / 200.0).sin()];
    let makes: [&[_]; 4] = [&[(1.0, QUIET)], &[(1.0, NEARLY_QUIET)], &[(1.0, EXACT)], &[(1.0, COARSE)]];
    for (seed, past) in (0..).zip(pasts) {
        for meters in makes {
            for (who, from_ms) in [(Who::Scattered, 5000), (Who::FibreFeeders, 5000), (Who::Scattered, 9000)]
            {
                let bad = stuck(0.45, who, -300).map(|bad| Bad { from_ms, ..bad });
                let world =
                    World { meters, bad, bad_make: Some(MeterKind::DEFAULT), ..World::new(seed, 2500) };
                let estimates = world.run(from_ms + 600, |ms| if ms < 3000.0 { past(ms) } else { 0.0 });
                assert!(estimates[4000..].iter().flatten().all(|mhz| mhz.abs() <= 20), "{world:?}");
            }
        }
    }
}

#[test]
fn liars_do_not_draw_the_estimate_into_the_tail_of_the_honest_meters() {
    for (seed, meters) in (0..).zip(REAL_METERS) {
        for devices in [300, 2500, 25_000] {
            assert_unmoved(World {
                meters,
                bad: stuck(0.49, Who::Scattered, 300),
                ..World::new(seed, devices)
            });
        }
    }
}

#[test]
fn liars_that_are_the_first_to_be_heard_after_a_stall_move_nothing() {
    for (seed, stall_ms) in (0..16).zip([30, 60, 120, 250].into_iter().cycle()) {
        let (bad, stall) = (stuck(0.49, Who::FastFeeders, -300), (1010 - stall_ms, stall_ms));
        let estimates = World { bad, stall, ..World::new(seed, 10_000) }.run(1500, |_| 10.0);
        assert!(
            estimates[1499].is_some() && estimates.iter().flatten().all(|mhz| mhz.abs() <= 20),
            "seed {seed}"
        );
    }
}

#[test]
fn nor_do_they_while_the_slowest_links_hide_a_short_stall() {
    for seed in 0..40 {
        let world =
            World { bad: stuck(0.49, Who::FastFeeders, -300), stall: (980, 30), ..World::new(seed, 330_000) };
        assert!(world.run(1100, |_| 10.0).iter().flatten().all(|mhz| mhz.abs() <= 20), "seed {seed}");
    }
}

#[test]
fn nor_does_a_feeder_that_began_to_lie_before_the_others_stalled_or_mends_meanwhile() {
    for (seed, (share, devices)) in (0..).zip([(0.25, 2500), (0.49, 5000), (0.49, 25_000)]) {
        for stalled_ms in [60, 90, 120] {
            let (bad, stall) =
                (stuck(share, Who::OneUnstalledFeeder, -400), (1200 - stalled_ms, stalled_ms + 30));
            assert_unmoved(World { bad, mends_ms: 1200, stall, feeders: 1, ..World::new(seed, devices) });
        }
    }
}

/// Until the stall ends, a quarter of liars sends the same votes as a true step beside an outage of all others.
#[test]
fn a_quarter_of_the_meters_waits_for_the_rest_whether_those_have_stalled_or_gone_off() {
    for (devices, stall_ms) in
        [(500, 120), (5000, 120), (5000, 250), (5000, 1000), (30_000, 120), (30_000, 500)]
    {
        for seed in 0..4 {
            let (share, who, is_frozen) = (0.25, Who::OneUnstalledFeeder, seed % 2 == 0);
            let bad = Some(Bad { share, who, deviation_mhz: -400, is_frozen, from_ms: 1000 });
            let world =
                World { bad, stall: (920 + 20 * seed, stall_ms), feeders: 1, ..World::new(seed, devices) };
            assert!(world.commands(2300, |_| 0.0).iter().all(|it| *it == 0), "{world:?}");
        }
    }
    // The share that goes off, and the longest wait while members rest and while none does.
    for (off, most_ms) in [(0.6, [58, 55]), (0.7, [215, 65]), (0.75, [800, 130])] {
        for seed in 4..8 {
            let worlds = World { off: (1490, off), ..World::new(seed, 25_000) }.resting_and_not(0);
            for ((world, _), most_ms) in worlds.into_iter().zip(most_ms) {
                let truth = |ms| if ms >= 1505.0 { -250.0 } else { 0.0 };
                // Commands are renewed meanwhile, so no device reverts.
                let longest_gap_ms =
                    world.run(3700, truth)[1400..].split(Option::is_some).map(<[_]>::len).max();
                assert_eq!(longest_gap_ms, Some(0), "{world:?}");
                let commands = world.commands(1506 + most_ms, truth);
                assert!(commands.iter().all(|it| *it >= 0) && commands.last() >= Some(&500), "{world:?}");
            }
        }
    }
}

#[test]
fn what_scattered_liars_gain_by_a_stall_of_all_honest_meters_ends_with_it() {
    for (seed, devices) in (0..).zip([500, 5000, 30_000]) {
        let (who, is_frozen) = (Who::ScatteredUnstalled, seed % 2 == 0);
        let bad = Some(Bad { share: 0.25, who, deviation_mhz: -400, is_frozen, from_ms: 1000 });
        let world = World { bad, stall: (980, 250), ..World::new(seed, devices) };
        assert!(world.commands(1800, |_| 0.0)[1330..].iter().all(|it| *it == 0), "{world:?}");
    }
}

#[test]
fn the_meters_that_are_left_answer_a_step_however_and_whenever_the_others_went_off() {
    let outages = [(0.3, 60), (0.6, 75), (0.7, 215), (0.8, 1100), (0.95, 1100)];
    let regions = [(2500, 5), (10_000, 200), (25_000, 25)].into_iter().cycle();
    let crossed = outages.into_iter().flat_map(|outage| [false, true].map(|trips| (outage, trips)));
    let crossed = crossed.flat_map(|it| [0, 15, 500, 1300].map(|before_ms| (it, before_ms)));
    for ((seed, (devices, feeders)), (((off, most_ms), trips), before_ms)) in (0..).zip(regions).zip(crossed)
    {
        let world = World { off: (800, off), trips, feeders, ..World::new(seed, devices) };
        // Scattered meters are no stalled feeders, so they are given up sooner.
        let most_ms = if trips { most_ms } else { most_ms.min(950) };
        let (step_ms, most_ms) = (800 + before_ms, (most_ms - before_ms.min(most_ms)).max(most_ms.min(215)));
        let estimates =
            world.run(step_ms + most_ms + 300, |ms| if ms < step_ms as f64 { 0.0 } else { -300.0 });
        let (waiting, answered) = estimates[800..].split_at((before_ms + most_ms) as usize);
        assert!(waiting.iter().all(Option::is_some), "no command after {before_ms} ms in {world:?}");
        let wrong = answered.iter().rposition(|it| it.is_none_or(|mhz| mhz > -280));
        assert_eq!(wrong, None, "so long after the {most_ms} ms allowed, {before_ms} ms into {world:?}");
    }
}

#[test]
fn an_enrolment_that_changes_the_ranks_holds_no_step_back() {
    for (seed, (devices, more)) in (0..).zip([(3000, 20_000), (8000, 240_000), (8000, 1_000_000)]) {
        for after_ms in [0, 220, 300, 600, 1300] {
            let world =
                World { enrols: (500, more), step_at_ms: 500 + after_ms, ..World::new(seed, devices) };
            assert!(world.step_ms(-250).is_some_and(|ms| ms <= 65), "{world:?}");
        }
    }
}

/// Liars could do the same, but they would only end an activation.
#[test]
fn the_meters_that_are_left_end_an_activation_without_waiting() {
    for seed in 4..8 {
        let ms = World { off: (1490, 0.7), ..World::new(seed, 25_000) }.step_from_ms(-250, 250);
        assert!(ms.is_some_and(|ms| ms <= 60), "seed {seed}: {ms:?}");
    }
}

#[test]
fn however_few_meters_are_left_they_keep_no_activation_that_has_lost_its_cause() {
    for (seed, off) in (4..).zip([0.97, 0.98, 0.99, 0.993, 0.996, 0.998, 0.999]) {
        let world = World { off: (3990, off), ..World::new(seed, 25_000) };
        let estimates = world.run(6000, |ms| if ms < 4000.0 { -150.0 } else { 0.0 });
        let last_ms = estimates.iter().rposition(|it| it.is_some_and(|mhz| mhz < -50)).unwrap();
        assert!((3990..4300).contains(&last_ms), "{off}: {last_ms}");
    }
}

#[test]
fn late_votes_that_stall_keep_no_activation_that_has_lost_its_cause() {
    for (seed, stall_ms) in (0..).zip((2000..2200).step_by(20)) {
        let world = World { clogs_ms: 1900, stall: (stall_ms, 200), ..World::new(seed, 4000) };
        let estimates = world.run(2700, |ms| if (700.0..2000.0).contains(&ms) { -300.0 } else { 0.0 });
        let last_ms = estimates.iter().rposition(|it| it.is_some_and(|mhz| mhz < -150)).unwrap();
        assert!((2000..2300).contains(&last_ms), "a stall at {stall_ms}: {last_ms}");
    }
}

#[test]
fn liars_that_nudge_a_small_region_do_not_silence_its_quiet_meters() {
    const NOISY: MeterKind = MeterKind { step_mhz: 20.0, noise_mhz: 10.0, ..COARSE };
    for seed in 0..40 {
        let bad = stuck(0.49, Who::Scattered, -300).map(|bad| Bad { from_ms: 2500, ..bad });
        let world = World { meters: &[(0.6, NOISY), (0.4, QUIET)], bad, ..World::new(seed, 100) };
        assert!(world.run(3200, |_| 10.0).iter().flatten().all(|mhz| *mhz > -50), "seed {seed}");
    }
}

#[test]
fn a_small_step_is_answered_by_its_first_command() {
    for seed in 0..24 {
        let coarse = World { meters: REAL_METERS[0], ..World::new(seed * 37, 40_000) };
        assert!(coarse.step_ms(60).is_some_and(|ms| ms <= 19), "{coarse:?}");
        let fine = World::new(seed * 37, 4000);
        assert!(fine.step_from_ms(-110, 5).is_some_and(|ms| ms <= 30), "{fine:?}");
    }
}

#[test]
fn meters_that_were_frozen_from_the_start_show_in_the_first_ramp_or_event() {
    let bad = |share| stuck(share, Who::Scattered, 0).map(|bad| Bad { from_ms: 0, ..bad });
    for (seed, meters) in (0..).zip(REAL_METERS) {
        let world = World { meters, bad: bad(0.33), ..World::new(seed, 12_000) };
        for (world, more_ms) in world.resting_and_not(15) {
            let lags_ms = world.lags_ms(|ms| -0.05 * (ms - 2000.0).max(0.0));
            let lag_ms = lags_ms[lags_ms.len() * 99 / 100];
            assert!(lag_ms <= 65 + more_ms, "{lag_ms} in {world:?}");
        }

        let world = World { meters, bad: bad(0.39), step_at_ms: 3000, ..World::new(seed, 800) };
        let event = |ms| if (1500.0..2300.0).contains(&ms) { 300.0 } else { 0.0 };
        assert!(world.step_after_ms(event, -250).is_some_and(|ms| ms <= 39), "{world:?}");
    }
}

#[test]
fn coarse_meters_that_froze_a_second_ago_hold_no_step_back() {
    for seed in 0..4 {
        let bad = stuck(0.45, Who::Scattered, 0).map(|bad| Bad { from_ms: 6000, ..bad });
        let world = World { meters: REAL_METERS[0], bad, step_at_ms: 7000, ..World::new(seed, 25_000) };
        for (world, more_ms) in world.resting_and_not(10) {
            let ms = world.step_ms(-250);
            assert!(ms.is_some_and(|ms| ms <= 33 + more_ms), "{ms:?} in {world:?}");
        }
    }
}

#[test]
fn liars_that_move_a_small_region_for_long_start_at_most_a_fifth_of_the_activation() {
    for (seed, devices) in (0..9).zip([50, 100, 300].into_iter().cycle()) {
        for (true_mhz, deviation_mhz) in
            [0.0, 10.0, 19.0].into_iter().flat_map(|it| [30, 40, 50, 60, 70, 100].map(|lie| (it, lie)))
        {
            let bad = stuck(0.49, Who::Scattered, deviation_mhz);
            let world = World { meters: &[(1.0, COARSE)], bad, ..World::new(seed, devices) };
            let most = world.commands(2000, |_| true_mhz).iter().map(|it| it.abs()).max();
            assert!(most <= Some(200), "{most:?} at {true_mhz} in {world:?}");
        }
    }
}

#[test]
fn a_step_is_followed_in_a_quarter_of_a_second_with_nearly_half_of_the_meters_slow() {
    const SLOW: MeterKind = MeterKind { update_ms: 1000, ..MeterKind::DEFAULT };
    for (seed, devices) in (0..12).zip([300, 4000, 25_000].into_iter().cycle()) {
        let meters = &[(0.51, MeterKind::DEFAULT), (0.49, SLOW)];
        let ms = World { meters, ..World::new(seed, devices) }.step_ms(-250);
        assert!(ms.is_some_and(|ms| ms <= 250), "seed {seed}: {ms:?}");
    }
}

#[test]
fn a_quarter_of_liars_moves_nothing_even_just_outside_the_deadband() {
    for (seed, devices) in (0..60).zip([50, 100, 300].into_iter().cycle()) {
        let liars =
            Bad { share: 0.25, who: Who::Scattered, deviation_mhz: 30, is_frozen: true, from_ms: 2500 };
        let world = World { meters: &[(1.0, COARSE)], bad: Some(liars), ..World::new(seed, devices) };
        assert!(world.commands(3200, |_| 10.0).iter().all(|activation| *activation == 0), "{world:?}");
    }
}

#[test]
fn a_healthy_region_sends_under_a_third_of_the_votes_and_a_troubled_one_all() {
    let a_second = |world: World| world.play(6000, |_| -103.0).1[5000..].iter().sum::<u32>();
    let world = World::new(1, 60_000);
    let calm =
        REAL_METERS.into_iter().chain([world.meters]).map(|meters| a_second(World { meters, ..world }));
    let calm = Vec::from_iter(calm);
    assert!(calm.iter().all(|votes| *votes < 8300), "{calm:?}");
    assert!(
        a_second(World { bad: stuck(0.2, Who::Scattered, 0).map(|it| Bad { from_ms: 3000, ..it }), ..world })
            > 24_000
    );
    assert!(a_second(World { off: (3000, 0.4), ..world }) > 14_000);
}

#[test]
fn liars_gain_nothing_from_the_others_rest() {
    for seed in 0..12 {
        let world = World::new(seed, 6000 + 4000 * seed as u32);
        assert_unmoved(World { bad: lying(0.45, Who::EarlyAndShy, -300), ..world });
        assert_unmoved(World { bad: stuck(0.45, Who::Crowding, 35), ..world });
        // A new controller hears every liar at once, and most of the others only in their turns.
        assert_unmoved(World { bad: lying(0.49, Who::Scattered, -300), restarts_ms: Some(1000), ..world });
    }
}

/// The frequency steps at 1 s. Returns the last time until 2 s at which the estimate is missing or wrong.
fn last_wrong_ms(world: World, [from_mhz, to_mhz]: [i32; 2]) -> Option<usize> {
    let estimates = world.run(2000, |ms| if ms < 1000.0 { from_mhz } else { to_mhz }.into());
    estimates.iter().rposition(|mhz| mhz.is_none_or(|mhz| mhz.abs_diff(to_mhz) > 10))
}

#[test]
fn a_standby_follows_a_step_that_the_resting_members_were_told_of() {
    let steps = [[-145, -60], [0, -250], [100, -100], [0, 40]];
    let wrong = Vec::from_iter((0..12).zip(steps.into_iter().cycle()).map(|(seed, step)| {
        // It misses more and more of the step's votes, and the prelude moves the step among its updates.
        let world = World {
            standby: Some((1000, 1000 + 10 * seed)),
            prelude_ms: 2400 + 5 * seed,
            ..World::new(seed, 24_000)
        };
        last_wrong_ms(world, step)
    }));
    assert!(wrong.iter().all(|ms| *ms < Some(1200)), "{wrong:?}");
}

#[test]
fn a_controller_finds_a_level_that_the_resting_members_are_silent_about() {
    let world = World::new(1, 24_000);
    let cut_off = World { standby: Some((990, 1100)), ..world };
    let cases = [
        (cut_off, 1200),
        (World { relays: 3, dead_relays: (1080, 1), ..cut_off }, 1200),
        (World { bad: stuck(0.08, Who::Scattered, -145), ..cut_off }, 1200),
        (World { bad: stuck(0.25, Who::Scattered, -145), ..cut_off }, 1260),
        // These two start from nothing, and listen for a window first.
        (World { standby: Some((700, 1100)), ..world }, 1400),
        (World { standby: Some((0, 1100)), ..world }, 1400),
    ];
    let wrong = cases.map(|(world, limit_ms)| (last_wrong_ms(world, [-145, -60]), limit_ms));
    assert!(wrong.iter().all(|(ms, limit_ms)| *ms < Some(*limit_ms)), "{wrong:?}");
}

#[test]
fn the_first_estimate_among_resting_members_is_right() {
    for seed in 0..6 {
        let world = World { standby: Some((0, 300 + 35 * seed)), ..World::new(seed, 24_000) };
        let estimates = World { dead_relays: (400, seed as u16 % 2), ..world }.run(1500, |_| -103.0);
        assert!(estimates[1499].is_some());
        assert_eq!(estimates.iter().flatten().find(|mhz| mhz.abs_diff(-103) > 10), None, "seed {seed}");
    }
}

#[test]
fn a_holder_whose_commands_are_lost_follows_a_step_back_to_what_the_members_were_told() {
    let world = World { unheeded_ms: 500, ..World::new(1, 24_000) };
    let estimates = world.run(1100, |ms| if (600.0..1000.0).contains(&ms) { -250.0 } else { 0.0 });
    assert!(estimates[999].is_some_and(|mhz| mhz < -240));
    assert!(estimates[1050].is_some_and(|mhz| mhz.abs() <= 10), "{:?}", estimates[1050]);
}

#[test]
fn liars_gain_nothing_from_a_standby_that_has_missed_a_step() {
    for seed in 0..8 {
        let bad = lying(0.45, Who::EarlyAndShy, -300).map(|it| Bad { from_ms: 1020, ..it });
        let world = World { bad, standby: Some((990, 1060 + 8 * seed)), ..World::new(seed, 12_000) };
        let estimates = world.run(1800, |ms| if ms < 1000.0 { 100.0 } else { 0.0 });
        assert_eq!(estimates.iter().flatten().find(|mhz| **mhz < -20), None, "{world:?}");
    }
}
