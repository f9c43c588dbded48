//! A shard must do and record the same whether its devices take their commands in series, or one by one.

use nordlicht_record::Part;
use nordlicht_scenario::{DeviceEffect, Direction};
use nordlicht_wire::{Interval, Vote};

use super::stage::Stage;
use crate::protocol::Order;

const FLEET: &str = r#"
devices = 600
feeders = 2
battery_wh = 40
meters = [{ share = 0.8, noise_mhz = 2 }, { share = 0.2, step_mhz = 10, update_ms = 1000 }]
[[grid]]
at = 0.2
until = 3.0
hz = 49.8
ramp_s = 2.0
[[grid]]
at = 3.5
until = 6.0
swing = { hz = 0.3, period_s = 1.4 }
"#;

/// Commands follow a ramp and lag behind a swing, while faults come and go.
fn play(seed: u64, in_series: bool) -> Stage {
    let (mut stage, mut rng) = (Stage::new(FLEET), fastrand::Rng::with_seed(seed));
    stage.shard.world.applied_in_series = in_series.then_some(0);
    stage.run_ms(2500);
    stage.start();
    let effects = [
        DeviceEffect::Hold,
        DeviceEffect::Offline { direction: Direction::In },
        DeviceEffect::Off { spread_s: 0.1 },
        DeviceEffect::Stuck { hz: 50.1 },
        DeviceEffect::Rate { interval: Interval::Ms50 },
        DeviceEffect::Flood { factor: 3.0 },
        DeviceEffect::ReplayCommands,
        DeviceEffect::Clock { drift_ppm: 900.0, step_s: 0.0 },
    ];
    for step in 0..400 {
        let seconds = f64::from(step) / 50.0;
        let below_mhz = match seconds {
            0.2..3.0 => (100.0 * (seconds - 0.2)).min(200.0),
            3.7..6.2 => -300.0 * ((seconds - 3.7) / 1.4 * std::f64::consts::TAU).sin(),
            _ => 0.0,
        };
        stage.response = (5.0 * below_mhz).clamp(-1000.0, 1000.0) as i16;
        stage.summons.estimate_mhz = (50_000.0 - below_mhz) as u16;
        if step % 20 == 0 {
            stage.command_every_ms = rng.choice([7, 20, 29, 29, 40, 320]).unwrap();
            stage.summons.quota = rng.choice([Vote::RESTING_QUOTA, Vote::NOMINAL_QUOTA, 40]).unwrap();
        }
        match (step / 40, step % 40) {
            (id @ ..8, 5) => {
                let first = rng.u32(..560);
                stage.strike(id, first..first + 40, effects[(id as usize + seed as usize) % effects.len()]);
            }
            (id @ 2.., 30) => stage.order(Order::End { id: id - 2 }),
            _ => {}
        }
        stage.run_ms(20);
    }
    stage
}

/// The record's rows, whatever order they were told in.
fn rows(mut part: Part) -> Vec<String> {
    // A row names the first device that it was told of.
    part.wrong_ways.iter_mut().for_each(|row| (row.from_us, row.feeder, row.seat) = Default::default());
    let mut rows = Vec::from_iter(format!("{part:?}").split(['{', '}']).map(String::from));
    rows.sort();
    rows
}

#[test]
fn series_change_no_reading_no_vote_and_nothing_in_the_record() {
    for seed in 0..3 {
        let [singly, in_series] = [false, true].map(|in_series| {
            let mut stage = play(seed, in_series);
            let sent = (std::mem::take(&mut stage.prints), std::mem::take(&mut stage.votes));
            let edge = stage.shard.world.status.edge.as_ref().map(|edge| edge.answers.clone());
            (stage.shard.world.applied_in_series, sent, edge, stage.finish())
        });
        let Part { summary, wrong_ways, responses, .. } = &in_series.3;
        assert!(2 * in_series.0.unwrap() > summary.applied, "{:?} of {}", in_series.0, summary.applied);
        assert!(wrong_ways.len() > 10 && responses.len() > 10);
        assert!(singly.1 == in_series.1, "the servers got other readings or votes, or at other times");
        assert!(singly.2 == in_series.2, "the last edge has other answers");
        let mut pairs = rows(singly.3).into_iter().zip(rows(in_series.3));
        assert_eq!(pairs.find(|(singly, in_series)| singly != in_series), None);
    }
}

#[test]
fn a_device_whose_hold_has_just_ended_is_recorded_as_acting_on_its_next_command() {
    let mut stage = Stage::new("devices = 60\nfeeders = 1\nlinks = \"ideal\"\n[[grid]]\nat = 0.0\nhz = 49.7");
    stage.run_ms(2500);
    stage.start();
    // Most devices take no sample between the end of one command's hold and the next command.
    (stage.response, stage.command_every_ms) = (1000, 2020);
    stage.run_ms(6000);
    let Part { mut acts, summary, .. } = stage.finish();
    assert!(summary.reverted >= 60, "{summary:?}");
    acts.sort_by_key(|act| act.seat);
    let last = acts.chunk_by(|a, b| a.seat == b.seat).map(|acts| acts[acts.len() - 1].response);
    assert_eq!(Vec::from_iter(last), [1000; 60]);
}
