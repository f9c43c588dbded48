//! What the processes used of their machines.

use std::collections::BTreeMap;

use nordlicht_record::{CoreGroup, Process, Run};

use crate::report::Cores;

/// By the name that the scenario has for each group. A group has cores on every host that runs one of its nodes.
pub fn cores(run: &Run) -> BTreeMap<String, Cores> {
    let figures = |name: &String| {
        let groups: Vec<&CoreGroup> = run.cores.iter().filter(|group| group.name == *name).collect();
        let cores = groups.iter().map(|group| group.cores).sum();
        let busy = |cpu_s: fn(&Process) -> f64, seconds: f64| {
            let member = |process: &&Process| groups.iter().any(|group| group.nodes.contains(&process.node));
            run.processes.iter().filter(member).map(cpu_s).sum::<f64>() / seconds / cores as f64
        };
        Cores {
            cores,
            calm_busy: (run.calm_s > 0.0).then(|| busy(|process| process.calm_cpu_s, run.calm_s)),
            busy: busy(|process| process.cpu_s, run.duration_s),
        }
    };
    run.cores.iter().map(|group| (group.name.clone(), figures(&group.name))).collect()
}

/// The most that any gateway took beyond what it had when the calm ended, in whichever of its lives.
pub fn gateway_growth_mb(run: &Run) -> Option<f64> {
    let growth = |process: &Process| {
        let calm_mb =
            run.processes.iter().filter(|life| life.node == process.node).find_map(|life| life.calm_rss_mb);
        Some(process.peak_rss_mb - calm_mb?)
    };
    run.processes
        .iter()
        .filter(|process| process.node.starts_with("gateway:"))
        .filter_map(growth)
        .reduce(f64::max)
}
