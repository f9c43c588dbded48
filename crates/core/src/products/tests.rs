use super::Product::*;
use super::*;
use crate::ClusterTime;

const MW: i64 = 1_000_000;

fn booking(region: u16, product: Product, quarters: std::ops::Range<u32>, watts: i64) -> Booking {
    Booking {
        region,
        product,
        quarters: Quarter(quarters.start)..Quarter(quarters.end),
        watts,
        trigger: None,
        droop: None,
    }
}

fn sold(products: &[(Product, i64)]) -> Committed {
    let bookings = Vec::from_iter(products.iter().map(|&(product, mw)| booking(0, product, 0..1, mw * MW)));
    Schedules::default()
        .with(Quarter(0), &bookings)
        .unwrap()
        .at(0, ClusterTime(0))
        .copied()
        .unwrap_or_default()
}

fn both(up_mw: f64, down_mw: f64) -> Headroom {
    Headroom { up_w: (up_mw * 1e6).round() as i64, down_w: (down_mw * 1e6).round() as i64 }
}

/// Batteries that are half full and last for so many hours each way, and heat pumps.
fn fleet(battery_mw: f64, hours: f64, heat_pump_mw: f64) -> Capacity {
    let (reserve, wh) = (both(battery_mw, battery_mw), (battery_mw * hours * 1e6) as i64);
    let classes = [reserve, both(heat_pump_mw, heat_pump_mw), both(0.0, 0.0), both(0.0, 0.0)];
    Capacity::new(classes, 0, Energy { up_wh: wh, down_wh: wh, reserve })
}

#[test]
fn the_curves_add_up_and_each_keeps_to_its_own_frequencies() {
    let committed = sold(&[(FcrN, 2), (FcrDUp, 8), (Ffr, 5), (AfrrUp, 3)]);
    let given =
        [49_000, 49_500, 49_700, 49_900, 49_950, 50_000, 50_100, 50_600].map(|mhz| committed.response_w(mhz));
    assert_eq!(given, [10, 10, 6, 2, 1, 0, -2, -2].map(|mw| mw * MW));
    assert_eq!((committed.span_mhz(), committed.lasting()), (49_500..=50_100, both(13.0, 2.0)));
    let other = sold(&[(FcrDDown, 4), (Product::Droop, 18)]);
    assert_eq!([49_890, 49_990, 50_300].map(|mhz| other.response_w(mhz)), [9 * MW, 0, -20 * MW]);
}

#[test]
fn products_come_before_the_band_and_the_band_before_a_dispatch() {
    let committed = sold(&[(FcrN, 2), (FcrDUp, 4), (AfrrUp, 3), (AfrrDown, 1)]);
    let (ample, tight) = (fleet(10.0, 9.0, 0.0), fleet(7.0, 9.0, 0.0));
    assert_eq!((ample.free(&committed), ample.for_stream(&committed)), (both(1.0, 7.0), both(3.0, 1.0)));
    assert_eq!((tight.free(&committed), tight.for_stream(&committed)), (both(0.0, 4.0), both(1.0, 1.0)));
    assert_eq!([ample, tight].map(|it| it.shortfall(&committed)), [both(0.0, 0.0), both(2.0, 0.0)]);
    assert_eq!(ample.for_stream(&sold(&[(FcrDUp, 4)])), both(6.0, 10.0));
}

#[test]
fn small_batteries_keep_room_to_recharge_and_slow_devices_give_no_ffr() {
    assert_eq!(fleet(10.0, 1.0, 0.0).free(&sold(&[(FcrN, 5), (FcrDUp, 2)])), both(1.3, 2.9));
    assert_eq!(fleet(8.0, 9.0, 2.0).free(&sold(&[(Ffr, 4)])), both(5.0, 10.0));
    assert_eq!(fleet(0.0, 0.0, 10.0).shortfall(&sold(&[(Ffr, 4)])), both(4.0, 0.0));
}

#[test]
fn endurance_counts_what_devices_without_a_limit_take_over() {
    let mixed = fleet(8.0, 1.0, 2.0);
    assert_eq!(
        [2, 5, -10, 20].map(|mw| mixed.endurance_min(mw * MW)),
        [LONGEST_ENDURANCE_MIN, 120.0, 60.0, 60.0]
    );
    assert_eq!(mixed.endurances_min(&sold(&[(FcrDUp, 4), (Ffr, 3)])), [150.0, 60.0]);
    assert_eq!([fleet(0.0, 0.0, 2.0), Capacity::default()].map(|it| it.endurance_min(3 * MW)), [0.0; 2]);
}

#[test]
fn a_booking_replaces_only_its_own_product_and_time_and_the_past_goes() {
    let first = [booking(0, FcrN, 0..20, 1), booking(0, Ffr, 10..12, 2), booking(1, FcrN, 5..7, 3)];
    let old = Schedules::default().with(Quarter(5), &first).unwrap();
    let new = old.clone().with(Quarter(10), &[booking(0, FcrN, 11..13, 4)]).unwrap();
    let at = |quarter: u64| {
        new.at(0, ClusterTime(quarter * Quarter::MS * 1000)).map(|it| (it.watts(FcrN), it.watts(Ffr)))
    };
    assert_eq!([8, 20].map(at), [None; 2]);
    assert_eq!([9, 10, 11, 12, 13].map(at), [(1, 0), (1, 2), (4, 2), (4, 0), (1, 0)].map(Some));
    assert_eq!(old.clone().patched(new.changes_since(&old)), new);
    assert!(new.changes_since(&new).is_empty());
    let years = [0, 1].map(|region| booking(region, FcrN, 0..30_000, 1));
    assert!(old.with(Quarter(0), &years).unwrap_err().contains("at most"));
}
