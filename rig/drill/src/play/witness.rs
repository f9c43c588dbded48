//! Follows the lines in which this host's coordinators note their grants and elections, and its controllers
//! their commands.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, SeekFrom};
use std::path::PathBuf;

use anyhow::{Context, Result};
use nordlicht_core::{NodeId, Role};
use nordlicht_record::Micros;
use nordlicht_record::servers::{Grant, Signed};
use nordlicht_runtime::ClusterDir;
use nordlicht_wire::RegionId;
use serde::Deserialize;

use crate::rig::view::View;

#[derive(Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
enum Line {
    Grant { t_us: Micros, region: RegionId, epoch: u64, holder: String, holder_boot: u64, majority: usize },
    Leader { t_us: Micros },
    Signed { t_us: Micros, region: RegionId, epoch: u64, seq: u64 },
}

pub struct Witnesses {
    host: String,
    /// Each file, and how much of it has been read.
    files: Vec<(NodeId, PathBuf, u64)>,
    granted_by: BTreeMap<(RegionId, u64, u16, u64), BTreeSet<u16>>,
    pub grants: Vec<Grant>,
    pub signed: Vec<Signed>,
}

impl Witnesses {
    /// Lines that are there already are from before the host was started again, perhaps on another clock.
    pub fn follow(cluster: &ClusterDir, nodes: &[NodeId], host: &str) -> Self {
        let follow = |&node: &NodeId| {
            let path = cluster.drill_control(node).witness_path();
            let length = std::fs::metadata(&path).map_or(0, |metadata| metadata.len());
            (node, path, length)
        };
        let files = nodes
            .iter()
            .filter(|node| matches!(node.role, Role::Coordinator | Role::Controller))
            .map(follow)
            .collect();
        Self {
            host: host.to_owned(),
            files,
            granted_by: BTreeMap::new(),
            grants: Vec::new(),
            signed: Vec::new(),
        }
    }

    pub fn read(&mut self, view: &mut View) -> Result<()> {
        for (node, path, offset) in &mut self.files {
            // A node that has witnessed nothing has no file.
            let Ok(mut file) = File::open(&*path) else { continue };
            file.seek(SeekFrom::Start(*offset))?;
            let (mut lines, mut line) = (BufReader::new(file), Vec::new());
            while lines
                .read_until(b'\n', &mut line)
                .with_context(|| format!("cannot read {}", path.display()))?
                > 0
                && line.ends_with(b"\n")
            {
                *offset += line.len() as u64;
                // Lines about other events are not for the drill.
                match serde_json::from_slice(&std::mem::take(&mut line)) {
                    Ok(Line::Grant { t_us, region, epoch, holder, holder_boot: boot, majority }) => {
                        let (controller, coordinator) = (holder.parse::<NodeId>()?.index, node.index);
                        let granted_by =
                            self.granted_by.entry((region, epoch, controller, boot)).or_default();
                        granted_by.insert(coordinator);
                        if granted_by.len() >= majority {
                            view.on_lease(region, epoch, controller);
                        }
                        self.grants.push(Grant {
                            host: self.host.clone(),
                            at_us: t_us,
                            coordinator,
                            region,
                            epoch,
                            controller,
                            boot,
                        });
                    }
                    Ok(Line::Leader { t_us }) => view.on_leader(t_us, *node),
                    Ok(Line::Signed { t_us: at_us, region, epoch, seq }) => {
                        self.signed.push(Signed { host: self.host.clone(), at_us, region, epoch, seq });
                    }
                    Err(_) => {}
                }
            }
        }
        Ok(())
    }
}
