//! The rules of a cluster file that its types can't express.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;

use nordlicht_core::Role;
use nordlicht_core::settings::Droop;
use nordlicht_wire::{HORIZON_WINDOWS, WINDOW_MS};

use super::TunnelSpec;
use super::problem::{Problem, Table, require, require_file_name};
use super::{ClusterSpec, Fleet, NodeSpec, OPERATOR, Retention};
use crate::XdpConfig;

/// They are in every coordinator's config, and in one entry of the log.
const MAX_FOUNDING_IDS: usize = 1_000_000;
/// A seat's index has three bytes on the wire.
const MAX_FEEDER_SIZE: u32 = 1 << 24;

impl ClusterSpec {
    pub(crate) fn check(&self) -> Result<(), Problem> {
        Table::Fleet.blame(self.fleet.check())?;
        Table::Droop.blame(check_droop(self.droop))?;
        Table::Retention.blame(self.retention.check())?;
        Table::Archive.blame(self.archive.as_ref().map_or(Ok(()), |archive| archive.place().map(drop)))?;
        let (mut ids, mut owners, mut sites) = (BTreeSet::new(), BTreeMap::new(), BTreeMap::new());
        for (index, node) in self.nodes.iter().enumerate() {
            let (id, here) = (node.id, Table::Node(index));
            here.blame(node.check())?;
            here.blame(require(ids.insert(id), || format!("{id} is listed twice")))?;
            for address in [Some(node.peer), node.public].into_iter().flatten() {
                if let Some(other) = owners.insert(address, id) {
                    return here.blame(Err(format!("{id} uses {address}, which {other} has already")));
                }
            }
            let (site, plain) = (node.site(), |site: &str| site.trim().to_lowercase());
            let other = sites.entry(plain(&site)).or_insert_with(|| site.clone());
            here.blame(require(*other == site, || {
                format!("{site:?} and {other:?} would count as two sites, and could get both copies; spell them alike")
            }))?;
            here.blame(require(node.peer.is_ipv4() == self.nodes[0].peer.is_ipv4(), || {
                format!("{id} can't reach {}: `peer` must be all IPv4 or all IPv6", self.nodes[0].id)
            }))?;
        }
        for role in Role::ALL {
            let (count, name) = (self.with_role(role).count(), role.name());
            Table::Top.blame(require(count > 0, || format!("the cluster has no {name}")))?;
            Table::Top.blame(require(role != Role::Gateway || count > 1, || {
                "a reading is acked only once two gateways have it; add a second gateway".to_owned()
            }))?;
        }
        Table::Top.blame(require(self.data_root.as_ref().is_none_or(|root| root.is_absolute()), || {
            "`data_root` must be an absolute path".to_owned()
        }))?;
        for name in &self.api_names {
            Table::Top.blame(require(name.is_ascii(), || {
                format!("`api_names` must be DNS names in ASCII; write {name:?} in Punycode")
            }))?;
        }
        let mut names = BTreeSet::new();
        for (index, TunnelSpec { name, public, .. }) in self.tunnels.iter().enumerate() {
            let here = Table::Tunnel(index);
            here.blame(require_file_name(name))?;
            here.blame(require(names.insert(name), || format!("tunnel {name} is listed twice")))?;
            here.blame(require(!public.ip().is_unspecified() && public.port() != 0, || {
                format!("devices can't call tunnel {name} at {public}; put that in `listen`")
            }))?;
        }
        let mut names = BTreeSet::new();
        for (index, concentrator) in self.concentrators.iter().enumerate() {
            let (name, here) = (&concentrator.name, Table::Concentrator(index));
            here.blame(concentrator.check())?;
            here.blame(require(names.insert(name), || format!("concentrator {name} is listed twice")))?;
            for node in self.with_role(Role::Gateway).chain(self.with_role(Role::Relay)) {
                here.blame(require(node.public.is_some_and(|to| concentrator.may_forward_to(to)), || {
                    format!("`servers` of concentrator {name} leaves out the `public` address of {}", node.id)
                }))?;
            }
        }
        Ok(())
    }
}

impl NodeSpec {
    pub fn check(&self) -> Result<(), String> {
        let id = self.id;
        require(![OPERATOR, Role::Gateway.node(u16::MAX)].contains(&id), || {
            format!("the name {id} is reserved")
        })?;
        require(!self.site().contains(char::is_control), || {
            format!("the site of {id} has a control character")
        })?;
        let reachable = |address: SocketAddr| {
            require(!address.ip().is_unspecified() && address.port() != 0, || {
                format!("others can't reach {id} at {address}; give a real address and port")
            })
        };
        reachable(self.peer)?;
        if let Some(XdpConfig { queues, .. }) = &self.xdp {
            require(matches!(id.role, Role::Relay | Role::Gateway), || {
                format!("{id} sends nothing to devices; remove `xdp`")
            })?;
            let are_distinct = BTreeSet::from_iter(queues).len() == queues.len();
            require(!queues.is_empty() && are_distinct, || {
                format!("the `xdp` of {id} needs one or more `queues`, each once, such as [0, 1]")
            })?;
        }
        match (id.role, self.public) {
            (Role::Controller | Role::Coordinator, public) => {
                require(public.or(self.listen).is_none(), || {
                    format!("{id} has no clients; remove `public` and `listen`")
                })
            }
            (_, Some(public)) => reachable(public),
            (_, None) => Err(format!("{id} needs `public`, the address at which its clients reach it")),
        }
    }
}

impl Fleet {
    pub(super) fn check(&self) -> Result<(), String> {
        let (regions, feeders) = (self.regions, self.feeders);
        require((1..=feeders).contains(&regions), || {
            format!("`regions` ({regions}) must be from 1 to `feeders` ({feeders})")
        })?;
        require(self.devices.is_none() || self.sizes.is_none(), || {
            "give `devices` or `sizes`, not both".into()
        })?;
        let sizes = self.feeder_sizes();
        require(sizes.len() == usize::from(feeders), || {
            format!("`sizes` has {} entries for {feeders} feeders", sizes.len())
        })?;
        require(sizes.iter().all(|&size| size <= MAX_FEEDER_SIZE), || {
            format!("a feeder has at most {MAX_FEEDER_SIZE} devices")
        })?;
        require(sizes.iter().try_fold(0u32, |sum, &size| sum.checked_add(size)).is_some(), || {
            format!("a fleet has at most {} devices", u32::MAX)
        })?;
        if let Some(ids) = &self.ids {
            let (devices, distinct) =
                (sizes.iter().sum::<u32>() as usize, ids.iter().collect::<BTreeSet<_>>().len());
            require(devices <= MAX_FOUNDING_IDS, || {
                format!("`ids` lists at most {MAX_FOUNDING_IDS} devices; add more with `nordlicht enrol`")
            })?;
            require(ids.len() == devices && distinct == devices, || {
                format!("`ids` has {} entries, {distinct} of them distinct, for {devices} devices", ids.len())
            })?;
        }
        for (feeder, &watts) in &self.largest_device_w {
            require(feeder.parse::<u16>().is_ok(), || {
                format!("the keys of `largest_device_w` are the numbers of feeders, and not {feeder:?}")
            })?;
            let checked = nordlicht_core::safeguards::Safeguards::check_rating(watts);
            require(checked.is_ok(), || checked.clone().unwrap_err())?;
        }
        require(self.limit_w_per_device != Some(0), || "`limit_w_per_device` must be above 0".into())
    }
}

impl Retention {
    pub(super) fn check(&self) -> Result<(), String> {
        let horizon_s = HORIZON_WINDOWS * WINDOW_MS / 1000;
        let limits = [
            ("readings_age_s", self.readings_age_s),
            ("readings_bytes", self.readings_bytes),
            ("history_bytes", self.history_bytes),
            ("windows_age_s", self.windows_age_s),
            ("seconds_age_s", self.seconds_age_s),
            ("minutes_age_s", self.minutes_age_s),
            ("commands_age_s", self.commands_age_s),
        ];
        limits.into_iter().try_for_each(|(key, limit)| {
            let least = if key.ends_with("_s") { horizon_s } else { 1 };
            require(limit.is_none_or(|limit| limit >= least), || {
                format!("`{key}` must be at least {least}, since readings may come {horizon_s} s late")
            })
        })
    }
}

fn check_droop(Droop { deadband_mhz, full_mhz }: Droop) -> Result<(), String> {
    require(full_mhz > deadband_mhz, || {
        format!("`full_mhz` ({full_mhz}) must exceed `deadband_mhz` ({deadband_mhz})")
    })
}
