//! Plays a range of seeds on all cores.

use std::process::ExitCode;
use std::sync::Mutex;

use clap::Parser;
use nordlicht_deterministic::{Plan, Story, StoryTally, Tally, play, play_story};
use rayon::prelude::*;

const PROGRESS_EVERY: u64 = 1000;

#[derive(Parser)]
#[command(about)]
struct Cli {
    /// The first seed. Alone, it also prints its faults
    first: u64,
    /// How many seeds
    #[arg(default_value_t = 1)]
    count: u64,
    /// The distance between seeds
    #[arg(long, default_value_t = 1)]
    step: u64,
    /// Plays staggered stops, late mounts and removals instead
    #[arg(long)]
    maintenance: bool,
    /// Plays enrolments, restores and wrong folders instead
    #[arg(long, conflicts_with = "maintenance")]
    stories: bool,
}

/// Plays the seeds on all cores, prints each failure, and returns what those that passed have done.
fn sweep<T: Send>(cli: &Cli, play: impl Fn(u64) -> Result<T, String> + Sync) -> Vec<T> {
    let &Cli { first, count, step, .. } = cli;
    let outcomes = Mutex::new((Vec::new(), 0));
    // A bridge hands the seeds out in order, so a run that is cut short leaves no gaps but the last few.
    (0..count).map(|index| first.wrapping_add(index.wrapping_mul(step))).par_bridge().for_each(|seed| {
        let outcome = play(seed).inspect_err(|failure| println!("seed {seed}: {failure}"));
        let (passed, played) = &mut *outcomes.lock().expect("no thread panics with the lock");
        passed.extend(outcome);
        *played += 1;
        if *played % PROGRESS_EVERY == 0 || *played == count {
            let failed = *played - passed.len() as u64;
            println!("{} passed, {failed} failed, of {count} seeds from {first} on", passed.len());
        }
    });
    outcomes.into_inner().expect("no thread panics with the lock").0
}

fn main() -> ExitCode {
    let cli = Cli::parse();
    let passed = if cli.stories { sweep_stories(&cli) } else { sweep_plans(&cli) };
    ExitCode::from(u8::from(passed as u64 != cli.count))
}

/// Returns how many passed.
fn sweep_stories(cli: &Cli) -> usize {
    if cli.count == 1 {
        println!("{}", Story::draw(cli.first));
    }
    let passed = sweep(cli, |seed| play_story(&Story::draw(seed), seed));
    let sum = |field: fn(&StoryTally) -> u64| passed.iter().map(field).sum::<u64>();
    let (acked, lost, finals) = (sum(|it| it.acked), sum(|it| it.lost), sum(|it| it.final_windows));
    println!("{acked} readings acked, {lost} of them in named losses, {finals} final windows");
    println!(
        "{} enrolments, {} restores, {} starts on a wrong folder, {} folders chosen by the operator",
        sum(|it| it.enrolments),
        sum(|it| it.restores),
        sum(|it| it.wrong_folders),
        sum(|it| it.chosen_folders),
    );
    passed.len()
}

/// Returns how many passed.
fn sweep_plans(cli: &Cli) -> usize {
    let plan = if cli.maintenance { Plan::maintenance } else { Plan::swept };
    if cli.count == 1 {
        println!("{}", plan(cli.first));
    }
    let passed = sweep(cli, |seed| play(plan(seed), seed));
    let sum = |field: fn(&Tally) -> u64| passed.iter().map(field).sum::<u64>();
    let (acked, applied, epochs) = (sum(|it| it.acked), sum(|it| it.applied), sum(|it| it.epochs));
    println!("{acked} readings acked, {applied} commands applied, {epochs} epochs issued");
    println!("{} readings refused because an earlier boot or a twin had their slot", sum(|it| it.rivals));
    println!("{} seeds kept two readings for one slot", sum(|it| it.conflicts.min(1)));
    println!(
        "{} seeds sealed a period, {} without a holder, {} supplemented one, {} copied a file, {} archived one",
        sum(|it| it.history.sealed.into()),
        sum(|it| it.history.awaited.into()),
        sum(|it| it.history.supplemented.into()),
        sum(|it| it.history.copied.into()),
        sum(|it| it.history.archived.into()),
    );
    let takeover_us = passed.iter().map(|it| it.takeover_us).max().unwrap_or(0);
    println!("the longest takeover after a lone fault took {} ms", takeover_us / 1000);
    passed.len()
}
