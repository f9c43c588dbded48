use nordlicht_core::message::admin::Order;
use nordlicht_core::message::power::Headroom;
use nordlicht_core::orders::{self, Occasion};
use nordlicht_core::products::{Booking, Trial};

use super::*;

/// 2027-01-10 12:00 UTC.
const NOON: ClusterTime = ClusterTime(1_799_582_400_000_000);
const STOP: Order = Order::EmergencyStop { stop: true };

/// The sentences of the last order, in a cluster of three regions that has had the others.
fn words(orders: &[Order]) -> Vec<String> {
    let roster = Roster::numbered(&[1; 30], 3);
    let (mut before, mut after) = (None, Settings::new(3, Default::default()));
    for order in orders {
        before = Some(after.clone());
        let occasion = Occasion { at: NOON, given: None, version: 1, feeders: 30, is_before_format_5: false };
        orders::apply(&mut after, order, occasion).unwrap();
    }
    let capacity = Capacity { reserve: Headroom { up_w: 500_000, down_w: 500_000 }, ..Capacity::default() };
    let (before, capacities) = (&before.unwrap(), &[(2, capacity)].into());
    Change { before, after: &after, roster: &roster, time: NOON, capacities }.in_words()
}

fn sale(hours_ahead: u32, watts: i64) -> Booking {
    let first = Quarter::of(NOON).0 + 4 * hours_ahead;
    let quarters = Quarter(first)..Quarter(first + 4);
    Booking { region: 1, product: Product::FcrN, quarters, watts, trigger: None, droop: None }
}

#[test]
fn whatever_spoils_a_test_is_said_to_end_it() {
    let trial = Trial { product: Product::FcrN, period_s: None, hold_s: 300 };
    let test = Order::Test { region: 1, capacity_w: 20_000, trial };
    for order in [
        STOP,
        Order::Arm { region: Some(1), armed: false },
        Order::Manual { region: None, activation: 1, for_s: 1 },
        Order::Schedule { bookings: vec![sale(0, 1)] },
    ] {
        let words = words(&[test.clone(), order]);
        assert!(
            words[0].starts_with("Ends the test of 0.02 MW in region 1, which would last until "),
            "{words:?}"
        );
    }
}

#[test]
fn a_stop_names_a_clamp_and_counts_many_limits() {
    let limits = (0..8).map(|feeder| Order::FeederLimit { feeder, limit_w: Some(45_500) });
    let stream = Order::Stream { region: 2, power_w: 2_000_000, hold_s: 60 };
    let words = words(&Vec::from_iter(limits.chain([stream, STOP])));
    assert_eq!(
        words[..4],
        [
            "Begins the emergency stop.",
            "Suspends the stream of +2 MW, clamped to +0.5 MW in region 2, until 2027-01-10 12:01:00 UTC.",
            "Suspends the droop of 20 to 200 mHz in every region.",
            "Suspends the default limit of 4000 W a device in every region.",
        ]
    );
    assert!(
        words[4].starts_with("Suspends the limits of 45.5 kW on feeder 0, ")
            && words[4].ends_with("and 2 more.")
    );
}

#[test]
fn an_arming_under_a_stop_starts_nothing_and_a_resume_names_what_it_starts() {
    let arm = |armed| Order::Arm { region: Some(0), armed };
    let mut orders =
        vec![Order::Manual { region: Some(0), activation: -126, for_s: 60 }, arm(false), STOP, arm(true)];
    assert_eq!(words(&orders), ["Ends the disarming in region 0."]);
    orders.push(Order::EmergencyStop { stop: false });
    let words = words(&orders);
    assert_eq!(
        words[1],
        "Starts again, at once, the setpoint of -12.6% in region 0, until 2027-01-10 12:01:00 UTC."
    );
    assert_eq!(words[4], "Leaves suspended, by a setpoint, the droop of 20 to 200 mHz in region 0.");
}

#[test]
fn a_schedule_names_the_sales_that_it_replaces_however_far_ahead() {
    let load = |bookings| Order::Schedule { bookings };
    let first = load(vec![sale(1, 10_000), sale(53, 30_000)]);
    assert_eq!(
        words(&[first.clone(), load(vec![sale(1, 10_000), sale(53, 5000)])]),
        [
            "Ends the sale of 0.03 MW of fcr_n in region 1, from 2027-01-12 17:00:00 to 2027-01-12 18:00:00 UTC.",
            "Begins the sale of 0.005 MW of fcr_n in region 1, from 2027-01-12 17:00:00 to 2027-01-12 18:00:00 UTC.",
        ]
    );
    assert_eq!(
        words(&[first, Order::ClearSchedule { region: None, quarters: Quarter::ALL }]),
        [
            "Ends the sale of 0.01 to 0.03 MW of fcr_n in region 1, in 8 quarters of an hour from 2027-01-10 13:00:00 to \
          2027-01-12 18:00:00 UTC."
        ]
    );
}

#[test]
fn a_schedule_names_the_power_that_it_moves_now_or_later() {
    let band = |region, hours_ahead| {
        let band = Booking { region, product: Product::AfrrUp, ..sale(hours_ahead, 100_000) };
        Order::Schedule { bookings: vec![band] }
    };
    let stream = |region| Order::Stream { region, power_w: 2_000_000, hold_s: 3600 };
    let clear = Order::ClearSchedule { region: None, quarters: Quarter::ALL };
    assert_eq!(
        words(&[band(2, 0), stream(2), clear])[2],
        "Moves the stream of +2 MW in region 2 from +0.1 MW to +0.5 MW, at once."
    );
    assert_eq!(words(&[stream(2), band(2, 1)]).len(), 1, "the stream has ended by then");
    assert!(words(&[stream(1), band(1, 0)])[2].starts_with("May move the stream"));
}

#[test]
fn a_sale_of_nothing_the_terms_of_ffr_and_batches_are_named() {
    let load = |booking| Order::Schedule { bookings: vec![booking] };
    assert!(words(&[load(sale(1, 0))])[0].starts_with("Begins a time without any response to the frequency"));
    let ffr = Booking { product: Product::Ffr, trigger: Some(Default::default()), ..sale(1, 1000) };
    assert!(
        words(&[load(ffr)])[0].contains("of ffr with a trigger of 49.7 Hz and a hold of 30 s in region 1")
    );
    assert!(words(&[Order::Batches { region: Some(1), on: true }])[0].starts_with("Begins batches"));
}
