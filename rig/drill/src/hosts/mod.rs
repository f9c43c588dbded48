//! One drill on several machines.
//!
//! `prepare` writes the scenario, the placement and fresh keys into a folder. From its copy each host makes the
//! same cluster folder, and plays its own part. `collect` joins the records.

mod clock;
mod collect;
pub mod crew;
mod file;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::Path;
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
pub use collect::collect;
use nordlicht_record::past::{History, Unsealed};
use nordlicht_runtime::{ClusterDir, provision, random};
use serde::{Deserialize, Serialize};

use self::crew::Crew;
use self::file::Hosts;
use crate::options::DrillOptions;
use crate::play::{self, Folders, Script, Setup};
use crate::rig::{self, Interrupt};

const PREPARED: &str = "drill.json";
/// Where a cluster folder has its root keys.
const ROOT_KEYS: &str = "admin/keys.toml";

#[derive(Serialize, Deserialize)]
struct Prepared {
    /// The release that wrote it. All hosts must run the same.
    version: String,
    script: Script,
    hosts: Hosts,
    history: Option<History>,
    unsealed: Option<Unsealed>,
    crew_key: [u8; 32],
    root_keys: String,
}

pub fn prepare(scenario: &Path, hosts: &Path, out: &Path) -> Result<ExitCode> {
    let script = Script::load(scenario)?;
    let hosts = Hosts::load(hosts, &script.scenario)?;
    // Names may resolve only on the hosts themselves, and keys don't depend on addresses.
    let scratch = tempfile::tempdir()?;
    provision(&rig::loopback_spec(&script.scenario)?, scratch.path())?;
    let root_keys = fs::read_to_string(scratch.path().join(ROOT_KEYS))?;
    let history = play::past::until_now(&script.scenario)?;
    let unsealed = play::past::unsealed::until_now(&script.scenario)?;
    let prepared = Prepared {
        version: env!("CARGO_PKG_VERSION").into(),
        script,
        hosts,
        history,
        unsealed,
        crew_key: random(),
        root_keys,
    };
    write_private(&out.join(PREPARED), &serde_json::to_string(&prepared)?)?;

    println!("Copy {} to every host, and run on each:", out.display());
    for part in prepared.hosts.parts(&prepared.script.scenario) {
        println!("  nordlicht drill {} --host {} --out DIR", out.display(), part.host);
    }
    Ok(ExitCode::SUCCESS)
}

pub fn play(options: &DrillOptions, host: &str) -> Result<ExitCode> {
    let path = options.scenario.join(PREPARED);
    let hint = || {
        format!("cannot read {}; with --host, give the folder that `nordlicht prepare` made", path.display())
    };
    let Prepared { version, script, hosts, history, unsealed, crew_key, root_keys } =
        serde_json::from_slice(&fs::read(&path).with_context(hint)?).with_context(hint)?;
    ensure!(
        version == env!("CARGO_PKG_VERSION"),
        "{} is from nordlicht {version}; prepare it again",
        path.display()
    );
    let parts = hosts.parts(&script.scenario);
    let names: Vec<_> = parts.iter().map(|part| &part.host).collect();
    let me = names
        .iter()
        .position(|name| *name == host)
        .with_context(|| format!("the drill has no host {host:?}, only {names:?}"))?;
    let machine = parts[me].machine(&script)?;
    let addresses = hosts.resolve()?;

    let interrupt = Interrupt::catch()?;
    let crew = Crew::join(me, addresses.crew(0), addresses.crew(me), crew_key)?;
    let rejoins = me > 0 && crew.meet(&interrupt)? >= crew::Cue::Play;
    let folders = Folders::claim(options, &blake3::hash(&crew_key).to_hex(), rejoins)?;
    if !ClusterDir::exists(&folders.cluster) {
        write_private(&folders.cluster.join(ROOT_KEYS), &root_keys)?;
        provision(&addresses.spec(&script.scenario), &folders.cluster)?;
        if rejoins {
            // A replaced machine's nodes come back with empty disks, and must not found a cluster.
            let cluster = ClusterDir::open(&folders.cluster)?;
            parts[me].nodes.iter().try_for_each(|&node| play::empty_disk(&cluster.data_path(node)))?;
        }
    }
    let cluster = ClusterDir::open(&folders.cluster)?;
    play::play(&Setup {
        script: &script,
        parts: &parts,
        me,
        machine,
        history,
        unsealed,
        crew,
        cluster,
        folders: &folders,
        options,
        interrupt,
    })
}

fn write_private(path: &Path, text: &str) -> Result<()> {
    let write = || {
        fs::DirBuilder::new().recursive(true).mode(0o700).create(path.with_file_name(""))?;
        let mut file = File::options().write(true).create(true).truncate(true).mode(0o600).open(path)?;
        file.write_all(text.as_bytes())?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
