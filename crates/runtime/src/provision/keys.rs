//! The root keys, and which of them each node gets.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use nordlicht_core::{NodeId, Role};
use nordlicht_wire::SigningKey;
use serde::{Deserialize, Serialize};

use super::certificates::{LinkAuthority, api_authority, api_certificate};
use crate::config::{ElderKey, Key32, LinkGeneration, LinkSecrets};
use crate::{ApiTls, ClusterSpec, Secrets};

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RootKeys {
    pub telemetry: Key32,
    pub control: Key32,
    pub command: Key32,
    pub token: Key32,
    /// Every node ever provisioned, oldest first. The order decides how two nodes derive their key.
    seniority: Vec<String>,
    link_speaks: u16,
    /// Oldest first.
    link_roots: Vec<LinkRoot>,
    pub api_authority: ApiTls,
    api_certificates: BTreeMap<String, ApiCertificate>,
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

/// Nodes at two neighbouring steps understand each other.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RotationStep {
    /// Nodes accept the new keys, and still speak with the old.
    Accept,
    /// They speak with the new keys, and still accept the old.
    Speak,
    /// The old keys are gone.
    Retire,
}

impl RootKeys {
    pub fn generate() -> Result<Self> {
        Ok(Self {
            telemetry: Key32::random(),
            control: Key32::random(),
            command: Key32::random(),
            token: Key32::random(),
            seniority: Vec::new(),
            link_speaks: 1,
            link_roots: vec![LinkRoot { generation: 1, root: Key32::random() }],
            api_authority: api_authority()?,
            api_certificates: BTreeMap::new(),
        })
    }

    /// Notes the nodes that are new, and certifies the aggregators whose names are.
    pub fn admit(&mut self, spec: &ClusterSpec) -> Result<()> {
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

    pub fn rotate_links(&mut self) -> Result<RotationStep> {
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
                self.link_roots.push(LinkRoot { generation, root: Key32::random() });
                RotationStep::Accept
            }
        })
    }

    pub fn rotate_api(&mut self) -> Result<()> {
        self.api_authority = api_authority()?;
        self.api_certificates.clear();
        Ok(())
    }

    pub fn secrets(&self, id: NodeId) -> Result<Secrets> {
        let public = |key: Key32| Key32(SigningKey::from_bytes(&key.0).verifying_key().to_bytes());
        let only = |roles: &[Role], key| roles.contains(&id.role).then_some(key);
        Ok(Secrets {
            telemetry_key: only(&[Role::Gateway], self.telemetry),
            control_key: only(&[Role::Relay], self.control),
            signing_key: only(&[Role::Controller], self.command),
            command_public_key: Some(public(self.command)),
            token_public_key: only(&[Role::Aggregator, Role::Coordinator], public(self.token)),
            api_tls: self.api_certificates.get(&id.to_string()).map(|issued| issued.tls.clone()),
            link: self.link_secrets(id)?,
        })
    }

    fn link_secrets(&self, id: NodeId) -> Result<LinkSecrets> {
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
