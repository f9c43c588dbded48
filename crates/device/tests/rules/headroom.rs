//! When a device reports its headroom.

use crate::bench::*;

fn battery(baseline_w: i32) -> Headroom {
    Headroom { baseline_w, up_w: 3000, down_w: 4000 }
}

/// Runs with acks for so many windows, and returns each report with its window and its gateway's port.
fn reports(
    bench: &mut Bench,
    windows: usize,
    baseline_w: impl Fn(usize) -> i32,
) -> Vec<(usize, u16, HeadroomReport)> {
    let mut reports = Vec::new();
    for window in 0..windows {
        bench.device.set_claim(bench.now, Claim { baseline_w: baseline_w(window), ..BATTERY });
        bench.hellos(1, [true; 2]);
        let opened = |(to, _, frame): &(std::net::SocketAddr, bool, Vec<u8>)| {
            Some((window, to.port(), HeadroomReport::open(frame, &TELEMETRY).ok()?))
        };
        reports.extend(bench.wires.sent.iter().filter_map(opened));
    }
    reports
}

#[test]
fn a_steady_device_reports_at_once_and_then_every_twenty_seconds() {
    let sent = reports(&mut Bench::boot(1, DeviceTime(0), true), 600, |window| 500 + window as i32 % 2 * 40);
    assert!(
        sent[0].0 <= 6 && sent.iter().all(|it| (it.2.seat, it.2.edition) == (SEAT, sent[0].2.edition)),
        "{sent:?}"
    );
    let baseline_w = Headroom::from(sent[0].2.headroom).baseline_w;
    assert!([500, 540].contains(&baseline_w) && sent[0].2.headroom == battery(baseline_w).into(), "{sent:?}");
    assert!(sent.len() >= 5 && sent[1..].windows(2).all(|pair| pair[1].0 - pair[0].0 == 100), "{sent:?}");
    assert!(sent.is_sorted_by(|a, b| a.2.number < b.2.number));
}

#[test]
fn a_change_is_reported_at_once_and_a_flicker_takes_one_frame_in_twenty() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    let sent = reports(&mut bench, 50, |window| if window < 40 { 500 } else { 2500 });
    assert!(sent.iter().any(|(window, _, report)| (*window, report.headroom) == (40, battery(2500).into())));
    let flickering = reports(&mut bench, 1000, |window| window as i32 % 3 * 1000).len();
    assert!((30..=50).contains(&flickering), "{flickering}");
}

#[test]
fn a_new_gateway_and_one_that_was_silent_hear_it_within_a_second() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    reports(&mut bench, 110, |_| 500);
    let route =
        Route { seat: SEAT, version: 2, servers: Servers::Gateways, addresses: [address(11), address(12)] };
    bench.receive(&route.seal(&TELEMETRY, 1));
    assert!(matches!(reports(&mut bench, 6, |_| 500)[..], [(_, 11, _)]));
    bench.hellos(8, [false, true]);
    assert_eq!(reports(&mut bench, 6, |_| 500).len(), 1);
}

#[test]
fn a_reading_names_a_report_only_while_that_is_true() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    let (mut held, mut named) = (None, 0);
    for window in 0..600 {
        let baseline_w = 500 + 1000 * (window / 40 % 2) + 2000 * i32::from(window % 100 < 3);
        let sent = reports(&mut bench, 1, |_| baseline_w);
        let edition = bench.sampled().pop().unwrap().head.report;
        if let Some(HeadroomReport { headroom, .. }) =
            held.filter(|it: &HeadroomReport| it.edition == edition)
        {
            assert_eq!(Headroom::from(headroom).baseline_w, baseline_w, "in window {window}");
            named += 1;
        }
        // Every third is lost.
        held = sent.last().filter(|_| window % 3 != 0).map(|it| it.2).or(held);
    }
    assert!(named > 200, "{named}");
}

/// Runs for so many windows, in which a reading is acked once it has `behind` later ones. Returns each hello's window,
/// baseline and whether it lacks acks.
fn greetings(
    bench: &mut Bench,
    windows: usize,
    behind: usize,
    baseline_w: impl Fn(usize) -> i32,
) -> Vec<(usize, i32, bool)> {
    let mut all = Vec::new();
    for window in 0..windows {
        bench.device.set_claim(bench.now, Claim { baseline_w: baseline_w(window), ..BATTERY });
        for reading in Vec::from_iter(bench.device.unacked().rev().skip(behind)) {
            bench.give(Verdict::Saved, &reading);
        }
        bench.hellos(1, [false, true]);
        let hello = bench.wires.sent.iter().find_map(|it| Hello::open(&it.2, &CONTROL).ok());
        assert!(hello.is_none_or(|it| !it.is_steady || it.claim.baseline_w == BATTERY.baseline_w));
        all.extend(hello.map(|it| (window, it.claim.baseline_w, it.lacks_acks)));
    }
    all
}

#[test]
fn a_device_that_never_votes_says_at_once_that_it_is_unheard_and_that_it_is_heard_again() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.next_hello();
    bench.device.set_claim(bench.now, Claim { meter: nordlicht_wire::Meter::Slower, ..BATTERY });
    for _ in 0..60 {
        Vec::from_iter(bench.device.unacked()).iter().for_each(|it| bench.give(Verdict::Saved, it));
        bench.hellos(1, [false, true]);
    }
    for (is_heard, expected) in [(true, None), (false, Some(true)), (true, Some(false))] {
        let mut said = None;
        for _ in 0..8 {
            for reading in Vec::from_iter(bench.device.unacked().filter(|_| is_heard)) {
                bench.give(Verdict::Saved, &reading);
            }
            bench.hellos(1, [false, true]);
            let hello = bench.wires.sent.iter().find_map(|it| Hello::open(&it.2, &CONTROL).ok());
            assert!(hello.is_none_or(|it| it.is_steady == it.lacks_acks), "no figure has changed");
            said = said.or(hello.map(|it| it.lacks_acks));
        }
        assert_eq!(said, expected);
    }
}

#[test]
fn an_unheard_device_tells_its_relays_of_a_change_though_old_readings_are_acked() {
    for behind in [8, usize::MAX] {
        let mut bench = Bench::served(SEAT, u8::MAX);
        bench.next_hello();
        assert_eq!(greetings(&mut bench, 10, 0, |_| 2000), []);
        let sent = greetings(&mut bench, 12, behind, |_| 3000);
        assert!(matches!(sent[..], [(4..=6, 3000, true)]), "{sent:?}");
        // The census takes that for current, so the next change is told even if it is heard again.
        let sent = greetings(&mut bench, 30, 0, |window| if window < 10 { 500 } else { 5000 });
        assert!(matches!(sent[..], [(..4, 500, false)]), "{sent:?}");
    }
}

#[test]
fn a_device_that_outgrows_any_home_tells_its_relays_at_once() {
    for calm in 20..36 {
        let mut bench = Bench::served(SEAT, u8::MAX);
        bench.next_hello();
        greetings(&mut bench, calm, 0, |_| BATTERY.baseline_w);
        bench.device.set_claim(bench.now, Claim { baseline_w: -300_000, down_w: 300_000, ..BATTERY });
        assert!(bench.hellos(3, [true; 2]).iter().any(|hellos| *hellos > 0), "after {calm} windows");
    }
}

#[test]
fn a_hello_from_before_it_misses_its_acks_does_not_settle_a_change() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.next_hello();
    greetings(&mut bench, 97, 0, |_| BATTERY.baseline_w);
    let sent = greetings(&mut bench, 12, usize::MAX, |_| 3000);
    assert!(matches!(sent[..], [(..4, 3000, false), (4..=6, 3000, true)]), "{sent:?}");
}

#[test]
fn one_whose_acks_are_seconds_behind_says_so_without_a_change() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.next_hello();
    let sent = greetings(&mut bench, 32, 20, |_| BATTERY.baseline_w);
    assert!(matches!(sent[..], [(15.., _, true), ..]), "{sent:?}");
}

#[test]
fn a_flickering_baseline_only_doubles_the_hellos_of_a_storm() {
    let [steady, flickering] = [0, 1000].map(|step_w| {
        greetings(&mut Bench::served(SEAT, u8::MAX), 300, usize::MAX, |window| window as i32 % 3 * step_w)
            .len()
    });
    assert!(steady < flickering && flickering <= 2 * steady + 5, "{steady} and {flickering}");
}

#[test]
fn a_claim_that_is_dated_just_after_each_sample_puts_no_hello_off() {
    let mut bench = Bench::served(SEAT, u8::MAX);
    bench.next_hello();
    let greets = (0..17).any(|_| {
        let late = DeviceTime(bench.device.next_wake().0 + 500);
        bench.device.set_claim(late, Claim { up_w: 0, ..BATTERY });
        bench.hellos(1, [true; 2]) != [0]
    });
    assert!(greets);
}
