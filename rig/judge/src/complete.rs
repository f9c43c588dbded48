//! Refuses a record that lacks evidence or contradicts itself, so that it can't pass by omission.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use nordlicht_record::devices::Wait;
use nordlicht_record::{Part, Record, Run};

pub fn check(record: &Record) -> anyhow::Result<()> {
    let run = &record.run;
    ensure!(run.duration_s > 0.0 && run.duration_s < 1e7, "duration_s is {}", run.duration_s);
    ensure!(run.feeders.iter().all(|feeder| feeder.region < run.regions), "a feeder is in no known region");
    let lawful = run.laws.len() == usize::from(run.regions)
        && run.laws.iter().all(|law| law.deadband_mhz < law.full_mhz);
    ensure!(lawful, "a region has no valid control law");
    let enrolled: u64 = run.feeders.iter().map(|feeder| u64::from(feeder.devices)).sum();
    let watched: u64 = record.parts.iter().map(|part| part.summary.devices).sum();
    ensure!(watched == enrolled && enrolled > 0, "its parts cover {watched} of {enrolled} devices");
    for part in &record.parts {
        check_part(run, part).with_context(|| format!("devices/{}", part.name))?;
    }
    for region in 0..run.regions {
        let mut rows = record.parts.iter().flat_map(|part| &part.frequency);
        ensure!(rows.any(|row| row.region == region), "the true frequency of region {region} is missing");
    }
    let read: BTreeSet<_> = record.disks.iter().map(|disk| disk.gateway).collect();
    let unknown = |gateway: &u16| !read.contains(gateway) && !run.unread.contains(gateway);
    if let Some(gateway) =
        (0..run.cluster.gateways).find(unknown).filter(|_| run.hosts.len() == 1 || read.is_empty())
    {
        anyhow::bail!("the storage of gateway:{gateway} was not read back");
    }
    let has_past = |every| every > 0 && !record.past_files.is_empty() && !record.past_minutes.is_empty();
    ensure!(run.history.is_none_or(|history| has_past(history.every)), "its past is missing");
    let has_unsealed = !record.past_spans.is_empty() && !record.past_minutes.is_empty();
    ensure!(run.unsealed.is_none() || has_unsealed, "its unsealed readings are missing");
    ensure!(!run.processes.is_empty(), "no server's CPU time and memory were recorded");
    check_edges(record)
}

fn check_part(run: &Run, part: &Part) -> anyhow::Result<()> {
    let summary = &part.summary;
    ensure!(summary.ended_us >= run.duration_us(), "it ends before the scenario does");
    let tallied: i64 = part.windows.iter().map(|row| row.sampled).sum();
    ensure!(tallied >= summary.sampled as i64, "its windows hold {tallied} of {} readings", summary.sampled);
    let applied: u64 = part.commands.iter().map(|row| row.applied).sum();
    ensure!(
        applied == summary.applied,
        "its commands account for {applied} of {} applications",
        summary.applied
    );
    let reverted: u64 = part.reversions.iter().map(|row| row.devices).sum();
    ensure!(reverted == summary.reverted, "it lists {reverted} of {} reversions", summary.reverted);
    let timed = |wait| part.delays.iter().filter(|row| row.wait == wait).map(|row| row.count).sum::<u64>();
    ensure!(timed(Wait::Lag) >= summary.sampled, "the simulator's lag is missing");
    ensure!(timed(Wait::Ack) == summary.acked, "it times {} of {} acks", timed(Wait::Ack), summary.acked);

    let feeders = part.windows.iter().map(|row| row.feeder);
    let mut feeders = feeders
        .chain(part.reversions.iter().map(|row| row.feeder))
        .chain(part.events.iter().map(|row| row.feeder));
    ensure!(feeders.all(|feeder| usize::from(feeder) < run.feeders.len()), "it names an unknown feeder");
    let regions = part.commands.iter().map(|row| row.region);
    let mut regions = regions.chain(part.steps.iter().map(|row| row.region));
    ensure!(regions.all(|region| region < run.regions), "it names an unknown region");

    // For each step: the devices with a trip, with an answer, and with an answer by feeder.
    let mut devices = vec![[0; 3]; part.steps.len()];
    let trips = part.trips.iter().map(|row| (row.step, 0, row.devices));
    let answers =
        part.responses.iter().map(|row| (row.step, 1 + usize::from(row.feeder.is_some()), row.devices));
    for (step, column, count) in trips.chain(answers) {
        devices.get_mut(step as usize).with_context(|| format!("step {step} is missing"))?[column] += count;
    }
    for ((step, row), [owed, answers, by_feeder]) in (0..).zip(&part.steps).zip(devices) {
        ensure!(row.step == step, "step {step} is missing");
        ensure!(owed == answers && owed == by_feeder, "step {step} lacks answers of its {owed} owed devices");
    }
    Ok(())
}

/// Each part with devices in a region must have watched every edge that any part saw there.
fn check_edges(record: &Record) -> anyhow::Result<()> {
    let edges = |part: &Part| -> BTreeSet<_> {
        let edges = part
            .steps
            .iter()
            .filter(|step| record.run.law(step.region).is_edge(step.before_hz, step.after_hz));
        let edges = edges.filter(|step| step.at_us < record.run.duration_us());
        edges.map(|step| (step.region, crate::edges::moment(step.at_us))).collect()
    };
    let all: BTreeSet<_> = record.parts.iter().flat_map(edges).collect();
    for part in &record.parts {
        let region_of = |feeder| record.run.feeders[usize::from(feeder)].region;
        let regions: BTreeSet<_> = part.windows.iter().map(|row| region_of(row.feeder)).collect();
        if let Some((region, at)) = all.difference(&edges(part)).find(|edge| regions.contains(&edge.0)) {
            let at = crate::findings::clock(*at);
            anyhow::bail!("devices/{} lacks the edge of region {region} at {at}", part.name);
        }
    }
    Ok(())
}
