use crate::bench::*;

/// Runs with commands, and with a gateway that answers what `arrives`: by whether it is bundled. Returns how many
/// frames were sent direct.
fn run(bench: &mut Bench, seconds: usize, mut arrives: impl FnMut(bool) -> bool) -> usize {
    let mut direct = 0;
    for _ in 0..5 * seconds {
        bench.hellos(1, [false, true]);
        for (to, bundled, frame) in std::mem::take(&mut bench.wires.sent) {
            direct += usize::from(!bundled);
            let (readings, join) = (bench.readings_in(&frame), Join::open(&frame, &TELEMETRY));
            assert!(bundled || to.port() >= 10, "the relays are reached through the concentrator");
            // The fallback is always reached, and names the owner.
            if to == address(11) || to == address(10) && arrives(bundled) {
                readings.iter().for_each(|reading| bench.give(Verdict::Saved, reading));
                if let Ok(Join { seat, servers: servers @ Servers::Gateways, .. }) = join {
                    let route = Route { seat, version: 1, servers, addresses: [10, 11].map(address) };
                    bench.receive(&route.seal(&TELEMETRY, 1));
                }
            }
        }
    }
    direct
}

fn is_bundled(bench: &Bench) -> bool {
    bench.device.attachment().unwrap().1.bundled
}

#[test]
fn readings_go_past_a_concentrator_that_does_not_reach_their_gateway_until_it_does() {
    for index in 0..50 {
        let mut bench = Bench::served(Seat { feeder: 4, index }, u8::MAX);
        run(&mut bench, 22, |bundled| !bundled);
        for _ in 0..60 {
            assert!(!is_bundled(&bench));
            run(&mut bench, 1, |bundled| !bundled);
        }
        assert_eq!(bench.device.unacked().count(), 0);
        run(&mut bench, 21, |_| true);
        assert!(is_bundled(&bench) && bench.device.unacked().count() == 0);
    }
}

#[test]
fn they_return_to_it_when_the_direct_way_fails() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    run(&mut bench, 30, |bundled| !bundled);
    run(&mut bench, 8, |bundled| bundled);
    assert!(is_bundled(&bench) && bench.device.unacked().count() == 0);
}

#[test]
fn a_gateway_that_is_down_or_sheds_nearly_all_gets_one_direct_datagram_in_ten_seconds() {
    for one_in in [usize::MAX, 101, 37, 19] {
        let (mut bench, mut frames) = (Bench::served(SEAT, u8::MAX), 0);
        let direct = run(&mut bench, 300, |_| {
            frames += 1;
            frames % one_in == 0
        });
        assert!(direct <= 40 && is_bundled(&bench), "{direct} if one in {one_in} arrives");
    }
}
