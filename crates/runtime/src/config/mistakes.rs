//! What a cluster file may say, and yet most likely doesn't mean. `init` takes it only with `--force`.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, ensure};
use nordlicht_core::message::lease::Voters;
use nordlicht_core::{NodeInfo, Role, Settings};
use unicode_normalization::UnicodeNormalization;

use super::{ArchiveConfig, ClusterSpec, NodeConfig, Retention};
use crate::ClusterDir;

/// systemd gives a unit 1 MB of credentials, which also hold a coordinator's nodes and secrets.
const MOST_FLEET_BYTES: usize = 900_000;

/// Only those that the configs in `dir` don't have yet.
pub fn refuse_mistakes(spec: &ClusterSpec, devices: Option<u64>, dir: Option<&Path>) -> Result<()> {
    let cluster = dir.and_then(ClusterDir::open_former);
    let config = |cluster: &ClusterDir| {
        cluster.spec.nodes.iter().find_map(|node| NodeConfig::load(&cluster.config_path(node.id)).ok())
    };
    let mut mistakes = if dir.is_some_and(ClusterDir::has_begun) { Vec::new() } else { spec.wrong_units() };
    let config = cluster.as_ref().and_then(config);
    mistakes.extend(spec.mistakes(devices, config.as_ref().map(|config| config.retention)));
    // Before a rebuild, only `admin/` may be left.
    let archive = config.map_or_else(|| cluster?.spec.archive, |config| config.archive);
    mistakes.extend(archive.and_then(|in_force| spec.leaves(&in_force)));
    ensure!(
        mistakes.is_empty(),
        "{}; if you mean it, run `nordlicht init` with --force",
        mistakes.join("; ")
    );
    Ok(())
}

impl ClusterSpec {
    /// The settings of a first start that an order would need force for.
    fn wrong_units(&self) -> Vec<String> {
        let limit = self.fleet.limit_w_per_device.filter(|it| !Settings::PLAUSIBLE_W_PER_DEVICE.contains(it));
        let limit = limit
            .map(|watts| format!("`limit_w_per_device` is in watts, and {watts} W is no limit for a home"));
        limit.into_iter().chain(self.droop.doubt().map(|doubt| format!("in [droop], {doubt}"))).collect()
    }

    /// The archive may have the only copy of old readings.
    fn leaves(&self, archive: &ArchiveConfig) -> Option<String> {
        let url = archive.url.trim_end_matches('/');
        let harm = match &self.archive {
            Some(new) if new.url.trim_end_matches('/') == url => return None,
            Some(new) => format!("any of its files that {} lacks would be reported as lost", new.url),
            None => "without [archive] its files can't be read".to_owned(),
        };
        Some(format!("the archive is at {url}, and {harm}"))
    }

    /// Only those that are new, if the cluster's nodes have configs with this retention.
    fn mistakes(&self, devices: Option<u64>, in_force: Option<Retention>) -> Vec<String> {
        let is_meant = |key: &str, bytes: u64| match in_force {
            _ if self.drill => true,
            Some(old) => {
                Some(bytes) == if key == "readings_bytes" { old.readings_bytes } else { old.history_bytes }
            }
            None => false,
        };
        let tiny =
            self.outlook(devices).tiny_limits.into_iter().filter(|(key, bytes)| !is_meant(key, *bytes));
        let mut mistakes = Vec::from_iter(tiny.map(|(key, bytes)| {
            format!("`{key}` is {bytes} bytes, which is under an hour of a fleet, and whatever is older is deleted")
        }));
        let fleet_bytes = toml::to_string(&self.fleet).map_or(0, |text| text.len());
        if in_force.is_none() && self.data_root.is_some() && fleet_bytes > MOST_FLEET_BYTES {
            mistakes.push(format!(
                "[fleet] takes {fleet_bytes} bytes of each coordinator's config, and systemd loads 1 MB at most; \
                 leave out `ids` and the devices, and add them with `nordlicht enrol`"
            ));
        }
        // A cluster that runs with these must still open, so they are no errors.
        let coordinators = self.with_role(Role::Coordinator).count();
        if in_force.is_none() && coordinators > Voters::MAX {
            mistakes.push(format!(
                "with {coordinators} coordinators, `node add` refuses every node; use at most {}",
                Voters::MAX
            ));
        }
        let long = self.nodes.iter().find(|node| node.site().len() > NodeInfo::MAX_SITE_BYTES);
        mistakes.extend(long.filter(|_| in_force.is_none()).map(|node| {
            format!(
                "the site of {} has over {} bytes, so `node add` refuses every node there",
                node.id,
                NodeInfo::MAX_SITE_BYTES
            )
        }));
        let mut sites = BTreeMap::new();
        mistakes.extend(self.nodes.iter().map(|node| node.site()).find_map(|site| {
            let other = sites.entry(words(&site)).or_insert_with(|| site.clone());
            (*other != site).then(|| {
                format!("{site:?} and {other:?} count as two sites, and could get both copies of a reading")
            })
        }));
        mistakes
    }
}

/// A name without its punctuation, case and typographic forms.
fn words(name: &str) -> Vec<String> {
    let plain = String::from_iter(name.nfkc()).to_lowercase();
    plain.split(|c: char| !c.is_alphanumeric()).filter(|word| !word.is_empty()).map(str::to_owned).collect()
}
