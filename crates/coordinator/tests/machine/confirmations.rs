//! An order that confirms a preview is refused if its regions have had another order since.

use nordlicht_core::ClusterTime;
use nordlicht_core::message::admin::{Order, Precondition, Refusal};
use nordlicht_core::products::{Booking, Product, Quarter};
use nordlicht_state::{Command, Format, Signed, State};

use crate::world::{World, founding};

const STOP: Order = Order::EmergencyStop { stop: true };
const RESUME: Order = Order::EmergencyStop { stop: false };
const END: Order = Order::ClearDispatch { region: Some(0) };
const DISARM: Order = Order::Arm { region: Some(0), armed: false };

fn stream(region: u16) -> Order {
    Order::Stream { region, power_w: 1000, hold_s: 60 }
}

/// A state of two regions, and the time of its next entry.
struct Log {
    state: State,
    second: u64,
}

impl Log {
    fn founded() -> Self {
        let mut world = World::start(founding(3, 2, 4, 2));
        world.run(3000);
        assert_eq!(world.state.format, Format::V6);
        Self { state: (*world.state).clone(), second: 1 }
    }

    /// Applies the entry that `command` makes of an order, and returns the order's refusal.
    fn enter(
        &mut self,
        who: &str,
        order: Order,
        command: impl Fn(ClusterTime, Signed) -> Command,
    ) -> Option<Refusal> {
        self.second += 1;
        let (id, precondition) = (self.second, Precondition::default());
        let signed = Signed { id, token: 1, who: who.into(), order, precondition };
        self.state.apply(self.state.map_version() + 1, &command(ClusterTime(id * 1_000_000), signed));
        self.state.outcome(id).expect("the order has an outcome").clone().err()
    }

    fn give(&mut self, who: &str, order: Order) {
        self.enter(who, order, |at, it| {
            Command::of_order(it.id, at, (it.token, it.who), it.order, it.precondition)
        });
    }

    fn confirm(&mut self, order: Order, previewed: u64) -> Option<Refusal> {
        self.enter("Ingrid", order, |at, signed| Command::Confirm { at, signed, previewed })
    }
}

#[test]
fn only_an_order_of_the_same_region_outdates_a_preview() {
    let sale = |region| {
        let quarters = Quarter(4)..Quarter(8);
        Booking { region, product: Product::FcrN, quarters, watts: 1, trigger: None, droop: None }
    };
    // The audit log names only the first bookings of a schedule.
    let long_schedule = Order::Schedule { bookings: [vec![sale(1); 20], vec![sale(0)]].concat() };
    let limit = |feeder| Order::FeederLimit { feeder, limit_w: Some(9000) };
    let feeder_of = |region| {
        let roster = Log::founded().state.cluster.unwrap().roster;
        (0..4).find(|feeder| roster.roll(*feeder).unwrap().region == region).unwrap()
    };
    for (who, between, order, is_refused) in [
        ("A", stream(0), END, false),
        ("B", stream(0), END, true),
        ("B", stream(1), END, false),
        ("B", stream(1), RESUME, true),
        ("B", stream(0), DISARM, false),
        ("A", long_schedule.clone(), END, true),
        ("A", long_schedule, DISARM, true),
        ("A", Order::Schedule { bookings: vec![sale(1)] }, END, false),
        ("A", limit(feeder_of(0)), END, true),
        ("A", limit(feeder_of(1)), END, false),
        ("A", Order::DefaultLimit { w_per_device: 5000 }, END, true),
        ("A", STOP, END, true),
        ("A", Order::RevokeToken { id: 7 }, RESUME, false),
    ] {
        let mut log = Log::founded();
        log.give("A", stream(0));
        let previewed = log.state.map_version();
        log.give(who, between.clone());
        // A coordinator that starts from a snapshot judges alike.
        log.state = State::decode(&log.state.encode(Vec::new())).unwrap();
        let before = log.state.settings_version();
        let refusal = log.confirm(order.clone(), previewed);
        assert_eq!(refusal, is_refused.then_some(Refusal::Changed), "{order:?} after {between:?} by {who}");
        assert_eq!(log.state.settings_version() == before, is_refused);
        assert_eq!(log.confirm(order, log.state.map_version()), None);
    }
}

#[test]
fn a_stream_that_returns_is_a_change_unless_its_region_is_suspended() {
    for (earlier, pause_s, is_refused) in [
        (("B", stream(0)), 0, true),
        (("A", stream(0)), 60, true),
        (("B", END), 0, true),
        (("B", STOP), 0, false),
    ] {
        let mut log = Log::founded();
        log.give("A", stream(0));
        log.give("B", stream(0));
        log.give(earlier.0, earlier.1);
        log.second += pause_s;
        let previewed = log.state.map_version();
        log.give("A", stream(0));
        assert_eq!(log.confirm(RESUME, previewed).is_some(), is_refused);
    }
}

#[test]
fn a_preview_from_before_format_6_or_from_the_future_is_out_of_date() {
    let mut log = Log::founded();
    log.state.format = Format::V5;
    let previewed = log.state.map_version();
    log.give("A", DISARM);
    log.state.format = Format::V6;
    assert_eq!(log.confirm(END, previewed), Some(Refusal::Changed));
    log.give("A", stream(1));
    for previewed in [previewed, log.state.map_version() + 9] {
        assert_eq!(log.confirm(END, previewed), Some(Refusal::Changed));
    }
}

#[test]
fn an_objection_does_not_replace_the_refusal_of_a_late_order() {
    let (mut log, refusal) = (Log::founded(), Refusal::Conflict("no reserve".into()));
    let before = log.state.map_version();
    log.give("A", stream(0));
    for (id, seen, outcome) in
        [(100, before, None), (101, log.state.map_version(), Some(&Err(refusal.clone())))]
    {
        let precondition = Precondition { seen, ..Precondition::default() };
        let signed = Signed { id, token: 1, who: "B".into(), order: stream(0), precondition };
        log.state.apply(log.state.map_version() + 1, &Command::Object { signed, refusal: refusal.clone() });
        assert_eq!(log.state.outcome(id), outcome);
    }
}
