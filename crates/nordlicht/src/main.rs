//! The `nordlicht` command line. Each crate brings its own subcommands.

use std::backtrace::{Backtrace, BacktraceStatus};
use std::ffi::c_long;
use std::net::SocketAddr;
use std::panic::PanicHookInfo;
use std::process::ExitCode;
use std::time::Duration;

use clap::{Arg, CommandFactory, FromArgMatches, Parser, value_parser};
use nordlicht_runtime::{finish_logging, health};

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
    Load(nordlicht_load::cli::Command),
    #[command(flatten)]
    Aggregator(nordlicht_aggregator::cli::Command),
    #[command(flatten)]
    Operator(nordlicht_operator::Command),
    #[command(flatten)]
    Export(nordlicht_export::cli::Command),
    #[command(flatten)]
    Agent(nordlicht_agent::cli::Command),
    #[command(flatten)]
    Iec104(nordlicht_iec104::cli::Command),
    #[command(flatten)]
    Runtime(nordlicht_runtime::cli::Command),
    #[command(flatten)]
    Gateway(nordlicht_gateway::cli::Command),
    #[command(flatten)]
    Controller(nordlicht_controller::cli::Command),
    #[command(flatten)]
    Relay(nordlicht_relay::cli::Command),
    #[command(flatten)]
    Concentrator(nordlicht_concentrator::cli::Command),
    #[command(flatten)]
    Tunnel(nordlicht_tunnel::cli::Command),
    #[command(flatten)]
    Coordinator(nordlicht_coordinator::cli::Command),
    #[command(flatten)]
    Simulator(nordlicht_simulator::cli::Command),
}

/// The subcommands that run until they are stopped, and save something first.
const SERVERS: [&str; 6] = ["gateway", "aggregator", "controller", "relay", "coordinator", "agent"];
/// Those that have nothing to save.
const STATELESS_SERVERS: [&str; 3] = ["concentrator", "tunnel", "iec104"];

/// Reads the command line, and gives a server what its supervisor needs.
fn parse() -> anyhow::Result<Cli> {
    let option =
        Arg::new("health").long("health").value_name("ADDRESS").value_parser(value_parser!(SocketAddr));
    let option =
        option.help("Answer HTTP requests there with 200 while its main loop turns, and else with 503");
    let add = |all: clap::Command, name| all.mut_subcommand(name, |server| server.arg(&option));
    let matches = SERVERS.iter().chain(&STATELESS_SERVERS).fold(Cli::command(), add).get_matches();
    let (name, options) = matches.subcommand().expect("clap requires one");
    if STATELESS_SERVERS.contains(&name) {
        health::end_on_signal()?;
    }
    if SERVERS.contains(&name) || STATELESS_SERVERS.contains(&name) {
        options.get_one("health").copied().map(health::serve).transpose()?;
    }
    Ok(Cli::from_arg_matches(&matches)?)
}

fn main() -> ExitCode {
    // `is_x86_feature_detected!` would take the build's word for it.
    #[cfg(all(target_arch = "x86_64", target_feature = "aes"))]
    if std::arch::x86_64::__cpuid(1).ecx & 1 << 25 == 0 {
        eprintln!(
            "error: this processor has no AES instructions; give the virtual machine the host's processor type, \
             or build with RUSTFLAGS=''"
        );
        return ExitCode::from(2);
    }
    std::panic::set_hook(Box::new(report_panic));
    let outcome = parse().and_then(|cli| match cli {
        Cli::Drill(command) => command.run(),
        Cli::Judge(command) => command.run(),
        Cli::Load(command) => command.run(),
        Cli::Aggregator(command) => command.run(),
        Cli::Export(command) => command.run(),
        Cli::Agent(command) => command.run(),
        Cli::Iec104(command) => command.run(),
        Cli::Runtime(command) => command.run(nordlicht_operator::may_forget_token_key),
        Cli::Gateway(command) => {
            keep_freed_memory(nordlicht_gateway::KEEP_FREED_MEMORY);
            command.run()
        }
        Cli::Controller(command) => command.run(),
        Cli::Relay(command) => command.run(),
        Cli::Concentrator(command) => command.run(),
        Cli::Tunnel(command) => command.run(),
        Cli::Operator(command) => command.run(),
        Cli::Coordinator(command) => command.run(),
        Cli::Simulator(command) => command.run(),
    });
    let outcome = outcome.and_then(|code| nordlicht_runtime::start_again_if_asked().map(|()| code));
    finish_logging(&outcome.as_ref().err().map(|error| format!("error: {error:#}\n")).unwrap_or_default());
    outcome.unwrap_or(ExitCode::from(2))
}

fn keep_freed_memory(span: Duration) {
    let factor = mimalloc::option_get(mimalloc::sys::mi_option_arena_purge_mult).max(1);
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, span.as_millis() as c_long / factor);
}

/// The standard report would wait for a stalled log, and leave the process half alive.
fn report_panic(panic: &PanicHookInfo) {
    let (thread, trace) = (std::thread::current(), Backtrace::capture());
    let trace = if trace.status() == BacktraceStatus::Captured { trace.to_string() } else { String::new() };
    finish_logging(&format!("thread '{}' {panic}\n{trace}", thread.name().unwrap_or_default()));
}
