//! What `drill` and `up` share: a cluster's processes and a simulator, on this machine.

pub mod machine;
pub mod process;
pub mod simulator;
pub mod view;

use std::fs::{File, TryLockError};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use nordlicht_core::settings::Droop;
use nordlicht_runtime::{ArchiveConfig, ClusterSpec, Counts, Fleet, NodeSpec, Retention};
use nordlicht_scenario::{Ids, Law, Scenario};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

/// The cluster that a scenario asks for, on free loopback ports.
pub fn loopback_spec(scenario: &Scenario) -> Result<ClusterSpec> {
    let nordlicht_scenario::Cluster { gateways, aggregators, controllers, relays, coordinators, .. } =
        scenario.cluster;
    let counts = Counts { gateways, aggregators, controllers, relays, coordinators };
    Ok(spec(scenario, ClusterSpec::loopback(counts, fleet(scenario))?.nodes))
}

/// If the scenario has sites, they replace those of `nodes`.
pub fn spec(scenario: &Scenario, mut nodes: Vec<NodeSpec>) -> ClusterSpec {
    for node in nodes.iter_mut().filter(|_| scenario.cluster.sites > 1) {
        node.site = Some(format!("site-{}", scenario.cluster.site(node.id)));
    }
    let Law { deadband_mhz, full_mhz } = scenario.grid.law(0);
    ClusterSpec {
        data_root: None,
        api_names: Vec::new(),
        drill: false,
        repair_after_s: scenario.repair_after_s.map(|seconds| seconds.ceil() as u64),
        fleet: fleet(scenario),
        droop: Droop { deadband_mhz, full_mhz },
        retention: Retention { readings_age_s: scenario.retention_s, ..Retention::default() },
        archive: None,
        nodes,
        concentrators: Vec::new(),
        tunnels: Vec::new(),
        api_certificate: None,
    }
}

/// Whether the fleet is enrolled once the cluster is up. One with a past must have been there from the start.
pub fn enrols(scenario: &Scenario) -> bool {
    scenario.fleet.ids == Ids::Scattered && scenario.history.is_none() && scenario.unsealed.is_none()
}

/// With the wrappers that carry out faults, and with the archive that the environment names, if any.
pub fn for_drill(spec: ClusterSpec) -> ClusterSpec {
    let url = std::env::var("NORDLICHT_ARCHIVE_URL").ok().filter(|url| !url.is_empty());
    ClusterSpec { drill: true, archive: url.map(ArchiveConfig::at), ..spec }
}

fn fleet(scenario: &Scenario) -> Fleet {
    let fleet = &scenario.fleet;
    if enrols(scenario) {
        return Fleet::numbered(vec![0; fleet.feeders.len()], fleet.regions);
    }
    let ids =
        (fleet.ids == Ids::Scattered).then(|| (0..fleet.devices).map(|device| fleet.id(device)).collect());
    Fleet { ids, ..Fleet::numbered(fleet.sizes(), fleet.regions) }
}

/// Keeps a second `drill` or `up` out of the folder, for as long as the returned file is open.
pub fn lock(path: &Path) -> Result<File> {
    let folder = path.parent().context("a lock needs a folder")?;
    std::fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;
    let file = File::options().create(true).truncate(false).write(true).open(path);
    let file = file.with_context(|| format!("cannot write in {}", folder.display()))?;
    match file.try_lock() {
        Ok(()) => Ok(file),
        Err(TryLockError::WouldBlock) => bail!("another nordlicht is using {}", folder.display()),
        Err(TryLockError::Error(error)) => {
            Err(error).with_context(|| format!("cannot lock {}", path.display()))
        }
    }
}

/// Notices Ctrl-C, SIGTERM and a closed terminal, so that there is time to clean up.
pub struct Interrupt(Arc<AtomicUsize>);

impl Interrupt {
    pub fn catch() -> Result<Self> {
        let caught = Arc::new(AtomicUsize::new(0));
        for signal in [SIGINT, SIGTERM, SIGHUP] {
            signal_hook::flag::register_usize(signal, caught.clone(), signal as usize)?;
        }
        Ok(Self(caught))
    }

    pub fn signal(&self) -> Option<u8> {
        Some(self.0.load(Relaxed) as u8).filter(|&signal| signal != 0)
    }
}

/// The cores that this process may use.
pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
