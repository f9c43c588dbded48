use nordlicht_core::message::power::{Ffr, Headroom};
use nordlicht_core::products::{Booking, Energy, Quarter, Trigger};
use nordlicht_core::settings::Droop;

use super::*;

const MW: i64 = 1_000_000;

/// A battery of 10 MW that gives what it is asked, second by second.
struct Plant {
    settings: Settings,
    state: Activations,
    second: u64,
    stored_wh: f64,
    size_wh: f64,
}

impl Plant {
    fn selling(products: &[(Product, i64)], quarters: u32) -> Self {
        let book = |&(product, mw): &(Product, i64)| Booking {
            region: 0,
            product,
            quarters: Quarter(0)..Quarter(quarters),
            watts: mw * MW,
            trigger: Some(Trigger { at_mhz: 49_600, hold_s: 5 }),
            droop: None,
        };
        let mut settings = Settings::new(1, Droop::default());
        settings.schedules =
            settings.schedules.with(Quarter(0), &Vec::from_iter(products.iter().map(book))).unwrap();
        let state = Activations { ffr: Ffr::Ready, ..Activations::default() };
        Self { settings, state, second: 0, stored_wh: 8e6, size_wh: 16e6 }
    }

    fn step(&mut self, frequency_mhz: u16) -> Call {
        let reserve = Headroom { up_w: 10 * MW, down_w: 10 * MW };
        let energy =
            Energy { up_wh: self.stored_wh as i64, down_wh: (self.size_wh - self.stored_wh) as i64, reserve };
        let (capacity, time) = (
            Capacity { reserve, quick_w: 10 * MW, energy, lacks_frequency: false },
            ClusterTime(self.second * 1_000_000),
        );
        let call = Call::of((&self.settings, 0), time, Some(frequency_mhz), &mut self.state, || capacity);
        self.stored_wh -= (call.response_w + call.offset_w().unwrap_or(0)) as f64 / 3600.0;
        self.second += 1;
        call
    }

    fn response_mw<const N: usize>(&mut self, frequencies_mhz: [u16; N]) -> [i64; N] {
        frequencies_mhz.map(|mhz| self.step(mhz).response_w / MW)
    }

    fn run(&mut self, seconds: u32, frequency_mhz: u16) -> Vec<i64> {
        (0..seconds).map(|_| self.step(frequency_mhz).recharge_w).collect()
    }
}

#[test]
fn ffr_holds_through_the_recovery_lets_go_by_fifths_and_fires_once_for_each_event() {
    let mut plant = Plant::selling(&[(Product::Ffr, 5)], 1);
    assert_eq!(plant.response_mw([50_400, 49_601, 49_600, 49_800, 50_000, 50_020]), [0, 0, 5, 5, 5, 5]);
    assert_eq!(plant.response_mw([49_500; 8]), [5, 5, 4, 3, 2, 1, 0, 0]);
    assert_eq!(plant.response_mw([49_610, 49_590, 49_900, 49_590, 50_060, 50_000]), [0, 0, 0, 5, 0, 0]);
}

#[test]
fn ffr_fires_once_through_a_suspension_a_new_sale_and_a_new_controller() {
    let mishaps: [fn(&mut Plant); 3] = [
        |it| _ = Call::suspended((&it.settings, 0), ClusterTime(0), Some(49_550), &mut it.state),
        |it| {
            let sold = std::mem::take(&mut it.settings.schedules);
            it.step(49_550);
            it.settings.schedules = sold;
        },
        |it| it.state = Activations::default(),
    ];
    for mishap in mishaps {
        let mut plant = Plant::selling(&[(Product::Ffr, 5)], 1);
        assert_eq!(plant.response_mw([49_550; 11]), [5, 5, 5, 5, 5, 5, 4, 3, 2, 1, 0]);
        mishap(&mut plant);
        assert_eq!(plant.response_mw([49_550, 49_660, 49_550]), [0, 0, 5]);
    }
}

#[test]
fn a_suspended_hold_has_only_its_rest_and_ends_with_its_event() {
    for (meanwhile_mhz, expected) in [(49_550, [5, 4]), (50_000, [0, 5])] {
        let mut plant = Plant::selling(&[(Product::Ffr, 5)], 1);
        plant.response_mw([49_550; 5]);
        Call::suspended((&plant.settings, 0), ClusterTime(0), Some(meanwhile_mhz), &mut plant.state);
        assert_eq!(plant.response_mw([meanwhile_mhz, 49_550]), expected);
    }
}

#[test]
fn a_ramp_that_a_sale_has_cut_down_takes_all_its_time_both_ways() {
    let mut plant = Plant::selling(&[(Product::Droop, 6)], 1);
    let (from, until, streamed, trial) = (ClusterTime(0), ClusterTime(4_000_000), None, None);
    let (earlier_w, power_w) = (9 * MW, -8 * MW);
    plant.settings.regions[0].dispatch =
        Some(Dispatch { power_w, earlier_w, from, until, ramp_s: 4, reserve_w: 0, streamed, trial });
    assert_eq!([(); 8].map(|()| plant.step(50_000).offset_w().unwrap() / MW), [4, 2, 0, -2, -4, -3, -2, -1]);
}

#[test]
fn a_hold_outlasts_its_quarter_beside_the_regions_own_droop_and_not_the_clearing_of_its_schedule() {
    let mut plant = Plant::selling(&[(Product::Ffr, 5)], 1);
    plant.second = 899;
    assert_eq!(
        [(); 2].map(|()| plant.step(49_500)).map(|it| (it.response_w, it.droop)),
        [(5 * MW, 0), (5 * MW, 1000)]
    );
    plant.settings.schedules.clear(None, &Quarter::ALL);
    assert_eq!(plant.response_mw([49_500]), [0]);
}

#[test]
fn a_hold_is_logged_with_what_its_present_quarter_has_sold() {
    let mut plant = Plant::selling(&[(Product::Ffr, 5)], 1);
    plant.second = 899;
    let logged = [(); 2].map(|()| plant.step(49_500).by_product()[0]);
    assert_eq!(logged.map(|it| (it.committed_w, it.asked_w)), [(5 * MW, 5 * MW), (0, 5 * MW)]);
}

/// A device drops a response if its meter is over 50 mHz from `answers_mhz`, on the side that asks for less.
#[test]
fn true_meters_keep_every_response_and_calm_ones_drop_that_to_a_false_event() {
    let products = [Product::FcrN, Product::FcrDUp, Product::FcrDDown, Product::Ffr, Product::Droop];
    for chosen in 1..1 << products.len() {
        let sold = Vec::from_iter(
            (0..).zip(products).filter(|(bit, _)| chosen >> bit & 1 == 1).map(|(_, it)| (it, 1)),
        );
        for (has_dipped, mhz) in (49_000..51_000).step_by(7).flat_map(|mhz| [(false, mhz), (true, mhz)]) {
            let mut plant = Plant::selling(&sold, 1);
            plant.step(if has_dipped { 49_400 } else { 50_000 });
            let Call { response_w, answers_mhz, .. } = plant.step(mhz);
            let is_dropped =
                |sample_mhz: u16| (i64::from(sample_mhz) - i64::from(answers_mhz)) * response_w.signum() > 50;
            assert!(!is_dropped(mhz), "{sold:?} at {mhz}");
            assert!(response_w == 0 || mhz.abs_diff(50_000) <= 50 || is_dropped(50_000), "{sold:?} at {mhz}");
            assert!(response_w <= 0 || is_dropped(50_051), "{sold:?} at {mhz}");
        }
    }
}

#[test]
fn a_stream_is_clamped_to_the_band_and_a_dispatch_gives_way_to_a_later_schedule() {
    let mut plant = Plant::selling(&[(Product::Droop, 6), (Product::AfrrUp, 3)], 1);
    let mut give = |power_w, streamed, second| {
        let (from, until) = (ClusterTime(0), ClusterTime(1_000_000_000));
        plant.settings.regions[0].dispatch = Some(Dispatch {
            trial: None,
            power_w,
            earlier_w: 0,
            from,
            until,
            ramp_s: 0,
            reserve_w: 0,
            streamed,
        });
        plant.second = second;
        let call = plant.step(50_000);
        (
            call.offset_w().map(|watts| watts / MW),
            call.withheld_w / MW,
            call.by_product().iter().map(|it| it.asked_w / MW).sum::<i64>(),
        )
    };
    assert_eq!(
        [2, 50, -1].map(|mw| give(mw * MW, Some(1), 0)),
        [(Some(2), 0, 2), (Some(3), 47, 3), (Some(0), 1, 0)]
    );
    assert_eq!([0, 900].map(|second| give(8 * MW, None, second)), [(Some(1), 7, 0), (Some(8), 0, 0)]);
    assert_eq!([900, 1000].map(|second| give(50 * MW, Some(1), second)), [(Some(10), 40, 0), (None, 0, 0)]);
}

#[test]
fn fcr_n_recharges_from_30_minutes_of_endurance_to_57_and_only_in_a_calm_grid() {
    for way in [1_i16, -1] {
        let (mut plant, off) = (Plant::selling(&[(Product::FcrN, 6)], 96), |mhz: i16| {
            50_000_u16.wrapping_add_signed(-way * mhz)
        });
        let full_w = -i64::from(way) * 2_040_000;
        // It starts with 80 minutes.
        assert_eq!(
            plant.run(3600, off(100)).iter().position(|watts| *watts != 0).map(|second| second / 60),
            Some(50)
        );
        let fading = plant.run(301, off(150));
        assert_eq!([fading[149], fading[300]], [full_w / 2, 0]);
        let calm = plant.run(4 * 3600, 50_000);
        assert_eq!([calm[149], calm[300], calm[4 * 3600 - 1]], [full_w / 2, full_w, 0]);
        let left_min = (8e6 + f64::from(way) * (plant.stored_wh - 8e6)) / 1e5;
        assert!((57.5..59.0).contains(&left_min), "{left_min}");
    }
}

#[test]
fn fcr_d_recharges_by_a_fifth_and_a_battery_that_is_small_both_ways_rests_half_full() {
    let mut plant = Plant { stored_wh: 1e6, ..Plant::selling(&[(Product::FcrDUp, 6)], 96) };
    let recharged = plant.run(3 * 3600, 50_000);
    assert_eq!([recharged[400], recharged[3 * 3600 - 1]], [-1_200_000, 0]);
    assert!((2e6..2.1e6).contains(&plant.stored_wh));

    let mut small = Plant { stored_wh: 5e5, size_wh: 4e6, ..Plant::selling(&[(Product::FcrN, 6)], 96) };
    assert!(small.run(3 * 3600, 50_000)[3600..].iter().all(|watts| *watts == 0));
    assert!((2e6..2.1e6).contains(&small.stored_wh));
}

#[test]
fn without_an_estimate_nothing_answers_the_frequency_or_is_logged_as_given_and_a_hold_goes_on_afterwards() {
    let mut plant = Plant::selling(&[(Product::FcrN, 1), (Product::Ffr, 2), (Product::AfrrUp, 3)], 1);
    assert_eq!(plant.response_mw([49_500]), [3]);
    let call = Call::of((&plant.settings, 0), ClusterTime(1), None, &mut plant.state, Capacity::default);
    assert_eq!((call.droop, call.response_w, call.is_held()), (0, 0, false));
    assert_eq!(Vec::from_iter(call.by_product().iter().map(|it| it.product)), [Product::AfrrUp]);
    assert_eq!(plant.response_mw([49_900]), [3]);
}

#[test]
fn a_lead_moves_a_response_but_starts_none_reverses_none_and_fires_no_ffr() {
    let led = |products: &[_], mhz, lead_mhz| {
        let call = Plant::selling(products, 1).step(mhz);
        let led = call.led_by(lead_mhz, Droop::default());
        assert_eq!(led.by_product(), call.by_product());
        (led.droop, led.response_w / 1000)
    };
    assert_eq!(
        [led(&[], 49_962, 0), led(&[], 49_966, -4), led(&[], 49_980, -4)],
        [(100, 0), (100, 0), (0, 0)]
    );
    let fcr_n = [(49_950, -4), (49_998, 4), (50_000, 4)].map(|(mhz, by)| led(&[(Product::FcrN, 1)], mhz, by));
    assert_eq!(fcr_n, [(0, 540), (0, 0), (0, 0)]);
    assert_eq!(led(&[(Product::Ffr, 5)], 49_602, -5), (0, 0));
}

#[test]
fn a_led_response_names_the_frequency_that_it_answers() {
    let answers = |mhz| Plant::selling(&[], 1).step(mhz).led_by(-4, Droop::default()).answers_mhz;
    assert_eq!([49_900, 49_802, 49_700].map(answers), [49_896, 49_800, 49_800]);
}
