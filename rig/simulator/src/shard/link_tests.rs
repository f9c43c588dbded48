//! What a shard's links and concentrators do to the frames that cross them.

use nordlicht_scenario::DeviceEffect;
use nordlicht_wire::Interval;

use super::stage::Stage;
use crate::clock::true_monotonic_us;
use crate::network::Trips;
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

#[test]
fn doubled_and_held_commands_among_stamped_ones_give_the_record_of_commands_on_the_real_clock() {
    let [at_once, stamped] = [true, false].map(|is_watched| {
        let mut stage = Stage::new(
            "devices = 200\nfeeders = 2\nlinks = \"ideal\"\n[[grid]]\nat = 0.3\nuntil = 1.0\nhz = 49.5",
        );
        stage.run_ms(2500);
        stage.start();
        // Only fan-outs draw from these, so the order of visits doesn't change which commands are hit.
        let mut untidy = Trips::new(fastrand::Rng::with_seed(5), 0.1, 0.1);
        stage.command_every_ms = 10;
        for ms in 0..1500 {
            // It ends with the event, since a sample and a command of the same microsecond may come in either order.
            stage.response = if (330..980).contains(&ms) { 500 + ms / 3 } else { 0 };
            stage.run_ms(1);
            let (network, down) = (&mut stage.shard.world.network, &mut stage.shard.down);
            network.receive(true_monotonic_us, down);
            std::mem::swap(&mut network.trips, &mut untidy);
            network.fan_out(true_monotonic_us(), usize::MAX, is_watched, down);
            std::mem::swap(&mut network.trips, &mut untidy);
        }
        stage.command_every_ms = u64::MAX;
        stage.run_ms(500);
        let mut superseded = std::mem::take(&mut stage.shard.world.network.superseded);
        superseded.sort_unstable();
        let mut part = stage.finish();
        part.commands.iter_mut().for_each(|command| command.last_followed_us = 0);
        part.events.sort_by_key(|event| (event.feeder, event.seat));
        (superseded, part)
    });
    // Of 30,000 commands, a tenth come twice, and most of another tenth are overtaken.
    assert!((5300..6100).contains(&stamped.0.len()), "{}", stamped.0.len());
    assert!(at_once.0 == stamped.0, "fences have refused other commands, or at other times");
    let (at_once, stamped) = (at_once.1, stamped.1);
    assert_eq!((at_once.responses, at_once.shifts), (stamped.responses, stamped.shifts));
    assert_eq!((at_once.commands, at_once.events), (stamped.commands, stamped.events));
}
