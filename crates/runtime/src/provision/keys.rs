//! The root keys, and which of them each node gets.

use std::collections::BTreeMap;

use anyhow::{Context, Result, ensure};
use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{KeyList, MasterKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use super::certificates::{LinkAuthority, api_authority, api_certificate};
use crate::config::{ElderKey, Key32, LinkGeneration, LinkSecrets, OPERATOR};
use crate::{ApiTls, ArchiveKey, ClusterSpec, Secrets};

/// So many times a device's keys can be replaced before it must be flashed again. Each takes 32 bytes of its flash.
const SPARE_GENERATIONS: u8 = 16;
pub const FORMER_TOKEN_KEYS: usize = 2;
const FORMER_AUTHORITY_S: u64 = 86_400;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootKeys {
    /// What data folders call the cluster. A folder made by 0.2 has none until it is next written.
    pub cluster: Option<String>,
    /// The master keys of generation 0.
    telemetry: Key32,
    control: Key32,
    /// The last step of a rotation of the devices' keys, until that has ended.
    devices_step: Option<RotationStep>,
    pub command: Key32,
    pub token: Key32,
    /// Newest first. New tokens are signed with these too, for the nodes that have not been restarted yet.
    #[serde(default)]
    pub former_tokens: Vec<Key32>,
    /// A folder made by 0.1.0 has none until it is next written.
    pub key_list: Option<ListKeys>,
    /// Every node ever provisioned, oldest first. The order decides how two nodes derive their key.
    seniority: Vec<String>,
    /// The steps that have been taken here, and that a failure has kept from the nodes' files or from the operator.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub unfinished: BTreeMap<String, RotationStep>,
    link_speaks: u16,
    /// Oldest first.
    link_roots: Vec<LinkRoot>,
    /// It rises when a tunnel is removed.
    #[serde(default, skip_serializing_if = "is_zero")]
    pub tunnel_generation: u32,
    pub archive: Option<ArchiveKey>,
    /// What gateways get in its place, so that the store can deny them listing and deleting.
    gateways_archive: Option<ArchiveKey>,
    pub api_authority: ApiTls,
    api_certificates: BTreeMap<String, ApiCertificate>,
    /// The subcommands trust these for a while, since aggregators keep their certificates until they restart.
    #[serde(default)]
    former_api_authorities: Vec<FormerAuthority>,
}

/// What the list of command keys is made from, besides the command key itself.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ListKeys {
    pub root: Key32,
    number: u16,
    /// During a rotation: the key that controllers will sign with, or the one that they have signed with.
    next: Option<Key32>,
    retiring: Option<Key32>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct LinkRoot {
    generation: u16,
    root: Key32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ApiCertificate {
    names: Vec<String>,
    tls: ApiTls,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct FormerAuthority {
    certificate: String,
    /// In seconds since 1970.
    until_s: u64,
}

/// What devices are flashed from.
pub struct FactoryKeys {
    /// It checks key lists.
    pub root: VerifyingKey,
    pub list: KeyList,
    /// The telemetry and control master keys of the list's generation, and of each spare one.
    pub masters: Vec<[MasterKey; 2]>,
}

/// Those at two neighbouring steps understand each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RotationStep {
    /// The new keys are accepted, and the old still used.
    Accept,
    /// The new keys are used, and the old still accepted.
    Speak,
    /// The old keys are gone.
    Retire,
}

impl RootKeys {
    pub fn generate() -> Result<Self> {
        Ok(Self {
            cluster: None,
            tunnel_generation: 0,
            archive: None,
            gateways_archive: None,
            unfinished: BTreeMap::new(),
            former_tokens: Vec::new(),
            former_api_authorities: Vec::new(),
            telemetry: Key32::random(),
            control: Key32::random(),
            devices_step: None,
            command: Key32::random(),
            token: Key32::random(),
            key_list: None,
            seniority: Vec::new(),
            link_speaks: 1,
            link_roots: vec![LinkRoot { generation: 1, root: Key32::random() }],
            api_authority: api_authority()?,
            api_certificates: BTreeMap::new(),
        })
    }

    /// Takes the archive's access keys from the environment, if it has any.
    pub fn take_archive_keys(&mut self, spec: &ClusterSpec) -> Result<()> {
        if spec.archive.as_ref().is_some_and(|archive| archive.key_from_environment) {
            (self.archive, self.gateways_archive) = (None, None);
        } else if spec.archive.is_some() {
            let variables = ArchiveKey::VARIABLES;
            let key = ArchiveKey::in_environment(variables)?.or(self.archive.clone());
            let gateways_key = ArchiveKey::in_environment(ArchiveKey::GATEWAY_VARIABLES)?;
            // Keeping theirs would let a rehearsal write, and dropping it would let them delete.
            ensure!(
                key == self.archive || gateways_key.is_some() || self.gateways_archive.is_none(),
                "the gateways have an archive key of their own; set {} too, to a new key or the same",
                ArchiveKey::GATEWAY_VARIABLES.join(" and ")
            );
            self.archive = Some(key.with_context(|| {
                format!("the archive needs an access key; set both {}", variables.join(" and "))
            })?);
            // A key of their own keeps a stolen gateway from listing or deleting the archive; nothing to measure.
            // Off, since only the store's owner can make that key. Set it wherever the store has policies. See
            // journal/bugs/stolen-node-powers.md.
            self.gateways_archive = gateways_key.or(self.gateways_archive.take());
        }
        Ok(())
    }

    /// Notes the nodes that are new, and certifies the aggregators whose names are.
    pub fn admit(&mut self, spec: &ClusterSpec) -> Result<()> {
        self.list_keys();
        if self.cluster.is_none() {
            self.cluster = Some(self.link_secrets(OPERATOR)?.cluster_name());
        }
        for node in &spec.nodes {
            let id = node.id.to_string();
            if !self.seniority.contains(&id) {
                self.seniority.push(id.clone());
            }
            if let (Role::Aggregator, Some(public)) = (node.id.role, node.public) {
                let names = [&[public.ip().to_string()], &spec.api_names[..]].concat();
                if self.api_certificates.get(&id).is_none_or(|kept| kept.names != names) {
                    let tls = api_certificate(&self.api_authority, names.clone())?;
                    self.api_certificates.insert(id, ApiCertificate { names, tls });
                }
            }
        }
        Ok(())
    }

    pub fn rotate_links(&mut self, seed: &str) -> Result<RotationStep> {
        Ok(match &self.link_roots[..] {
            [old, new] if self.link_speaks == old.generation => {
                self.link_speaks = new.generation;
                RotationStep::Speak
            }
            [_, _] => {
                self.link_roots.remove(0);
                RotationStep::Retire
            }
            _ => {
                let generation = self.link_speaks.wrapping_add(1);
                let root =
                    successor(&self.link_roots.first().context("there are no `link_roots`")?.root, seed);
                self.link_roots.push(LinkRoot { generation, root });
                RotationStep::Accept
            }
        })
    }

    pub fn rotate_command(&mut self) -> Result<RotationStep> {
        let (signing, list) = (self.command, self.list_keys());
        if let Some(next) = list.next.take() {
            (list.retiring, self.command) = (Some(signing), next);
            return Ok(RotationStep::Speak);
        }
        ensure!(
            list.number % 256 < 255,
            "the key list's numbers are used up; run `nordlicht rotate devices` first"
        );
        list.number += 1;
        if list.retiring.take().is_some() {
            return Ok(RotationStep::Retire);
        }
        // Devices keep the first list that has a number. So a step that is taken again, from a backup, must give the same.
        let secret = Key32(blake3::derive_key("nordlicht command keys", &list.root.0));
        list.next = Some(secret.derive(format_args!("{}", list.number)));
        Ok(RotationStep::Accept)
    }

    pub fn rotate_devices(&mut self) -> Result<RotationStep> {
        ensure!(
            self.spares().is_some(),
            "no device has spare keys yet; run `nordlicht init`, and flash them"
        );
        let next = self.generation().checked_add(1).context("the devices' keys can't be rotated again");
        let step = match self.devices_step {
            None => next.map(|_| RotationStep::Accept)?,
            Some(RotationStep::Accept) => {
                self.list_keys().number = u16::from(next?) << 8;
                RotationStep::Speak
            }
            Some(_) => RotationStep::Retire,
        };
        self.devices_step = (step != RotationStep::Retire).then_some(step);
        Ok(step)
    }

    /// The secret of all later master keys. It follows from the root key that devices trust, so every backup that fits
    /// the fleet gives the same.
    fn spares(&self) -> Option<Key32> {
        Some(Key32(blake3::derive_key("nordlicht spare keys", &self.key_list.as_ref()?.root.0)))
    }

    /// Whether a rotation is to begin for which the first devices have no keys.
    pub fn has_used_up_spares(&self) -> bool {
        self.devices_step.is_none()
            && self.generation() >= SPARE_GENERATIONS
            && !self.unfinished.contains_key("devices")
    }

    /// The one that devices are told to use.
    pub fn generation(&self) -> u8 {
        self.key_list.as_ref().map_or(0, |list| KeyList::generation(list.number))
    }

    /// The telemetry and control master keys. Those of one generation tell nothing about another's.
    pub fn masters(&self, generation: u8) -> [Key32; 2] {
        match self.spares().filter(|_| generation > 0) {
            Some(spares) => {
                ["telemetry", "control"].map(|role| spares.derive(format_args!("{role} {generation}")))
            }
            None => [self.telemetry, self.control],
        }
    }

    pub fn factory_keys(&self) -> Option<FactoryKeys> {
        let ((root, list), first) = (self.spares().and(self.signed_list())?, self.generation());
        let generations = first..=first.saturating_add(SPARE_GENERATIONS);
        let masters = generations.map(|it| self.masters(it).map(|key| MasterKey(key.0))).collect();
        Some(FactoryKeys { root, list, masters })
    }

    /// The root key's public half, and the list in force.
    fn signed_list(&self) -> Option<(VerifyingKey, KeyList)> {
        let ListKeys { root, number, next, retiring } = self.key_list.as_ref()?;
        let keys = [next, retiring].map(|key| key.unwrap_or(self.command).signing_key().verifying_key());
        Some((root.signing_key().verifying_key(), KeyList::sign(*number, keys, &root.signing_key())))
    }

    fn list_keys(&mut self) -> &mut ListKeys {
        self.key_list.get_or_insert_with(|| ListKeys {
            root: Key32::random(),
            number: 1,
            next: None,
            retiring: None,
        })
    }

    /// The tunnels' authority in PEM, and their certificate.
    pub fn tunnel_tls(&self) -> Result<(String, ApiTls)> {
        let root = self.spares().context("run `nordlicht init` again first")?.derive(format_args!("tunnels"));
        let authority = LinkAuthority::named("Nordlicht tunnel authority", &root)?;
        Ok((authority.pem(), authority.certify_tunnel(self.tunnel_generation)?))
    }

    pub fn rotate_tokens(&mut self, seed: &str) -> Result<RotationStep> {
        let next = successor(&self.token, seed);
        self.former_tokens.insert(0, std::mem::replace(&mut self.token, next));
        self.former_tokens.truncate(FORMER_TOKEN_KEYS);
        Ok(RotationStep::Speak)
    }

    /// In PEM: the authority, and those that it has lately replaced.
    pub fn api_authorities(&self) -> String {
        let former = self.former_api_authorities.iter().filter(|former| now_s() < former.until_s);
        former.fold(self.api_authority.certificate.clone(), |pem, former| pem + &former.certificate)
    }

    /// The first of two steps makes a new authority. The second, or a day, ends the trust in the old one.
    pub fn rotate_api(&mut self) -> Result<RotationStep> {
        if std::mem::take(&mut self.former_api_authorities).iter().any(|former| now_s() < former.until_s) {
            return Ok(RotationStep::Retire);
        }
        let certificate = std::mem::replace(&mut self.api_authority, api_authority()?).certificate;
        self.former_api_authorities
            .push(FormerAuthority { certificate, until_s: now_s() + FORMER_AUTHORITY_S });
        self.api_certificates.clear();
        Ok(RotationStep::Speak)
    }

    pub fn secrets(&self, id: NodeId) -> Result<Secrets> {
        let public = |key: Key32| Key32(key.signing_key().verifying_key().to_bytes());
        let only = |roles: &[Role], key| roles.contains(&id.role).then_some(key);
        let rotated = self.signed_list().map(|(_, list)| list).filter(|list| list.number() > 1);
        let oldest =
            self.generation().saturating_sub((self.devices_step == Some(RotationStep::Speak)).into());
        let master = |generation| {
            let [telemetry, control] = self.masters(generation);
            only(&[Role::Gateway], telemetry).or(only(&[Role::Relay], control))
        };
        Ok(Secrets {
            cluster: self.cluster.clone(),
            archive_key: match id.role {
                Role::Gateway => self.gateways_archive.clone().or_else(|| self.archive.clone()),
                Role::Aggregator => self.archive.clone(),
                _ => None,
            },
            telemetry_key: master(oldest).filter(|_| id.role == Role::Gateway),
            control_key: master(oldest).filter(|_| id.role == Role::Relay),
            master_generation: master(oldest).and(Some(oldest)),
            next_master_key: self.devices_step.and_then(|_| master(oldest + 1)),
            signing_key: only(&[Role::Controller], self.command),
            command_public_key: Some(public(self.command)),
            key_list: rotated.filter(|_| id.role == Role::Relay).map(|list| hex::encode(list.0)),
            token_public_key: only(&[Role::Aggregator, Role::Coordinator], public(self.token)),
            api_own_tls: None,
            api_tls: self.api_certificates.get(&id.to_string()).map(|issued| issued.tls.clone()),
            link: self.link_secrets(id)?,
        })
    }

    pub fn link_secrets(&self, id: NodeId) -> Result<LinkSecrets> {
        let nodes: Vec<NodeId> = self.seniority.iter().map(|id| id.parse()).collect::<Result<_, _>>()?;
        let (mut accepts, mut identity) = (Vec::new(), None);
        for LinkRoot { generation, root } in &self.link_roots {
            let authority = LinkAuthority::new(*generation, root)?;
            if *generation == self.link_speaks {
                identity = Some(authority.certify(id)?);
            }
            let secret_of = |node: NodeId| root.derive(format_args!("link {node}"));
            let elders = nodes.iter().take_while(|&&node| node != id);
            accepts.push(LinkGeneration {
                generation: *generation,
                authority: authority.pem(),
                secret: secret_of(id),
                elders: elders
                    .map(|&elder| ElderKey { id: elder, key: secret_of(elder).pair_with(id) })
                    .collect(),
            });
        }
        let (certificate, key) = identity.context("`link_speaks` is none of the `link_roots`")?;
        Ok(LinkSecrets { speaks: self.link_speaks, certificate, key, accepts })
    }
}

/// The key that replaces `key`, which no node has.
pub fn successor(key: &Key32, seed: &str) -> Key32 {
    key.derive(format_args!("successor {}", seed.trim()))
}

fn is_zero(number: &u32) -> bool {
    *number == 0
}

fn now_s() -> u64 {
    crate::clock::wall_us() / 1_000_000
}
