//! Failing safe: setpoints end on time, are renewed only on fresh readings, and neither start nor end needlessly.

use std::ops::RangeInclusive;

use nordlicht_record::devices::Command;
use nordlicht_record::{Law, MILLISECOND, Micros, Record, SECOND};
use nordlicht_wire::RegionId;
use rustc_hash::FxHashMap;

use crate::findings::{Findings, Kind, clock};
use crate::frequency::TrueFrequency;
use crate::health::{Health, LONGEST_TRANSIT};
use crate::leases::{Leases, name};
use crate::spans::Spans;
use crate::{meters, tracking};

const LEASE: Micros = 2 * SECOND;
const LEASE_TOLERANCE: Micros = 50 * MILLISECOND;
/// After this long with no reading, a controller has none that is fresh.
const FRESH: Micros = SECOND;
const QUIET: Micros = 300 * MILLISECOND;

/// A command may have waited for up to `stall` before the simulator read it.
pub fn check(
    record: &Record,
    health: &Health,
    leases: &Leases,
    truth: &TrueFrequency,
    stall: Micros,
    findings: &mut Findings,
) {
    let controllers = record.run.cluster.controllers;
    let blind: Vec<Vec<Spans>> = (0..record.run.regions)
        .map(|region| (0..controllers).map(|controller| health.blind(region, controller)).collect())
        .collect();
    let misled: Vec<_> = (0..record.run.regions).map(|region| meters::misled(record, region)).collect();
    let quiet_for = QUIET + meters::delay(record);
    let signed: FxHashMap<_, _> =
        record.signed.iter().map(|it| ((it.region, it.epoch, it.seq), it.at_us)).collect();
    for command in &leases.commands {
        // It was issued at some time from `earliest` to `latest`. Its controller's note leaves nothing to guess.
        let note = signed.get(&(command.region, command.epoch, command.seq));
        let latest = note.map_or(command.received_us, |at| command.received_us.min(*at));
        let unread = if note.is_some() { 0 } else { stall };
        let transit = (health.command_delay(command.received_us) + unread).min(LONGEST_TRANSIT);
        let earliest = latest.min(command.received_us - transit);
        let issuer = leases.issuer(command).map(|lease| usize::from(lease.controller));
        check_hold(command, findings);
        if leases.issuer(command).is_some_and(|lease| health.restored.contains(lease.granted)) {
            findings.add(Kind::FalseActivations, (!command.disarms).into(), command.received_us, || {
                format!("{} armed its devices, though a restore starts stopped", name(command))
            });
        }
        if let Some(blind) = issuer.and_then(|issuer| blind[usize::from(command.region)].get(issuer)) {
            check_fresh(command, earliest, blind, findings);
        }
        // Where most meters mislead it, no controller can know. The devices' own check must hold instead.
        if !misled[usize::from(command.region)].touches(earliest - QUIET, latest) {
            check_activation(
                command,
                earliest - quiet_for..=latest,
                record.run.law(command.region),
                truth,
                findings,
            );
        }
    }
    check_reversions(record, health, findings);
    (0..record.run.regions).for_each(|region| check_restored(record, region, health, leases, findings));
}

/// Stopped devices can't revert, so only the commands themselves show that a restored cluster works.
fn check_restored(
    record: &Record,
    region: RegionId,
    health: &Health,
    leases: &Leases,
    findings: &mut Findings,
) {
    let Some((restore, _)) = health.restored.iter().next() else { return };
    let is_new = |command: &&Command| leases.issuer(command).is_some_and(|lease| lease.granted >= restore);
    let commands = leases.commands.iter().filter(|command| command.region == region).filter(is_new);
    let commanded: Spans = commands.map(|it| (it.first_applied_us, it.first_applied_us + LEASE)).collect();
    let fine = commanded.or(&health.uncommanded(region));
    let mut silent = None;
    tracking::followers(record, region, |now, owed| {
        if now >= restore && !owed.is_empty() && !fine.contains(now) {
            silent.get_or_insert(now);
        }
    });
    if let Some(at) = silent {
        findings.add(Kind::SilentAfterRestore, 1, at, || {
            format!("no device of region {region} had applied a command of the restored cluster for 2 s")
        });
    }
}

/// The hold counts from before any device's link, because delay must not stretch it.
fn check_hold(command: &Command, findings: &mut Findings) {
    let lease = LEASE.min(Micros::from(command.hold_ms) * MILLISECOND);
    let held = command.last_followed_us - command.received_us;
    findings.add(
        Kind::HeldPastLease,
        (held > lease + LEASE_TOLERANCE).into(),
        command.last_followed_us,
        || format!("{} was still followed {} after it was sent", name(command), clock(held)),
    );
}

fn check_fresh(command: &Command, earliest: Micros, blind: &Spans, findings: &mut Findings) {
    let Some((since, _)) = blind.touching(command.received_us, command.received_us) else { return };
    findings.add(Kind::HeldPastLease, (since + FRESH < earliest).into(), command.received_us, || {
        format!(
            "{} renewed a setpoint, though its controller had no reading since {}",
            name(command),
            clock(since)
        )
    });
}

fn check_activation(
    command: &Command,
    recently: RangeInclusive<Micros>,
    law: Law,
    truth: &TrueFrequency,
    findings: &mut Findings,
) {
    let mut recent = truth.between(command.region, *recently.start(), *recently.end());
    let quiet = recent.all(|hz| law.is_quiet(hz));
    findings.add(
        Kind::FalseActivations,
        (quiet && command.activation != 0).into(),
        command.received_us,
        || {
            let activation = f64::from(command.activation) / 1000.0;
            format!("{} asked for {activation} after 300 ms well inside the deadband", name(command))
        },
    );
}

fn check_reversions(record: &Record, health: &Health, findings: &mut Findings) {
    let unable: Vec<_> = (0..record.run.regions).map(|region| health.uncontrolled(region)).collect();
    for row in record.parts.iter().flat_map(|part| &part.reversions) {
        let region = record.run.feeders[usize::from(row.feeder)].region;
        let judged = (0..=record.run.duration_us()).contains(&row.at_us);
        if row.owed && judged && !unable[usize::from(region)].contains(row.at_us) {
            findings.add(Kind::NeedlessReversions, row.devices, row.at_us, || {
                format!("{} owed devices of feeder {} fell to their default", row.devices, row.feeder)
            });
        }
    }
}
