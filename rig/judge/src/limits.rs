//! No feeder stays overloaded while its batteries could help.

use nordlicht_record::{Feeder, Micros, Record, SECOND};

use crate::findings::{Findings, Kind, place};
use crate::health::{Health, RECOVERY};
use crate::windows::{Account, WINDOW, Windows};

const MARGIN: f64 = 1.02;
/// The batteries have an order once this share follows it. The rest may have lost a frame.
const ORDERED: f64 = 0.9;
/// How long control has to relieve a feeder.
const RELIEF: Micros = 2 * SECOND;

/// Returns the longest overload. One that outlasts [`RELIEF`] while the scenario leaves enough to end it is a finding.
pub fn check(record: &Record, windows: &Windows, health: &Health, findings: &mut Findings) -> Micros {
    // Loads go from the gateways through an aggregator to the holder of the lease.
    let no_loads = health.no_saving.lasting_longer_by(RECOVERY);
    let helpless: Vec<_> =
        (0..record.run.regions).map(|region| health.uncontrolled(region).or(&no_loads)).collect();
    let (mut longest, mut length, mut unexcused, mut next) = (0, 0, 0, None);
    for (&(feeder, window), account) in &windows.accounts {
        let Feeder { limit_w, region, .. } = record.run.feeders[usize::from(feeder)];
        if !overloaded_unhelped(account, limit_w as f64) || windows.judged.binary_search(&window).is_err() {
            continue;
        }
        if next != Some((feeder, window)) {
            (length, unexcused) = (0, 0);
        }
        next = Some((feeder, window + 1));
        length += WINDOW;
        longest = longest.max(length);
        unexcused =
            if helpless[usize::from(region)].contains(account.start) { 0 } else { unexcused + WINDOW };
        findings.add(Kind::Overloads, (unexcused == RELIEF + WINDOW).into(), account.start, || {
            let (place, load_w) = (place(feeder, window), account.load_w);
            format!(
                "{place}: {load_w} W, beyond its limit of {limit_w} W for over 2 s, with batteries to spare"
            )
        });
    }
    longest
}

fn overloaded_unhelped(account: &Account, limit_w: f64) -> bool {
    let helping = if account.load_w > 0 { account.batteries_full_up } else { account.batteries_full_down };
    account.load_w.unsigned_abs() as f64 > limit_w * MARGIN
        && (helping as f64) < account.batteries as f64 * ORDERED
}
