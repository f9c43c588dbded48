//! One node's secrets: only those of its role.

use std::fmt;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use nix::sys::statvfs::{FsFlags, statvfs};
use nordlicht_core::message::member::{CommandKeys, DeviceKeysHeld};
use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{KeyList, MasterKey, MasterKeys, SigningKey, VerifyingKey};
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};

use super::ArchiveKey;
use crate::files::{OWNER_ONLY, Source, node_id, replace};

/// The name by which an operator calls a coordinator. No node may have it.
pub const OPERATOR: NodeId = Role::Aggregator.node(u16::MAX);

const ENDS_SO: &str = "Its last line marks its end.";
const LAST_LINE: &str = "# The end.";

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Key32(#[serde(with = "hex")] pub [u8; 32]);

impl Key32 {
    pub fn random() -> Self {
        Self(crate::random())
    }

    /// As the seed of an Ed25519 key.
    pub fn signing_key(&self) -> SigningKey {
        SigningKey::from_bytes(&self.0)
    }

    pub fn derive(&self, label: fmt::Arguments) -> Self {
        Self(blake3::keyed_hash(&self.0, label.to_string().as_bytes()).into())
    }

    /// The key that the owner of this link secret shares with a node that is no older.
    pub fn pair_with(&self, younger: NodeId) -> Self {
        self.derive(format_args!("pair {younger}"))
    }
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Secrets {
    pub(crate) cluster: Option<String>,
    pub(crate) telemetry_key: Option<Key32>,
    pub(crate) control_key: Option<Key32>,
    /// The generation of that master key.
    pub(crate) master_generation: Option<u8>,
    /// The role's master key of the next generation, while the fleet changes to it.
    pub(crate) next_master_key: Option<Key32>,
    pub(crate) signing_key: Option<Key32>,
    pub(crate) command_public_key: Option<Key32>,
    /// In hexadecimal. A relay has it once the command key or the devices' keys have been rotated.
    pub(crate) key_list: Option<String>,
    pub(crate) token_public_key: Option<Key32>,
    pub(crate) api_tls: Option<ApiTls>,
    /// The operator's own, for clients that call the API by a name.
    pub api_own_tls: Option<ApiTls>,
    pub(crate) archive_key: Option<ArchiveKey>,
    pub(crate) link: LinkSecrets,
}

/// In PEM.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ApiTls {
    pub certificate: String,
    pub key: String,
}

impl ApiTls {
    /// Fails unless the key is that of the first certificate.
    pub fn server_config(&self) -> Result<Arc<ServerConfig>> {
        #[allow(deprecated, reason = "the provider that the links use")]
        let provider = rustls::crypto::ring::default_provider();
        let chain = CertificateDer::pem_slice_iter(self.certificate.as_bytes()).collect::<Result<_, _>>();
        let key = PrivateKeyDer::from_pem_slice(self.key.as_bytes())
            .context("the key is not in PEM, or has a password")?;
        let config = ServerConfig::builder_with_provider(provider.into())
            .with_safe_default_protocol_versions()?
            .with_no_client_auth()
            .with_single_cert(chain.context("the certificate is not in PEM")?, key);
        Ok(config.context("the certificate and the key don't work together")?.into())
    }
}

/// A node speaks with one generation of keys. During a rotation it accepts two.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkSecrets {
    pub speaks: u16,
    pub certificate: String,
    pub key: String,
    pub accepts: Vec<LinkGeneration>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinkGeneration {
    pub generation: u16,
    /// The certificate that signs the nodes' certificates.
    pub authority: String,
    /// Gives the keys shared with nodes that were provisioned later, so that adding one changes no other.
    pub secret: Key32,
    /// The keys shared with nodes that were provisioned earlier.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub elders: Vec<ElderKey>,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ElderKey {
    #[serde(with = "node_id")]
    pub id: NodeId,
    pub key: Key32,
}

impl LinkGeneration {
    /// A key that only this node and `peer` have.
    pub fn pair_key(&self, peer: NodeId) -> Key32 {
        let elder = self.elders.iter().find(|elder| elder.id == peer);
        elder.map_or_else(|| self.secret.pair_with(peer), |elder| elder.key)
    }
}

impl LinkSecrets {
    /// A cluster is named after the authority that its nodes had when it was first named, and keeps that name.
    pub fn cluster_name(&self) -> String {
        let spoken = self.accepts.iter().find(|keys| keys.generation == self.speaks);
        hex::encode(&blake3::hash(spoken.map_or("", |keys| &keys.authority).as_bytes()).as_bytes()[..8])
    }
}

impl Secrets {
    /// The name of the cluster that these keys are of.
    pub fn cluster(&self) -> String {
        self.cluster.clone().unwrap_or_else(|| self.link.cluster_name())
    }

    pub(crate) fn load(path: &Path, id: NodeId) -> Result<Self> {
        let secrets: Self = read_private(path)?.parse()?;
        secrets.check(id).with_context(|| format!("{} is not for {id}", path.display()))?;
        Ok(secrets)
    }

    pub fn telemetry_key(&self) -> Result<MasterKeys> {
        Ok(self.master_keys(self.telemetry_key.context("`telemetry_key` is missing")?))
    }

    pub fn control_key(&self) -> Result<MasterKeys> {
        Ok(self.master_keys(self.control_key.context("`control_key` is missing")?))
    }

    fn master_keys(&self, current: Key32) -> MasterKeys {
        let (current, next) = (MasterKey(current.0), self.next_master_key.map(|key| MasterKey(key.0)));
        MasterKeys { generation: self.master_generation.unwrap_or(0), current, next }
    }

    /// How far a gateway or relay has come in a rotation of the devices' keys.
    pub fn device_keys(&self) -> Option<DeviceKeysHeld> {
        let MasterKeys { generation, next, .. } = self.master_keys(self.telemetry_key.or(self.control_key)?);
        let list = self.key_list().ok().flatten().map_or(0, |list| KeyList::generation(list.number()));
        let newest = generation.saturating_add(next.is_some().into());
        Some(DeviceKeysHeld { oldest: generation, newest, announced: self.control_key.and(Some(list)) })
    }

    /// What devices were flashed with, as long as there is no list.
    pub fn first_command_keys(&self) -> Option<CommandKeys> {
        let key = self.command_public_key.filter(|_| self.key_list.is_none())?;
        Some(CommandKeys { number: 1, keys: [key.0; 2] })
    }

    pub fn signing_key(&self) -> Result<SigningKey> {
        Ok(self.signing_key.context("`signing_key` is missing")?.signing_key())
    }

    pub fn key_list(&self) -> Result<Option<KeyList>> {
        let Some(text) = &self.key_list else { return Ok(None) };
        let mut list = KeyList([0; KeyList::LEN]);
        hex::decode_to_slice(text, &mut list.0).context("`key_list` is not a list of command keys")?;
        Ok(Some(list))
    }

    pub fn token_public_key(&self) -> Result<VerifyingKey> {
        let key = self.token_public_key.context("`token_public_key` is missing")?;
        VerifyingKey::from_bytes(&key.0).ok().context("`token_public_key` is not an Ed25519 key")
    }

    pub fn api_tls(&self) -> Result<&ApiTls> {
        self.api_tls.as_ref().context("`api_tls` is missing")
    }

    pub fn archive_key(&self) -> Result<&ArchiveKey> {
        self.archive_key
            .as_ref()
            .context("`archive_key` is missing; run `nordlicht init` again, and copy the secrets")
    }

    fn check(&self, id: NodeId) -> Result<()> {
        match id.role {
            Role::Gateway => self.telemetry_key().map(drop),
            Role::Relay => self.control_key().and(self.key_list()).map(drop),
            Role::Controller => self.signing_key().map(drop),
            Role::Aggregator => {
                for tls in self.api_own_tls.iter().chain([self.api_tls()?]) {
                    tls.server_config()?;
                }
                self.token_public_key().map(drop)
            }
            Role::Coordinator => self.token_public_key().map(drop),
        }
    }
}

impl fmt::Debug for Secrets {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Secrets").finish_non_exhaustive()
    }
}

/// TOML that is cut between two lines is still TOML. So the first line says that there is a last one, in comments, which
/// releases up to 0.5.0 pass over.
pub(crate) fn write_private(path: &Path, comment: &str, value: &impl Serialize) -> Result<()> {
    replace(path, &format!("# {comment} {ENDS_SO}\n\n{}\n{LAST_LINE}", toml::to_string(value)?), OWNER_ONLY)
}

/// Refuses a file of keys that other users can read, or that is cut short.
pub(crate) fn read_private(path: &Path) -> Result<Source<'_>> {
    let source = Source::read(path)?;
    let metadata = path.metadata()?;
    // Root hands secrets over by an ACL, which shows as group access, or to a container's group on a read-only mount.
    let is_mounted = || statvfs(path).is_ok_and(|it| it.flags().contains(FsFlags::ST_RDONLY));
    let others = if metadata.uid() == 0 && (metadata.gid() == 0 || is_mounted()) { 0o007 } else { 0o077 };
    ensure!(metadata.mode() & others == 0, "other users can read {0}; run chmod 600 {0}", path.display());
    let mut lines = source.text().lines();
    let has_end = lines.next().is_some_and(|first| first.ends_with(ENDS_SO));
    ensure!(
        !has_end || lines.any(|line| line == LAST_LINE),
        "{} is cut short; copy it again",
        path.display()
    );
    Ok(source)
}

/// The name in a node's certificate. It is never looked up.
pub fn dns_name(id: NodeId) -> String {
    format!("{}-{}.nordlicht.internal", id.role.name(), id.index)
}
