//! This crate's subcommands.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anstream::{eprintln, println};
use anyhow::{Context, Result, anyhow};
use nordlicht_core::message::member::Place;
use nordlicht_wire::{DeviceId, KeyList};

use crate::config::refuse_mistakes;
use crate::files::Source;
use crate::{
    ClusterDir, ClusterSpec, ConcentratorConfig, FactoryKeys, NodeConfig, NodeSpec, Rotated, RotationStep,
    provision,
};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Make every node's config and keys from a cluster file. Run it again to add nodes.
    Init {
        cluster_file: PathBuf,
        #[arg(long)]
        dir: PathBuf,
        // Gains cluster files that are meant but unusual; nothing to measure. Off, since `readings_bytes = 22`,
        // meant as GB, deletes sealed files within seconds. Turn it on after a refusal whose reason you have
        // checked. See journal/bugs/tiny-size-limit.md.
        /// Take the file even if it looks like a mistake.
        #[arg(long)]
        force: bool,
    },
    /// Work with config files.
    #[command(subcommand)]
    Config(Config),
    /// Replace keys of a cluster. It says which nodes must then restart or reload.
    Rotate {
        keys: Rotated,
        #[arg(long)]
        dir: PathBuf,
        // Gains more than 16 rotations of the devices' keys; nothing to measure. Off, since a device whose spares are
        // used up would be shut out. Turn it on once all have been flashed again. See journal/spare-keys.md.
        /// Every device has been flashed within the last 15 rotations of the devices' keys
        #[arg(long)]
        reflashed: bool,
        // Gains a rotation of tokens while a node is down; nothing to measure. Off, since that node may then take no
        // token. Turn it on for a stolen key, and hand the node its files. See journal/bugs/missed-token-rotations-lock-node.md.
        /// Rotate tokens although some aggregators or coordinators don't answer
        #[arg(long)]
        force: bool,
    },
    /// Print what a factory flashes into devices, one line of JSON for each.
    DeviceKeys {
        #[arg(long)]
        dir: PathBuf,
        /// Device ids, or inclusive ranges such as 100-199.
        #[arg(required = true, value_name = "ID", value_parser = id_range)]
        ids: Vec<(DeviceId, DeviceId)>,
    },
}

#[derive(clap::Subcommand)]
pub enum Config {
    /// Check cluster files, and the configs of nodes (with their secrets) or concentrators.
    Check {
        #[arg(required = true)]
        files: Vec<PathBuf>,
        /// The size of the fleet, to size disks, cores and links [default: those of [fleet], or 1,700 a feeder]
        #[arg(long)]
        devices: Option<u64>,
    },
}

impl Command {
    /// `may_forget_token_key` asks the nodes, with or without force, before a rotation of tokens.
    pub fn run(self, may_forget_token_key: fn(ClusterDir, bool) -> Result<()>) -> Result<ExitCode> {
        match self {
            Self::Init { cluster_file, dir, force } => {
                let spec = ClusterSpec::load(&cluster_file)?;
                let old = ClusterDir::open_former(&dir);
                if !force {
                    refuse_mistakes(&spec, None, Some(&dir))?;
                    old.iter().try_for_each(ClusterDir::require_same_master_keys)?;
                }
                let moved: Vec<_> = spec.nodes.iter().filter_map(|node| readdressed(&dir, node)).collect();
                let before = old.map(|it| it.announced_files()).transpose()?;
                let cluster = provision(&spec, &dir)?;
                let outlook = spec.outlook(None);
                [moved, outlook.faults, outlook.warnings]
                    .concat()
                    .iter()
                    .for_each(|it| eprintln!("warning: {it}"));
                for node in &cluster.spec.nodes {
                    println!("{:<16}{}", node.id.to_string(), cluster.config_path(node.id).display());
                }
                for ConcentratorConfig { name, .. } in &cluster.spec.concentrators {
                    println!("{:<16}{}", "concentrator", cluster.concentrator_path(name).display());
                }
                for tunnel in &cluster.spec.tunnels {
                    println!("{:<16}{}", "tunnel", cluster.tunnel_path(&tunnel.name).display());
                }
                before.iter().try_for_each(|before| print(&changes(before, &cluster)))?;
                cluster.note_announced();
                println!("Back up {}, and keep it off the nodes.", cluster.path.join("admin").display());
            }
            Self::Config(Config::Check { files, devices }) => {
                for file in files {
                    println!("{}: {}", file.display(), check(&file, devices)?);
                }
            }
            Self::Rotate { keys, dir, reflashed, force } => {
                anyhow::ensure!(
                    reflashed
                        || !matches!(keys, Rotated::Devices)
                        || !ClusterDir::open(&dir)?.has_used_up_spares(),
                    "a device has keys for 16 rotations; flash the oldest again, and give --reflashed"
                );
                if matches!(keys, Rotated::Tokens) {
                    may_forget_token_key(ClusterDir::open(&dir)?, force)?;
                }
                ClusterDir::rotate(&dir, keys, |step| print(&instructions(keys, step)))?;
            }
            Self::DeviceKeys { dir, ids } => print_device_keys(&ClusterDir::open(&dir)?, &ids)?,
        }
        Ok(ExitCode::SUCCESS)
    }
}

/// For what the operator must have read before the tool goes on, unless the reader has chosen to leave.
fn print(text: &str) -> Result<()> {
    match std::io::stdout().write_all(format!("{text}\n").as_bytes()) {
        Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
        written => written.context("cannot print"),
    }
}

fn changes(before: &BTreeMap<PathBuf, toml::Table>, cluster: &ClusterDir) -> String {
    let mut after = cluster.servers_files();
    after.retain(|path, now| before.get(path) != Some(now));
    let lines = after.iter().map(|(path, now)| {
        let then = match before.get(path).map(|old| crate::reload::needing_restart(old, now)) {
            None => "start it",
            // Only a tunnel has `tls`, and it reloads its servers.
            Some(names) if names.is_empty() || names == "servers" && now.contains_key("tls") => {
                "send it SIGHUP"
            }
            Some(_) => "restart it",
        };
        format!("Changed {}: copy it to its server, and {then}.", path.display())
    });
    if after.is_empty() {
        "No server's file has changed.".to_owned()
    } else {
        Vec::from_iter(lines).join("\n")
    }
}

/// Compares a node with the config that it has so far.
fn readdressed(dir: &Path, node: &NodeSpec) -> Option<String> {
    let old = NodeConfig::load(&ClusterDir::open_former(dir)?.config_path(node.id)).ok()?.info();
    let (id, new) = (node.id, node.info());
    (old != new).then(|| {
        format!(
            "{id} moves from {} to {}. If the cluster has been started, stop the node, run `nordlicht node add {id}`, and \
             start it with its new config",
            Place::of(&old),
            Place::of(&new)
        )
    })
}

fn check(file: &Path, devices: Option<u64>) -> Result<String> {
    let keys: toml::Table = Source::read(file)?.parse()?;
    let has_any = |names: [&str; 2]| names.iter().any(|name| keys.contains_key(*name));
    Ok(if has_any(["id", "secrets_file"]) {
        let config = NodeConfig::load(file)?;
        let link = &config.secrets.link;
        let accepted: Vec<_> = link.accepts.iter().map(|keys| keys.generation).collect();
        let drill = if config.drill.is_some() { "; set up for drills" } else { "" };
        format!("valid for {}; speaks link keys {}, accepts {accepted:?}{drill}", config.id, link.speaks)
    } else if keys.contains_key("tls") {
        format!("valid for a tunnel on {}", crate::TunnelConfig::load(file)?.listen)
    } else if has_any(["name", "servers"]) {
        format!("valid for concentrator {}", ConcentratorConfig::load(file)?.name)
    } else {
        let spec = ClusterSpec::load(file)?;
        refuse_mistakes(&spec, devices, file.parent()).with_context(|| file.display().to_string())?;
        let outlook = spec.outlook(devices);
        outlook.warnings.iter().for_each(|warning| eprintln!("warning: {}: {warning}", file.display()));
        if !outlook.faults.is_empty() {
            return Err(anyhow!(
                "{}: {}; spread them over the sites",
                file.display(),
                outlook.faults.join("; ")
            ));
        }
        format!("a valid cluster of {} nodes\n  {}", spec.nodes.len(), outlook.notes.join("\n  "))
    })
}

fn instructions(keys: Rotated, step: RotationStep) -> String {
    let again = "When all have restarted, and not before, run this command again.";
    let (done, nodes, then) = match keys {
        Rotated::Links => match step {
            RotationStep::Accept => ("Step 1 of 3: nodes accept the new keys too.", "node", again),
            RotationStep::Speak => ("Step 2 of 3: nodes speak with the new keys.", "node", again),
            RotationStep::Retire => {
                ("Step 3 of 3: nodes refuse the old keys.", "node", "That ends the rotation.")
            }
        },
        Rotated::Command => match step {
            RotationStep::Accept => (
                "Step 1 of 3: devices accept a new command key too.",
                "relay",
                "Run this command again when relay_hellos_with_old_keys has stopped rising.",
            ),
            RotationStep::Speak => ("Step 2 of 3: controllers sign with the new key.", "controller", again),
            RotationStep::Retire => (
                "Step 3 of 3: devices refuse the old key.",
                "relay",
                "That ends the rotation. Back up admin/ again.",
            ),
        },
        Rotated::Devices => match step {
            RotationStep::Accept => {
                ("Step 1 of 3: servers accept the devices' next keys too.", "gateway and relay", again)
            }
            RotationStep::Speak => (
                "Step 2 of 3: relays tell devices to change to their next keys.",
                "relay",
                "Run this command again when `nordlicht status` shows that the running devices have changed.",
            ),
            RotationStep::Retire => (
                "Step 3 of 3: servers refuse the old keys. A device that was off changes when it starts.",
                "gateway and relay",
                "That ends the rotation. Back up admin/ again.",
            ),
        },
        Rotated::Tokens => (
            "There is a new token key.",
            "aggregator and coordinator",
            "Hand out new tokens first: they work before and after a restart, and old ones only before.",
        ),
        Rotated::Api => {
            if step == RotationStep::Retire {
                return "Step 2 of 2: the subcommands no longer trust the old API authority. No key has changed.\n\
                           Take it away from other clients too."
                    .to_owned();
            }
            (
                "Step 1 of 2: there is a new API authority.",
                "aggregator",
                "Other clients need the new api-ca.pem, beside the old until all have restarted. Then run this \
                 command again; after a theft, do so at once. Otherwise the old one is trusted for a day.",
            )
        }
    };
    let reload = if matches!(keys, Rotated::Links | Rotated::Api) { " SIGHUP does as well." } else { "" };
    format!("{done}\nCopy secrets.toml to each {nodes} and restart it, one at a time.{reload}\n{then}")
}

fn print_device_keys(cluster: &ClusterDir, ids: &[(DeviceId, DeviceId)]) -> Result<()> {
    let (command, relays) = (hex::encode(cluster.command_public_key()), cluster.relay_addresses());
    let FactoryKeys { root, list, masters } = cluster.factory_keys()?;
    let generation = KeyList::generation(list.number());
    let (root, list) = (hex::encode(root), hex::encode(list.0));
    let tunnels = Vec::from_iter(cluster.spec.tunnels.iter().map(|tunnel| tunnel.public.to_string()));
    let tunnel_authority = cluster.tunnel_authority_pem()?;
    let mut out = BufWriter::new(std::io::stdout().lock());
    let mut print = || {
        for id in ids.iter().flat_map(|&(first, last)| first..=last) {
            let keys = Vec::from_iter(masters.iter().flatten().map(|master| master.device_key(id).0));
            let mut line = serde_json::json!({
                "id": id,
                "generation": generation,
                "telemetry_key": hex::encode(keys[0]),
                "control_key": hex::encode(keys[1]),
                "spare_keys": hex::encode(keys[2..].as_flattened()),
                "command_public_key": command,
                "root_public_key": root,
                "key_list": list,
                "relays": relays,
            });
            if !tunnels.is_empty() {
                line["tunnels"] = tunnels[..].into();
                line["tunnel_name"] = cluster.tunnel_name().into();
                line["tunnel_authority"] = tunnel_authority[..].into();
            }
            writeln!(out, "{line}")?;
        }
        out.flush()
    };
    match print() {
        Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

fn id_range(text: &str) -> Result<(DeviceId, DeviceId)> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    match (first.parse(), last.parse()) {
        (Ok(first), Ok(last)) if first <= last => Ok((first, last)),
        _ => Err(anyhow!("write a number up to {}, or a rising range such as 100-199", DeviceId::MAX)),
    }
}
