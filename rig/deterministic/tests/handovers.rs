//! Controllers take a feeder's latest load, whichever gateway sent it.

use nordlicht_core::Role;
use nordlicht_deterministic::{Fault, Plan, play};

#[test]
fn a_former_owner_does_not_report_the_devices_that_left_it_as_silent() {
    let (faults, healed) = (vec![(6_000_000..12_000_000, Fault::Drain(Role::Gateway.node(0)))], 12_000_000);
    let silent_loads = |faults| play(Plan { faults, healed, ..Plan::draw(3) }, 1).unwrap().silent_loads;
    assert_eq!(silent_loads(faults), 0);
    assert!(silent_loads(vec![(6_000_000..healed, Fault::DevicesOff(0))]) > 0);
}
