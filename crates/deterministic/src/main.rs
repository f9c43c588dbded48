//! Plays a range of seeds on all cores.

use std::process::ExitCode;

use clap::Parser;
use nordlicht_deterministic::{Plan, Tally, run};
use rayon::prelude::*;

/// Seeds are played in order, and the count so far is printed after this many.
const BATCH: u64 = 1000;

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
}

fn main() -> ExitCode {
    let Cli { first, count, step } = Cli::parse();
    if count == 1 {
        println!("{}", Plan::draw(first));
    }
    let seed = |index: u64| first.wrapping_add(index.wrapping_mul(step));
    let play = |seed| run(seed).inspect_err(|failure| println!("seed {seed}: {failure}")).ok();
    let mut passed: Vec<Tally> = Vec::new();
    for start in (0..count).step_by(BATCH as usize) {
        let end = count.min(start.saturating_add(BATCH));
        passed.par_extend((start..end).into_par_iter().map(seed).filter_map(play));
        let failed = end - passed.len() as u64;
        println!("seeds {first} to {}: {} passed, {failed} failed", seed(end - 1), passed.len());
    }
    let sum = |field: fn(&Tally) -> u64| passed.iter().map(field).sum::<u64>();
    let (acked, applied, epochs) = (sum(|it| it.acked), sum(|it| it.applied), sum(|it| it.epochs));
    println!("{acked} readings acked, {applied} commands applied, {epochs} epochs issued");
    println!("{} readings refused because an earlier boot had their slot", sum(|it| it.rivals));
    let takeover_us = passed.iter().map(|it| it.takeover_us).max().unwrap_or(0);
    println!("the longest takeover after a lone fault took {} ms", takeover_us / 1000);
    ExitCode::from(u8::from(passed.len() as u64 != count))
}
