//! The `nordlicht` command line. Each crate brings its own subcommands.

use std::process::ExitCode;

use clap::Parser;

/// It backs the heap with huge pages, and tables indexed by device are far larger than the TLB.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
#[command(name = "nordlicht", version, about)]
enum Cli {
    #[command(flatten)]
    Drill(nordlicht_drill::cli::Command),
    #[command(flatten)]
    Judge(nordlicht_judge::cli::Command),
    #[command(flatten)]
    Aggregator(nordlicht_aggregator::cli::Command),
    #[command(flatten)]
    Export(nordlicht_export::cli::Command),
    #[command(flatten)]
    Runtime(nordlicht_runtime::cli::Command),
    #[command(flatten)]
    Gateway(nordlicht_gateway::cli::Command),
    #[command(flatten)]
    Control(nordlicht_control::cli::Command),
    #[command(flatten)]
    Coordinator(nordlicht_coordinator::cli::Command),
    #[command(flatten)]
    Simulator(nordlicht_simulator::cli::Command),
}

fn main() -> ExitCode {
    let outcome = match Cli::parse() {
        Cli::Drill(command) => command.run(),
        Cli::Judge(command) => command.run(),
        Cli::Aggregator(command) => command.run(),
        Cli::Export(command) => command.run(),
        Cli::Runtime(command) => command.run(),
        Cli::Gateway(command) => command.run(),
        Cli::Control(command) => command.run(),
        Cli::Coordinator(command) => command.run(),
        Cli::Simulator(command) => command.run(),
    };
    outcome.unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(2)
    })
}
