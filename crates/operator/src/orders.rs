//! The subcommands that give orders.

use std::io::Write;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use nordlicht_api::client::{Client, Error};
use nordlicht_api::reply::{AuditPage, Done, Enrolled, Granted};
use nordlicht_api::request::{
    Batches, DefaultLimit, Dispatch, Droop, FeederLimit, LargestDevice, NewNode, Quorum, Setpoint, Stream,
};
use nordlicht_api::{Target, moment};
use nordlicht_core::NodeId;
use nordlicht_core::message::admin::Order;
use nordlicht_core::token::Token;
use nordlicht_runtime::ClusterDir;
use serde::Serialize;

use crate::direct::by_coordinators;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Let a region's devices follow commands.
    Arm(Region),
    /// Return a region's devices to their own schedules.
    Disarm(Region),
    /// Have every region behave as disarmed, until `resume`. With --dir it needs no aggregator.
    EmergencyStop(Target),
    /// Lift the emergency stop.
    Resume {
        #[command(flatten)]
        cluster: Target,
        #[command(flatten)]
        force: Force,
    },
    /// Suspend a region's droop law, dispatch and sold products for a fixed activation, for a while.
    Setpoint {
        #[command(flatten)]
        region: Region,
        #[command(flatten)]
        setpoint: Setpoint,
    },
    /// End a manual setpoint early.
    ClearSetpoint(Region),
    /// Have a region deliver megawatts on top of its droop law, for a while.
    Dispatch {
        #[command(flatten)]
        cluster: Target,
        /// A region's number.
        region: u16,
        #[command(flatten)]
        dispatch: Dispatch,
    },
    /// Give one setpoint of a stream: clamped to what the region can spare, and ended unless another follows.
    ///
    /// It fails if the region will give nothing.
    Stream {
        #[command(flatten)]
        cluster: Target,
        /// A region's number.
        region: u16,
        #[command(flatten)]
        setpoint: Stream,
    },
    /// End a dispatch at once.
    ClearDispatch(Region),
    /// Change a region's control law.
    Droop {
        #[command(flatten)]
        region: Region,
        #[command(flatten)]
        droop: Droop,
        #[command(flatten)]
        force: Force,
    },
    /// Let a region's devices send their readings once a second. Its windows then come 0.8 s later.
    Batches {
        #[command(flatten)]
        region: Region,
        #[arg(value_parser = ["on", "off"])]
        state: String,
    },
    /// Set one feeder's load limit.
    FeederLimit {
        #[command(flatten)]
        cluster: Target,
        feeder: u16,
        /// The limit in both directions.
        #[arg(long, required_unless_present = "default")]
        watts: Option<u64>,
        // An order, not a mode: it gains a limit that follows the number of devices; nothing to measure. Off, so
        // that a forgotten number lifts no limit. Give it to end a limit of your own. See journal/feeder-limits.md.
        /// Return it to the default limit.
        #[arg(long, conflicts_with = "watts")]
        default: bool,
        #[command(flatten)]
        force: Force,
    },
    /// Set the load limit of feeders that have none of their own.
    DefaultLimit {
        #[command(flatten)]
        cluster: Target,
        #[command(flatten)]
        limit: DefaultLimit,
        #[command(flatten)]
        force: Force,
    },
    /// Say how large a feeder's largest device is, if that is over 100 kW. A larger one gets no orders.
    LargestDevice {
        #[command(flatten)]
        cluster: Target,
        feeder: u16,
        /// The most that it draws or feeds in.
        #[arg(long)]
        watts: u32,
    },
    /// Lower the number of meters that a region needs for commands, after devices have gone for good.
    ///
    /// It rises again to half of the devices that hold tickets, which last for up to two minutes.
    Quorum {
        #[command(flatten)]
        cluster: Target,
        region: u16,
        #[command(flatten)]
        quorum: Quorum,
    },
    /// Show the last 100,000 orders, with who gave them and when. Of a stream it has only a few setpoints.
    Audit {
        #[command(flatten)]
        cluster: Target,
        // Gains the API's reply as it is; nothing to measure. Off, since people read the table. Turn it on in
        // scripts. No journal entry covers it.
        #[arg(long)]
        json: bool,
    },
    /// End a token.
    RevokeToken {
        #[command(flatten)]
        cluster: Target,
        /// Its id from the audit log or /v1/token. With --dir, the token itself will do.
        token: String,
    },
    /// Enrol, move and revoke devices from a CSV file, all or nothing.
    Enrol {
        #[command(flatten)]
        cluster: Target,
        /// Its columns: device, feeder, and optionally region and action (enrol, move, revoke or reinstate).
        file: PathBuf,
        #[command(flatten)]
        force: Force,
    },
    /// Add, drain or remove a node of a running cluster.
    #[command(subcommand)]
    Node(Node),
}

#[derive(clap::Args)]
pub struct Region {
    #[command(flatten)]
    cluster: Target,
    /// A region's number, or `all`.
    #[arg(value_parser = region)]
    region: String,
}

#[derive(Clone, Copy, clap::Args)]
pub struct Force {
    // Gains orders that are meant but unusual, such as a limit under a tenth of the load; nothing to measure. Off,
    // since those are mostly slips, such as kW for W. Turn it on after a refusal whose reason you have checked. See
    // journal/orders.md.
    /// Carry it out even if it looks like a mistake.
    #[arg(long)]
    pub force: bool,
}

/// As the end of a path.
impl std::fmt::Display for Force {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(if self.force { "?force=true" } else { "" })
    }
}

#[derive(clap::Subcommand)]
pub enum Node {
    /// Add a node that `nordlicht init` has made a config for, take up its new address, or end its drain.
    Add {
        /// The cluster's folder.
        #[arg(long, default_value = super::DEFAULT_DIR)]
        dir: PathBuf,
        /// Such as gateway:4.
        node: NodeId,
        #[command(flatten)]
        force: Force,
    },
    /// Hand a node's work to the others.
    Drain {
        #[command(flatten)]
        cluster: Target,
        node: NodeId,
        #[command(flatten)]
        force: Force,
    },
    /// Drain a node, wait until it has no work, and remove it.
    Remove {
        #[command(flatten)]
        cluster: Target,
        node: NodeId,
        /// How long to wait for the drain.
        #[arg(long, default_value_t = 120)]
        wait_s: u32,
        #[command(flatten)]
        force: Force,
    },
}

fn region(text: &str) -> Result<String, &'static str> {
    if text == "all" || text.parse::<u16>().is_ok() {
        Ok(text.to_owned())
    } else {
        Err("write a number, or `all`")
    }
}

fn give(client: &Client, path: &str, body: &impl Serialize) -> Result<String, Error> {
    let body = serde_json::to_vec(body).expect("orders encode");
    let done: Done = client.post(&format!("/v1/{path}"), "application/json", &body)?;
    Ok(in_words(done.map_version))
}

/// For a setpoint, a dispatch or a stream's setpoint. It fails if power was asked for, and none will be given.
fn give_power(cluster: &Target, path: &str, body: &impl Serialize) -> Result<String> {
    let (path, body) = (format!("/v1/regions/{path}"), serde_json::to_vec(body)?);
    let Granted { map_version, power_w, clamped, warnings, .. } =
        cluster.client()?.post(&path, "application/json", &body)?;
    anyhow::ensure!(
        (power_w, clamped) != (Some(0), Some(true)),
        "the setpoint is saved, from map version {map_version}, but CLAMPED to 0 MW.\n{}",
        warnings.join("\n")
    );
    Ok([vec![in_words(map_version)], warnings].concat().join("\n"))
}

pub fn in_words(map_version: u64) -> String {
    format!("Done, from map version {map_version}.")
}

impl Region {
    pub fn give(&self, order: &str, body: &impl Serialize) -> Result<String> {
        Ok(give(&self.cluster.client()?, &format!("regions/{}/{order}", self.region), body)?)
    }
}

impl Command {
    /// Returns what to print.
    pub fn run(self) -> Result<String> {
        Ok(match self {
            Self::Arm(region) => region.give("arm", &())?,
            Self::Disarm(region) => region.give("disarm", &())?,
            Self::Setpoint { region: Region { cluster, region }, setpoint } => {
                give_power(&cluster, &format!("{region}/setpoint"), &setpoint)?
            }
            Self::ClearSetpoint(region) => region.give("setpoint/clear", &())?,
            Self::Dispatch { cluster, region, dispatch } => {
                give_power(&cluster, &format!("{region}/dispatch"), &dispatch)?
            }
            Self::Stream { cluster, region, setpoint } => {
                give_power(&cluster, &format!("{region}/stream"), &setpoint)?
            }
            Self::ClearDispatch(region) => region.give("dispatch/clear", &())?,
            Self::Droop { region, droop, force } => region.give(&format!("droop{force}"), &droop)?,
            Self::Batches { region, state } => region.give("batches", &Batches { on: state == "on" })?,
            Self::EmergencyStop(cluster) => in_words(super::stop::emergency_stop(cluster)?),
            Self::Resume { cluster, force } => give(&cluster.client()?, &format!("resume{force}"), &())?,
            Self::FeederLimit { cluster, feeder, watts, force, .. } => give(
                &cluster.client()?,
                &format!("feeders/{feeder}/limit{force}"),
                &FeederLimit { limit_w: watts },
            )?,
            Self::DefaultLimit { cluster, limit, force } => {
                give(&cluster.client()?, &format!("default-limit{force}"), &limit)?
            }
            Self::LargestDevice { cluster, feeder, watts } => give(
                &cluster.client()?,
                &format!("feeders/{feeder}/largest-device"),
                &LargestDevice { largest_device_w: Some(watts) },
            )?,
            Self::Quorum { cluster, region, quorum } => {
                give(&cluster.client()?, &format!("regions/{region}/quorum"), &quorum)?
            }
            Self::Audit { cluster, json } => audit(&cluster.client()?, json)?,
            Self::RevokeToken { cluster, token } => give(
                &cluster.client()?,
                &format!("tokens/{}/revoke", token_id(&cluster, token.trim())?),
                &(),
            )?,
            Self::Enrol { cluster, file, force } => {
                let bytes =
                    std::fs::read(&file).with_context(|| format!("cannot read {}", file.display()))?;
                let sent = cluster.client()?.post(&format!("/v1/enrolment{force}"), "text/csv", &bytes);
                let Enrolled { from, enrolled, moved, revoked, unchanged, saved } =
                    sent.with_context(|| file.display().to_string())?;
                let counts =
                    format!("{enrolled} enrolled, {moved} moved, {revoked} revoked, {unchanged} unchanged");
                let unsaved =
                    "\nNOT YET SAVED by two gateways, so a restore may undo it. They save it once they run.";
                format!("{counts}, from {}.{}", moment::text(from), if saved { "" } else { unsaved })
            }
            Self::Node(node) => node.run()?,
        })
    }
}

impl Node {
    fn run(self) -> Result<String> {
        match self {
            Self::Add { dir, node, force } => {
                let info =
                    ClusterDir::open(&dir)?.spec.node(node).map(|spec| spec.info()).with_context(|| {
                        format!(
                            "{} has no {node}; add it to the cluster file, and run `nordlicht init`",
                            dir.display()
                        )
                    })?;
                // The map may list no aggregator that runs. The way is chosen first, since both together could act twice.
                let client = Client::open(&dir)?;
                let hears_leader = |index| {
                    client.only(index).nodes().is_ok_and(|it| it.nodes.iter().any(|node| node.leader))
                };
                if !(0..client.urls().len()).any(hears_leader) {
                    let done = by_coordinators(&dir, &Order::AddNode { node, info }, force.force);
                    return done.map(in_words).context("no aggregator answers that hears the coordinators");
                }
                let body = NewNode { peer: info.peer, public: info.public, site: info.site };
                Ok(give(&client, &format!("nodes/{node}/add{force}"), &body)?)
            }
            Self::Drain { cluster, node, force } => {
                Ok(give(&cluster.client()?, &format!("nodes/{node}/drain{force}"), &())?)
            }
            Self::Remove { cluster, node, wait_s, force } => {
                let (client, deadline) =
                    (cluster.client()?, Instant::now() + Duration::from_secs(wait_s.into()));
                give(&client, &format!("nodes/{node}/drain{force}"), &())?;
                let mut shown = String::new();
                loop {
                    match give(&client, &format!("nodes/{node}/remove{force}"), &()) {
                        Err(Error::Refused { status: 409, problem })
                            if Instant::now() < deadline && !problem.error.contains("--force") =>
                        {
                            let cause = problem.error.split(';').next().unwrap_or_default();
                            if cause != shown {
                                _ = writeln!(std::io::stderr(), "Waiting: {cause}.");
                                cause.clone_into(&mut shown);
                            }
                            std::thread::sleep(Duration::from_millis(500));
                        }
                        outcome => return outcome.with_context(|| format!("{node} is left draining")),
                    }
                }
            }
        }
    }
}

fn token_id(cluster: &Target, text: &str) -> Result<String> {
    if text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Ok(text.to_owned());
    }
    anyhow::ensure!(cluster.api.is_empty(), "with --api, give the token's id: 16 hexadecimal digits");
    // Nodes honour a former key until they restart.
    let dir = ClusterDir::open(&cluster.dir)?;
    let keys = [dir.token_signing_key()].into_iter().chain(dir.former_token_keys());
    let token = keys
        .map(|key| Token::verify(text, &key.verifying_key(), |_| false))
        .reduce(Result::or)
        .expect("there is a key");
    Ok(format!("{:016x}", token?.id))
}

fn audit(client: &Client, json: bool) -> Result<String> {
    let (mut entries, mut next) = (Vec::new(), Some(0));
    while let Some(after) = next {
        let page: AuditPage = client.get(&format!("/v1/audit?after={after}"))?;
        entries.extend(page.entries);
        next = page.next;
    }
    if json {
        return Ok(serde_json::to_string_pretty(&entries)?);
    }
    let lines =
        entries.iter().map(|e| format!("{}  {}  {}: {}", moment::text(e.time), e.token, e.who, e.order));
    Ok(if entries.is_empty() {
        "No order has been given.".to_owned()
    } else {
        lines.collect::<Vec<_>>().join("\n")
    })
}
