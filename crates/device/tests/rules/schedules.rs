//! The schedules in `docs/protocol.md` are those that the device keeps.

use crate::bench::*;

/// A multiple of every period, in windows.
const CYCLE: u64 = 100 * 13 * 16;

/// The first three windows of a cycle in which the page's device sends something, while it lives by `step`.
fn windows(mut step: impl FnMut(&mut Bench) -> bool) -> String {
    let mut bench = Bench::served(Seat { feeder: 17, index: 1234 }, u8::MAX);
    // The next welcome sets the time to shortly before a cycle's start, and the device goes on from there.
    bench.step_us = ((CYCLE - 400) * WINDOW_MS * 1000).cast_signed();
    let mut found = Vec::new();
    while found.len() < 3 {
        let sends = step(&mut bench);
        let window = bench.sampled().pop().unwrap().head.window().0 - 9_000_000_000;
        found
            .extend(window.checked_sub(CYCLE).filter(|&window| sends && window > 0).map(|it| it.to_string()));
    }
    found.join(", ")
}

#[test]
fn the_documented_schedules_are_current() {
    let greets = |life_s, acks_come| {
        windows(|bench| {
            bench.life_s = life_s;
            bench.hellos(1, [acks_come, true]) != [0]
        })
    };
    let resends = windows(|bench| {
        let newest = bench.device.unacked().next_back().unwrap();
        if newest.head.window().0 % 2 == 0 {
            bench.receive(
                &Ack::of(&newest.head, newest.print(), Verdict::Saved, Credit(64)).seal(&TELEMETRY, 0),
            );
        }
        bench.hellos(1, [false, true]);
        bench.readings_sent().len() > 1
    });
    let page = include_str!("../../../../docs/protocol.md");
    let rows = [
        ("`life` of 60", greets(60, true)),
        ("`life` of 120", greets(120, true)),
        ("`life` of 8", greets(8, true)),
        ("`period` of 16", greets(60, false)),
        ("`credit` of 64", resends),
    ];
    let wrong =
        Vec::from_iter(rows.iter().filter(|(row, windows)| !page.contains(&format!("{row} | {windows} |"))));
    assert!(wrong.is_empty(), "{wrong:?}");
}
