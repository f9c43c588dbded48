//! A device remembers the last stop, across its own reboots and the cluster's.

use crate::bench::*;

fn acts_under(bench: &mut Bench, switch: Switch, switched: u64) -> bool {
    (bench.head.switch, bench.head.switched) = (switch, switched);
    assert!(bench.obeys_next());
    bench.activation() != Some(0)
}

#[test]
fn only_a_later_arming_lifts_a_stop_even_after_a_reboot() {
    let mut bench = Bench::attached();
    assert!(acts_under(&mut bench, Switch::Armed, 0) && !acts_under(&mut bench, Switch::Stopped, 20));
    let mut bench = Bench::boot_after(bench.wires.stop, 2, bench.now, false);
    bench.run_ms(1000);
    assert!(!acts_under(&mut bench, Switch::Armed, 10) && !acts_under(&mut bench, Switch::Armed, 20));
    let hello = bench.next_hello();
    assert_eq!((hello.held_by, hello.claim.up_w, hello.claim.down_w), (20, 0, 0));
    assert_eq!(bench.sampled().pop().unwrap().values.state.mode(), Mode::Scheduled);

    bench.head.switched = 21;
    let hello = bench.next_hello();
    assert_eq!((hello.held_by, hello.claim), (0, BATTERY));
    assert!(acts_under(&mut bench, Switch::Armed, 21) && !acts_under(&mut bench, Switch::Armed, 10));
}

#[test]
fn flash_is_written_once_for_each_later_stop() {
    let mut bench = Bench::attached();
    for (switched, written) in [(0, 0), (20, 20), (20, 0), (15, 0), (30, 30)] {
        assert!(!acts_under(&mut bench, Switch::Stopped, switched));
        assert_eq!(std::mem::take(&mut bench.wires.stop).stopped, written);
    }
}

#[test]
fn a_stop_of_the_fleet_follows_a_device_to_another_region_and_a_disarming_does_not() {
    for (switch, acts) in [(Switch::Stopped, false), (Switch::Disarmed, true)] {
        let mut bench = Bench::attached();
        assert!(!acts_under(&mut bench, switch, 20));
        (bench.region, bench.moved_to) = (1, Some(9));
        bench.next_hello();
        assert_eq!(acts_under(&mut bench, Switch::Armed, 10), acts);
    }
}

#[test]
fn a_disarming_does_not_replace_a_stop_of_the_fleet() {
    let mut bench = Bench::attached();
    assert!(!acts_under(&mut bench, Switch::Stopped, 20) && !acts_under(&mut bench, Switch::Disarmed, 30));
    (bench.region, bench.moved_to) = (1, Some(9));
    bench.next_hello();
    assert!(!acts_under(&mut bench, Switch::Armed, 10));
    assert_eq!(bench.next_hello().held_by, 20);
}

#[test]
fn a_moved_device_saves_its_new_regions_disarming_even_if_that_is_older() {
    let mut bench = Bench::attached();
    assert!(!acts_under(&mut bench, Switch::Disarmed, 30));
    (bench.region, bench.moved_to) = (1, Some(9));
    bench.next_hello();
    assert!(!acts_under(&mut bench, Switch::Disarmed, 20) && !acts_under(&mut bench, Switch::Armed, 10));
}

#[test]
fn a_thiefs_stop_goes_with_his_key() {
    let [root, new] = [4, 6].map(|seed| SigningKey::from_bytes(&[seed; 32]));
    let list = |number, key: &SigningKey| KeyList::sign(number, [key.verifying_key(); 2], &root);
    let mut bench = Bench::attached();
    bench.wires.keys = CommandKeys::new(root.verifying_key(), &list(1, &signing())).ok();
    assert!(!acts_under(&mut bench, Switch::Stopped, u64::MAX));
    bench.receive(&list(2, &new).frame(1));
    bench.run_ms(300);
    bench.head.switch = Switch::Armed;
    assert!(bench.obeys(&bench.command(1, 1, &new)));
    assert_eq!((bench.activation(), bench.wires.stop), (Some(500), Stop::default()));
}
