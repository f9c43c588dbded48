//! A cluster's folder, as `nordlicht init` makes it.
//!
//! ```text
//! cluster.toml            the cluster file in force
//! api-ca.pem              what API clients trust
//! admin/keys.toml         every root key; stays on the operator's machine
//! admin/next-tokens       what the next token key is made from; next-links is alike
//! nodes/gateway-0/        node.toml and secrets.toml; data/ unless `data_root` is set
//! concentrators/NAME.toml
//! tunnels/NAME.toml
//! ```

mod certificates;
mod keys;
mod present;

use std::collections::BTreeMap;
use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, anyhow, ensure};
pub use keys::{FactoryKeys, RotationStep};
use nordlicht_core::{NodeId, Role};
use nordlicht_wire::{MasterKey, SigningKey, VerifyingKey};

use self::keys::RootKeys;
pub use self::present::PresentDir;
use crate::config::{
    Coordinator, Key32, LinkSecrets, read_private, refuse_mistakes, tunnel_name, write_private,
};
use crate::files::{OWNER_ONLY, PUBLIC, replace, write_toml};
use crate::{
    ApiTls, ClusterSpec, DrillConfig, DrillControl, Initial, NodeConfig, NodeSpec, Secrets, TunnelConfig,
};

/// An empty file in a coordinator's data folder that lets it form a new cluster. An emptied folder lacks it.
pub const FORM_CLUSTER: &str = "form-cluster";

const CLUSTER: &str = "cluster.toml";
const KEYS: &str = "admin/keys.toml";
const INITIAL: &str = "admin/initial.toml";
const IN_FORCE: &str = "admin/cluster.toml";
const UNANNOUNCED: &str = "nodes/before-init.toml";
const PERMIT: &str = "never-installed";
/// The rotations whose new key is made from a seed.
const SEEDED: [&str; 2] = ["links", "tokens"];
const MADE: &str = "Made by `nordlicht init`, which overwrites it.";

/// Writes every node's config and secrets under `dir`. Keys that exist are kept.
pub fn provision(spec: &ClusterSpec, dir: &Path) -> Result<ClusterDir> {
    spec.check().map_err(|problem| anyhow!(problem.cause))?;
    private_folder(&dir.join("admin"))?;
    let _only_writer = lock_admin(dir)?;
    let keys = if dir.join(KEYS).exists() {
        read_private(&dir.join(KEYS))?.parse()?
    } else {
        ensure!(
            !dir.join("nodes").exists(),
            "{} is missing; restore it, since new keys would lock out every device",
            dir.join(KEYS).display()
        );
        SEEDED.iter().try_for_each(|name| renew_seed(dir, name))?;
        RootKeys::generate()?
    };
    let mut cluster = ClusterDir { path: std::path::absolute(dir)?, spec: spec.clone(), keys };
    cluster.keys.take_archive_keys(spec)?;
    cluster.write()?;
    // The operator may keep the cluster file here, with comments.
    let path = dir.join(CLUSTER);
    if !ClusterSpec::load(&path).is_ok_and(|kept| kept == *spec) {
        write_toml(&path, "The cluster file that `nordlicht init` last ran on.", spec, PUBLIC)?;
    }
    Ok(cluster)
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Rotated {
    /// The certificates and keys between nodes. It takes three runs, with a reload of every node after each.
    Links,
    /// The key that signs commands. It takes three runs, and devices that take key lists.
    Command,
    /// Every device's keys, and the master keys on gateways and relays. It takes three runs, and no flashing.
    Devices,
    /// The key that signs API tokens. Every token ends.
    Tokens,
    /// The API's certificates and their authority. A second run, or a day, ends the trust in the old ones.
    Api,
}

pub struct ClusterDir {
    pub path: PathBuf,
    pub spec: ClusterSpec,
    keys: RootKeys,
}

impl ClusterDir {
    pub fn exists(dir: &Path) -> bool {
        dir.join(CLUSTER).exists() && dir.join(KEYS).exists()
    }

    /// Whether the settings of its first start have been fixed.
    pub(crate) fn has_begun(dir: &Path) -> bool {
        dir.join(INITIAL).exists()
    }

    /// It goes by the file that `init` last ran on, so no edit or loss of the cluster file, and no name server, keeps an
    /// order from being given.
    pub fn open(dir: &Path) -> Result<Self> {
        let cluster = Self::open_in_force(dir)?;
        if let Err(fault) = cluster.require_no_edit(|_| Ok(())) {
            crate::eprintln!("warning: {fault:#}; going by the file that `init` last ran on");
        }
        Ok(cluster)
    }

    /// The same without a warning, for whoever is taking up an edit.
    pub(crate) fn open_former(dir: &Path) -> Option<Self> {
        Self::open_in_force(dir).ok()
    }

    fn open_in_force(dir: &Path) -> Result<Self> {
        Self::open_with(dir, |path| {
            ClusterSpec::load(&dir.join(IN_FORCE)).or_else(|_| ClusterSpec::load(path))
        })
    }

    /// `check` may find a fault with the edit that says more.
    fn require_no_edit(&self, check: impl FnOnce(&ClusterSpec) -> Result<()>) -> Result<()> {
        let path = self.path.join(CLUSTER);
        let edited = self.spec.load_edit(&path)?;
        check(&edited)?;
        ensure!(edited == self.spec, "{} has been edited", path.display());
        Ok(())
    }

    /// For whoever writes the configs anew, and so takes up an edit of the cluster file. It refuses what `init` would.
    pub fn open_edited(dir: &Path) -> Result<Self> {
        let cluster = Self::open_with(dir, ClusterSpec::load)?;
        refuse_mistakes(&cluster.spec, None, Some(dir))?;
        cluster.require_same_master_keys()?;
        Ok(cluster)
    }

    fn open_with(dir: &Path, load: impl Fn(&Path) -> Result<ClusterSpec>) -> Result<Self> {
        ensure!(
            dir.join(KEYS).exists(),
            "{} holds no cluster; make one with `nordlicht init` or `up`",
            dir.display()
        );
        let spec = load(&dir.join(CLUSTER))?;
        Ok(Self { path: std::path::absolute(dir)?, spec, keys: read_private(&dir.join(KEYS))?.parse()? })
    }

    /// Takes the next step in replacing these keys. One that was not written out in full, or not announced, is finished,
    /// and no other is taken. It changes nothing but keys.
    pub fn rotate(
        dir: &Path,
        keys: Rotated,
        announce: impl FnOnce(RotationStep) -> Result<()>,
    ) -> Result<RotationStep> {
        let (name, take_step): (_, fn(&mut RootKeys, &str) -> _) = match keys {
            Rotated::Links => ("links", RootKeys::rotate_links),
            Rotated::Command => ("command", |keys, _| keys.rotate_command()),
            Rotated::Devices => ("devices", |keys, _| keys.rotate_devices()),
            Rotated::Tokens => ("tokens", RootKeys::rotate_tokens),
            Rotated::Api => ("api", |keys, _| keys.rotate_api()),
        };
        Self::open_in_force(dir)?;
        let _only_writer = lock_admin(dir)?;
        let mut cluster = Self::open_in_force(dir)?;
        cluster
            .require_no_edit(|spec| {
                spec.check().map_err(|problem| anyhow!(problem.cause))?;
                refuse_mistakes(spec, None, Some(dir))
            })
            .context("first run `nordlicht init` on the cluster file, or undo its edit")?;
        cluster.require_same_master_keys()?;
        let seed = read_seed(dir, name)?;
        cluster.initial()?;
        let step = cluster
            .keys
            .unfinished
            .get(name)
            .copied()
            .map_or_else(|| take_step(&mut cluster.keys, &seed), Ok)?;
        cluster.keys.unfinished.insert(name.to_owned(), step);
        let finish = |cluster: &mut Self| {
            cluster.write()?;
            if matches!((keys, step), (Rotated::Tokens, _) | (Rotated::Links, RotationStep::Accept)) {
                renew_seed(dir, name)?;
            }
            announce(step)?;
            cluster.keys.unfinished.remove(name);
            cluster.write_keys()
        };
        finish(&mut cluster)
            .context("the step is not finished; mend this, and run the same command again")?;
        Ok(step)
    }

    /// For whoever has seen the cluster run, however it was installed. No later install forms another.
    pub fn note_formed(dir: &Path) {
        for node in fs::read_dir(dir.join("nodes")).into_iter().flatten().flatten() {
            _ = fs::remove_file(node.path().join(PERMIT));
        }
    }

    /// The folder with a node's config and secrets.
    pub fn node_path(&self, id: NodeId) -> PathBuf {
        self.path.join("nodes").join(folder_name(id))
    }

    pub fn config_path(&self, id: NodeId) -> PathBuf {
        self.node_path(id).join("node.toml")
    }

    pub fn data_path(&self, id: NodeId) -> PathBuf {
        self.node_path(id).join(self.data_setting(id))
    }

    pub fn concentrator_path(&self, name: &str) -> PathBuf {
        self.path.join("concentrators").join(format!("{name}.toml"))
    }

    pub fn tunnel_path(&self, name: &str) -> PathBuf {
        self.path.join("tunnels").join(format!("{name}.toml"))
    }

    pub fn tunnel_authority_pem(&self) -> Result<String> {
        Ok(self.keys.tunnel_tls()?.0)
    }

    /// What a device that is flashed now asks tunnels to prove. None that has been removed can.
    pub fn tunnel_name(&self) -> String {
        tunnel_name(self.keys.tunnel_generation)
    }

    /// A node obeys it only if the cluster file has `drill = true`.
    pub fn drill_control(&self, id: NodeId) -> DrillControl {
        DrillControl::new(self.node_path(id).join("drill"))
    }

    /// One for each aggregator. Only loopback is served without TLS.
    pub fn api_urls(&self) -> Vec<String> {
        self.spec.with_role(Role::Aggregator).filter_map(|node| self.api_url(node.id)).collect()
    }

    pub fn api_url(&self, aggregator: NodeId) -> Option<String> {
        let node = self.spec.node(aggregator)?;
        Some(format!("{}://{}", if node.is_plain() { "http" } else { "https" }, node.public?))
    }

    pub fn api_ca_pem(&self) -> &str {
        &self.keys.api_authority.certificate
    }

    /// The same, with the authorities that aggregators may still have after a rotation.
    pub fn api_authorities_pem(&self) -> String {
        self.keys.api_authorities()
    }

    fn own_certificate(&self) -> Result<Option<ApiTls>> {
        let read = |file: &PathBuf| {
            let path = self.path.join(file);
            let read = || {
                let pem = fs::read_to_string(&path)?.trim_start_matches('\u{feff}').to_owned();
                let tls = ApiTls { certificate: pem.clone(), key: pem };
                tls.server_config().map(|_| tls)
            };
            read().with_context(|| format!("bad `api_certificate` {}", path.display()))
        };
        self.spec.api_certificate.as_ref().map(read).transpose()
    }

    /// Every file that `init` makes for a server, with what it holds now.
    pub(crate) fn servers_files(&self) -> BTreeMap<PathBuf, toml::Table> {
        let nodes = self.spec.nodes.iter().map(|node| self.node_path(node.id));
        let paths = nodes.flat_map(|folder| ["node.toml", "secrets.toml"].map(|name| folder.join(name)));
        let paths = paths.chain(self.spec.concentrators.iter().map(|it| self.concentrator_path(&it.name)));
        let paths = paths.chain(self.spec.tunnels.iter().map(|it| self.tunnel_path(&it.name)));
        paths.filter_map(|path| Some((path.clone(), fs::read_to_string(path).ok()?.parse().ok()?))).collect()
    }

    /// The same as they were when `init` last named its changes. They are kept until [`Self::note_announced`], so that
    /// a run which fails hides none from the next.
    pub(crate) fn announced_files(&self) -> Result<BTreeMap<PathBuf, toml::Table>> {
        let path = self.path.join(UNANNOUNCED);
        if !path.exists() {
            private_folder(&self.path.join("nodes"))?;
            write_private(
                &path,
                "The servers' files before an `init` that has not ended.",
                &self.servers_files(),
            )?;
        }
        read_private(&path)?.parse()
    }

    pub(crate) fn note_announced(&self) {
        _ = fs::remove_file(self.path.join(UNANNOUNCED));
    }

    /// Fails if writing would take a key from a node's file, as after `admin/` was restored from an old backup.
    pub(crate) fn require_same_master_keys(&self) -> Result<()> {
        for node in self.spec.nodes.iter().filter(|_| !self.keys.unfinished.contains_key("devices")) {
            let path = self.node_path(node.id).join("secrets.toml");
            let masters =
                |it: Secrets| [it.telemetry_key, it.control_key, it.next_master_key].map(|key| Some(key?.0));
            let new = masters(self.keys.secrets(node.id)?);
            ensure!(
                Secrets::load(&path, node.id).ok().is_none_or(|old| masters(old) == new),
                "{KEYS} has another master key than {}, which would lock the devices out; restore the newest admin/, or give `init --force`",
                path.display()
            );
        }
        for node in
            self.spec.with_role(Role::Controller).filter(|_| !self.keys.unfinished.contains_key("command"))
        {
            let path = self.node_path(node.id).join("secrets.toml");
            let old = Secrets::load(&path, node.id).ok().and_then(|it| it.signing_key);
            ensure!(
                old.is_none_or(|old| old.0 == self.keys.command.0),
                "{KEYS} has another command key than {}, and devices may refuse it; restore the newest admin/, or give \
                 `init --force` and repeat every step of `rotate command` since the backup before you hand out any file",
                path.display()
            );
        }
        for node in &self.spec.nodes {
            let path = self.node_path(node.id).join("secrets.toml");
            let Ok(old) = Secrets::load(&path, node.id) else { continue };
            let (new, token_key) =
                (self.keys.secrets(node.id)?, |it: &Secrets| it.token_public_key.map(|key| key.0));
            let links = |it: &Secrets| {
                (it.link.speaks, Vec::from_iter(it.link.accepts.iter().map(|keys| keys.secret.0)))
            };
            let lacks_token_key = token_key(&old).is_some_and(|key| Some(key) != token_key(&new));
            for (name, differs) in [("links", links(&old) != links(&new)), ("tokens", lacks_token_key)] {
                ensure!(
                    !differs || self.keys.unfinished.contains_key(name),
                    "{KEYS} has other keys for {name} than {}; restore the newest admin/, or give `init --force` and \
                     repeat every step of `rotate {name}` since the backup before you hand out any file",
                    path.display()
                );
            }
        }
        Ok(())
    }

    /// What this cluster's aggregators know of the archive.
    pub fn archive_secrets(&self) -> Result<Secrets> {
        self.keys.secrets(
            self.spec.with_role(Role::Aggregator).next().context("the cluster has no aggregator")?.id,
        )
    }

    pub fn relay_addresses(&self) -> Vec<SocketAddr> {
        self.spec.with_role(Role::Relay).filter_map(|relay| relay.public).collect()
    }

    pub fn telemetry_key(&self) -> MasterKey {
        MasterKey(self.keys.masters(self.keys.generation())[0].0)
    }

    pub fn control_key(&self) -> MasterKey {
        MasterKey(self.keys.masters(self.keys.generation())[1].0)
    }

    pub fn command_public_key(&self) -> VerifyingKey {
        self.keys.command.signing_key().verifying_key()
    }

    pub fn has_used_up_spares(&self) -> bool {
        self.keys.has_used_up_spares()
    }

    pub fn factory_keys(&self) -> Result<FactoryKeys> {
        let advice = "this cluster lacks keys that devices need; run `nordlicht init` again first";
        self.keys.factory_keys().context(advice)
    }

    pub fn token_signing_key(&self) -> SigningKey {
        self.keys.token.signing_key()
    }

    /// The keys that nodes may still have after a rotation, newest first.
    pub fn former_token_keys(&self) -> impl Iterator<Item = SigningKey> {
        self.keys.former_tokens.iter().map(|key| key.signing_key())
    }

    /// The token keys after the next rotation, if it forgets one.
    pub fn token_keys_after_a_loss(&self) -> Option<impl Iterator<Item = SigningKey> + use<>> {
        let all = Vec::from_iter([self.token_signing_key()].into_iter().chain(self.former_token_keys()));
        let forgets = all.len() > keys::FORMER_TOKEN_KEYS && !self.keys.unfinished.contains_key("tokens");
        // Nodes have the next key already if a rotation is repeated from a backup.
        let next = read_seed(&self.path, "tokens")
            .ok()
            .map(|seed| keys::successor(&self.keys.token, &seed).signing_key());
        forgets.then(|| next.into_iter().chain(all.into_iter().take(keys::FORMER_TOKEN_KEYS)))
    }

    pub(crate) fn link_secrets(&self, id: NodeId) -> Result<LinkSecrets> {
        self.keys.link_secrets(id)
    }

    fn write_keys(&self) -> Result<()> {
        write_private(&self.path.join(KEYS), "The cluster's root keys. Back them up.", &self.keys)
    }

    /// The root keys go first, so that nothing made from them exists without them.
    fn write(&mut self) -> Result<()> {
        let own_certificate = self.own_certificate()?;
        self.keys.admit(&self.spec)?;
        self.keys.tunnel_generation += u32::from(self.removes_a_tunnel());
        self.write_keys()?;
        let initial = self.initial()?;
        replace(&self.path.join("api-ca.pem"), self.api_ca_pem(), PUBLIC)?;
        for node in &self.spec.nodes {
            let (config, folder) = (self.node_config(node, &initial), self.node_path(node.id));
            private_folder(&folder)?;
            let mut secrets = self.keys.secrets(node.id)?;
            secrets.api_own_tls = own_certificate.clone().filter(|_| node.id.role == Role::Aggregator);
            write_private(&folder.join(&config.secrets_file), MADE, &secrets)?;
            write_toml(&self.config_path(node.id), MADE, &config, PUBLIC)?;
        }
        for concentrator in &self.spec.concentrators {
            fs::create_dir_all(self.path.join("concentrators"))?;
            write_toml(&self.concentrator_path(&concentrator.name), MADE, concentrator, PUBLIC)?;
        }
        for tunnel in &self.spec.tunnels {
            let servers = self.spec.with_role(Role::Gateway).chain(self.spec.with_role(Role::Relay));
            let config = TunnelConfig {
                listen: tunnel.listen.unwrap_or(tunnel.public),
                servers: servers.filter_map(|node| node.public).collect(),
                tls: self.keys.tunnel_tls()?.1,
            };
            private_folder(&self.path.join("tunnels"))?;
            write_private(&self.tunnel_path(&tunnel.name), MADE, &config)?;
        }
        write_toml(&self.path.join(IN_FORCE), MADE, &self.spec, PUBLIC)
    }

    fn removes_a_tunnel(&self) -> bool {
        let is_gone = |path: PathBuf| self.spec.tunnels.iter().all(|it| self.tunnel_path(&it.name) != path);
        match ClusterSpec::load(&self.path.join(IN_FORCE)) {
            Ok(former) => former.tunnels.iter().any(|it| is_gone(self.tunnel_path(&it.name))),
            // 0.5.0 kept no such file, but left those of the tunnels.
            Err(_) => fs::read_dir(self.path.join("tunnels"))
                .into_iter()
                .flatten()
                .flatten()
                .any(|it| is_gone(it.path())),
        }
    }

    /// The fleet and the droop are fixed by the first run. So are the coordinators that may form the cluster unasked.
    fn initial(&self) -> Result<Initial> {
        let (path, spec) = (self.path.join(INITIAL), &self.spec);
        if !path.exists() {
            for node in spec.with_role(Role::Coordinator) {
                write_permit(&self.node_path(node.id))?;
            }
            for node in spec.nodes.iter().filter(|_| spec.data_root.is_none()) {
                let (data, cluster) = (self.data_path(node.id), self.keys.secrets(node.id)?.cluster());
                private_folder(&data)?;
                replace(&data.join(crate::owner_file(&cluster, node.id)), "", OWNER_ONLY)?;
                if node.id.role == Role::Coordinator {
                    replace(&data.join(FORM_CLUSTER), "", OWNER_ONLY)?;
                }
            }
            let first =
                Initial { fleet: spec.fleet.clone(), droop: spec.droop, founders: spec.nodes.clone() };
            write_toml(&path, "The state in which the cluster began.", &first, PUBLIC)?;
        }
        let mut initial: Initial = crate::files::Source::read(&path)?.parse()?;
        // A cluster of 0.5.1 began without ratings, and logs these at its upgrade.
        if initial.fleet.largest_device_w.is_empty() && !spec.fleet.largest_device_w.is_empty() {
            initial.fleet.largest_device_w = spec.fleet.largest_device_w.clone();
            crate::eprintln!(
                "note: `largest_device_w` counts only at the first start and at the upgrade to 0.6; at any other \
                 time use `nordlicht largest-device`"
            );
        }
        ensure!(
            (&initial.fleet, initial.droop) == (&spec.fleet, spec.droop),
            "[fleet] or [droop] differs from {}; they only describe a cluster's first start, so change a \
             running one through its API, or use a new folder",
            path.display()
        );
        Ok(Initial { founders: spec.nodes.clone(), ..initial })
    }

    fn node_config(&self, node: &NodeSpec, initial: &Initial) -> NodeConfig {
        let coordinators = self.spec.with_role(Role::Coordinator);
        NodeConfig {
            id: node.id,
            data: self.data_setting(node.id),
            secrets_file: "secrets.toml".into(),
            peer: node.peer,
            public: node.public,
            listen: node.listen,
            xdp: node.xdp.clone(),
            site: node.site(),
            repair_after_s: self.spec.repair_after_s.filter(|_| node.id.role == Role::Coordinator),
            retention: self.spec.retention,
            archive: self.spec.archive.clone(),
            drill: self.spec.drill.then(|| DrillConfig { dir: "drill".into() }),
            coordinators: coordinators.map(|node| Coordinator { id: node.id, peer: node.peer }).collect(),
            initial: (node.id.role == Role::Coordinator).then(|| initial.clone()),
            secrets: Secrets::default(),
            path: self.config_path(node.id),
        }
    }

    fn data_setting(&self, id: NodeId) -> PathBuf {
        self.spec.data_root.as_ref().map_or_else(|| "data".into(), |root| root.join(folder_name(id)))
    }
}

fn folder_name(id: NodeId) -> String {
    format!("{}-{}", id.role.name(), id.index)
}

/// Lets `deploy/machines` make the coordinator's [`FORM_CLUSTER`] on its machine, once. No backup may bring it back, so it
/// is not in `admin/`, and names its folder as `stat -c '%i %W'` does.
fn write_permit(folder: &Path) -> Result<()> {
    private_folder(folder)?;
    let made = folder.metadata()?;
    let born = made.created().ok().and_then(|born| born.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
    replace(&folder.join(PERMIT), &format!("{} {}\n", made.ino(), born.as_secs()), OWNER_ONLY)
}

/// A seed is drawn one rotation ahead. So the last backup of `admin/` can repeat a rotation, and no older one can work out
/// its key. It is no field of the root keys, which earlier releases must be able to read, and their folders have none.
fn renew_seed(dir: &Path, name: &str) -> Result<()> {
    replace(&seed_path(dir, name), &hex::encode(Key32::random().0), OWNER_ONLY)
}

fn read_seed(dir: &Path, name: &str) -> Result<String> {
    let path = seed_path(dir, name);
    match fs::read_to_string(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(String::new()),
        seed => seed.with_context(|| format!("cannot read {}", path.display())),
    }
}

fn seed_path(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("admin/next-{name}"))
}

fn private_folder(path: &Path) -> Result<()> {
    let created = DirBuilder::new().recursive(true).mode(0o700).create(path);
    created.with_context(|| format!("cannot create {}", path.display()))
}

fn lock_admin(dir: &Path) -> Result<File> {
    let folder = File::open(dir.join("admin"))?;
    folder.lock()?;
    Ok(folder)
}
