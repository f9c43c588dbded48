//! No feeder stays overloaded while its batteries could help.

use nordlicht_record::{Fault, Feeder, Micros, Record, SECOND};

use crate::findings::{Findings, Kind, place};
use crate::health::{Health, RECOVERY};
use crate::windows::{Account, WINDOW, Windows};

const MARGIN: f64 = 1.02;
/// The batteries have an order once this share follows it. The rest may have lost a frame.
const ORDERED: f64 = 0.9;
/// How long control has to relieve a feeder.
const RELIEF: Micros = 2 * SECOND;
/// A load that takes longer is too old to steer by, so its link counts as cut.
const SLOW_MS: f64 = 1000.0;

/// Returns the longest overload. One that outlasts [`RELIEF`] while the scenario leaves enough to end it is a finding.
pub fn check(record: &Record, windows: &Windows, findings: &mut Findings) -> Micros {
    let health = Health::heeding(record, |fault| !only_slows_telemetry(fault));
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

/// Telemetry may be delayed by design, so that excuses no overload.
fn only_slows_telemetry(fault: &Fault) -> bool {
    let are_gateways =
        |names: &[String]| !names.is_empty() && names.iter().all(|it| it.starts_with("gateway"));
    fault.delay_ms.is_some_and(|ms| ms <= SLOW_MS)
        && (are_gateways(&fault.nodes) || are_gateways(&fault.from))
}

fn overloaded_unhelped(account: &Account, limit_w: f64) -> bool {
    let helping = if account.load_w > 0 { account.batteries_full_up } else { account.batteries_full_down };
    account.load_w.unsigned_abs() as f64 > limit_w * MARGIN
        && (helping as f64) < account.batteries as f64 * ORDERED
}
