//! `nordlicht agent`.

use std::env;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{self, ExitCode};

use anyhow::Result;
use nix::sys::prctl;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nordlicht_runtime::{eprintln, println, start_logging};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::watch;
use tokio::task::LocalSet;

use crate::config::{self, Address, Appliance, Link, Linked};
use crate::crew::{self, Hosts};
use crate::{mqtt, ocpp, sunspec};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make devices of a home's appliances, over SunSpec Modbus, MQTT or OCPP
    Agent(Options),
}

#[derive(clap::Args)]
pub struct Options {
    /// A file that names one appliance or several
    #[arg(long, value_name = "FILE", required_unless_present = "sunspec", conflicts_with_all = ["sunspec", "keys"])]
    config: Option<PathBuf>,
    /// The Modbus TCP address of one inverter
    #[arg(long, value_name = "HOST:PORT")]
    sunspec: Option<Address>,
    /// What `nordlicht device-keys` printed for that inverter
    #[arg(long, value_name = "FILE", required_unless_present_any = ["config", "probe"])]
    keys: Option<PathBuf>,
    /// The folder for boot counts and stops [default: that of each key file]
    #[arg(long, value_name = "DIR")]
    state: Option<PathBuf>,
    /// Print what each appliance offers, and write nothing
    #[arg(long)]
    probe: bool,
}

impl Command {
    pub fn run(self) -> Result<ExitCode> {
        drop_huge_pages();
        let Self::Agent(options) = self;
        let (appliances, door) = match options.sunspec {
            Some(address) => {
                let appliance = Appliance { keys: options.keys.unwrap_or_default(), ..Appliance::default() };
                (vec![Linked(appliance, Link::Sunspec(sunspec::Config::at(address)))], None)
            }
            None => config::load(&options.config.expect("clap requires one of the two"))?,
        };
        // Each appliance takes four files or five.
        let (_, most_files) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, most_files, most_files)?;
        let runtime = crew::runtime()?;
        if options.probe {
            return LocalSet::new().block_on(&runtime, probe(appliances));
        }
        start_logging();
        LocalSet::new().block_on(&runtime, serve(appliances, door, options.state.as_deref()))?;
        Ok(ExitCode::SUCCESS)
    }
}

/// The allocator's huge pages suit servers. Here each is 2 MB for a few objects, and two are taken before `main`.
/// So it turns them off and starts again, which keeps the setting. If it can't, it goes on as it is.
fn drop_huge_pages() {
    let is_off = prctl::get_thp_disable;
    if is_off() == Ok(false)
        && prctl::set_thp_disable(true).and_then(|()| is_off()) == Ok(true)
        && let Ok(program) = env::current_exe()
    {
        let _ = process::Command::new(program).args(env::args_os().skip(1)).exec();
    }
}

async fn probe(appliances: Vec<Linked>) -> Result<ExitCode> {
    let mut hosts = Hosts::default();
    let probes = Vec::from_iter(appliances.into_iter().map(|Linked(_, link)| {
        let host = hosts.of(&link);
        tokio::task::spawn_local(async move {
            match link {
                Link::Sunspec(config) => sunspec::probe(&config, &host).await,
                Link::Mqtt(config) => mqtt::probe(&config).await,
                Link::Ocpp(config) => Ok(config.probe()),
            }
        })
    }));
    let mut code = ExitCode::SUCCESS;
    for found in probes {
        match found.await? {
            Ok(lines) => println!("{lines}\n"),
            Err(error) => {
                eprintln!("error: {error:#}");
                code = ExitCode::from(2);
            }
        }
    }
    Ok(code)
}

/// Ends at a signal or at the first failure, once every appliance is released.
async fn serve(appliances: Vec<Linked>, door: Option<ocpp::Door>, state: Option<&Path>) -> Result<()> {
    tokio::spawn(nordlicht_runtime::health::keep_beating());
    let (mut terminate, mut interrupt) = (signal(SignalKind::terminate())?, signal(SignalKind::interrupt())?);
    let (end, mut ending) = watch::channel(());
    let chargers = Vec::from_iter(appliances.iter().filter_map(|Linked(_, link)| match link {
        Link::Ocpp(config) => Some(config.clone()),
        _ => None,
    }));
    door.map_or(Ok(()), |door| door.open(chargers.into_iter()))?;
    let crews = crew::start(appliances, state, &end)?;
    tokio::select! {
        _ = terminate.recv() => {}
        _ = interrupt.recv() => {}
        _ = ending.changed() => {}
    }
    end.send_replace(());
    crews.join_all().await.into_iter().collect()
}
