//! Fleets to count instructions with, as `journal/simulator-storm.md` does. They check only that they have worked.

use nordlicht_scenario::DeviceEffect;
use nordlicht_wire::Interval;

use super::stage::Stage;

const DEVICES: u32 = 5000;

/// Give it to callgrind's `--toggle-collect`.
#[inline(never)]
fn counted(stage: &mut Stage) {
    stage.run_ms(3200);
}

fn play(effects: &[DeviceEffect]) {
    let mut stage = Stage::new(&format!("devices = {DEVICES}\nfeeders = 3"));
    stage.run_ms(3000);
    stage.start();
    (0..).zip(effects).for_each(|(id, &effect)| stage.strike(id, 0..DEVICES, effect));
    stage.run_ms(if effects.len() > 1 { 3000 } else { 400 });
    counted(&mut stage);
    assert!(stage.finish().summary.sampled > 16 * u64::from(DEVICES));
}

#[test]
#[ignore = "it is for measuring"]
fn calm() {
    play(&[]);
}

#[test]
#[ignore = "it is for measuring"]
fn heatwave() {
    play(&[DeviceEffect::Rate { interval: Interval::Ms50 }, DeviceEffect::Overload { factor: 1.2 }]);
}

#[test]
#[ignore = "it is for measuring"]
fn without_acks() {
    play(&[DeviceEffect::DropAcks]);
}

/// Time it with `perf`: its fleet is too large for the caches, as a real shard's is.
#[test]
#[ignore = "it is for measuring"]
fn drift() {
    let mut stage =
        Stage::new("devices = 50_000\nfeeders = 30\n[[grid]]\nat = 0.0\nhz = 49.8\nramp_s = 20.0");
    stage.run_ms(4000);
    stage.start();
    stage.command_every_ms = 29;
    for step in 0..20_000 / 29 {
        stage.response = (step * 29 / 20) as i16;
        stage.summons.estimate_mhz = 50_000 - stage.response as u16 / 5;
        stage.run_ms(29);
    }
    assert!(stage.finish().summary.applied > 600 * 50_000);
}
