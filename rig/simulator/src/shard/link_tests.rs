//! What a shard's links and concentrators do to the frames that cross them.

use nordlicht_scenario::DeviceEffect;
use nordlicht_wire::Interval;

use super::stage::Stage;
use crate::protocol::Order;

/// How often each reading of a flood has come without the mark, and with it.
fn copies_in_a_flood(links: &str) -> Vec<[u32; 2]> {
    let mut stage = Stage::new(&format!("devices = 400\nfeeders = 2\nduplicate = 0.05\n{links}"));
    stage.copies = Some(Default::default());
    stage.run_ms(2500);
    stage.start();
    stage.strike(1, 0..300, DeviceEffect::Flood { factor: 4.0 });
    // These send single retries too.
    stage.strike(2, 280..320, DeviceEffect::DropAcks);
    stage.run_ms(7000);
    stage.order(Order::StopSampling);
    stage.run_ms(500);
    stage.copies.unwrap().into_values().collect()
}

#[test]
fn concentrators_mark_every_copy_of_a_reading_but_the_first_that_its_link_has_not_lost() {
    let marked = copies_in_a_flood("");
    assert!(marked.len() > 15_000 && marked.iter().map(|copies| copies[1]).sum::<u32>() > 25_000);
    assert_eq!(marked.iter().find(|copies| copies[0] != 1), None);
    let cleared = copies_in_a_flood("clears_marks = true");
    assert_eq!(cleared.iter().find(|copies| copies[1] != 0), None);
    assert!(cleared.iter().map(|copies| copies[0]).sum::<u32>() > 40_000);
}

#[test]
fn fast_devices_that_have_napped_greet_when_devices_on_the_real_clock_do() {
    let [awake, napping] = [true, false].map(|is_watched| {
        let mut stage = Stage::new("devices = 40\nfeeders = 4\nlinks = \"ideal\"");
        stage.shard.world.grid.has_island = is_watched;
        stage.shard.world.network.trips.delay_all(24_000);
        stage.summons.quota = 0;
        stage.run_ms(2500);
        stage.start();
        stage.strike(1, 0..40, DeviceEffect::Rate { interval: Interval::Ms25 });
        stage.run_ms(1000);
        // They miss their commands, and ask their relays why.
        (stage.command_every_ms, stage.hellos) = (u64::MAX, Vec::new());
        stage.run_ms(1500);
        stage.hellos.sort_by_key(|&(at_us, device)| (device, at_us));
        stage.hellos
    });
    assert!(awake.len() >= 40, "{}", awake.len());
    assert_eq!(awake, napping);
}
