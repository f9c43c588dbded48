//! SIGHUP: a node reads its files again, takes up its certificates, link keys and command key, and says what needs a restart.

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{oneshot, watch};
use toml::Table;

use crate::NodeConfig;
use crate::link::Links;

/// No node uses the last.
const RELOADED: [&str; 5] = ["link", "api_tls", "api_own_tls", "signing_key", "command_public_key"];

/// Returns each config that is taken up.
pub fn on_hangup(started: &NodeConfig, links: &Arc<Links>) -> Result<watch::Receiver<NodeConfig>> {
    let _entered = links.runtime.enter();
    let ((latest, reloads), mut signals) = (watch::channel(started.clone()), signal(SignalKind::hangup())?);
    let (started, links) = (settings(started)?, Arc::downgrade(links));
    tokio::spawn(async move {
        while signals.recv().await.is_some() {
            // A stalled disk must not hold up the links.
            let path = latest.borrow().path.clone();
            let loaded = load_apart(path).await;
            let Some(links) = links.upgrade() else { return };
            match loaded.and_then(|config| take_up(config, &latest, &links)) {
                Ok(now) => match needing_restart(&started, &now).as_str() {
                    "" => tracing::info!("reloaded"),
                    names => tracing::warn!("reloaded, but these need a restart: {names}"),
                },
                Err(error) => tracing::error!("not reloaded, and the old settings stay in force: {error:#}"),
            }
        }
    });
    Ok(reloads)
}

/// Tokio's own pool would panic if no thread can be started.
async fn load_apart(path: PathBuf) -> Result<NodeConfig> {
    let (post, loaded) = oneshot::channel();
    std::thread::Builder::new().spawn(move || _ = post.send(NodeConfig::load(&path)))?;
    loaded.await?
}

fn take_up(config: NodeConfig, latest: &watch::Sender<NodeConfig>, links: &Links) -> Result<Table> {
    let (before, now) = (settings(&latest.borrow())?, settings(&config)?);
    let identity = |it: &NodeConfig| (it.id, it.secrets.cluster());
    anyhow::ensure!(identity(&latest.borrow()) == identity(&config), "the files are another node's");
    if before.get("link") != now.get("link") {
        links.change_keys(&config.secrets.link)?;
    }
    latest.send_replace(config);
    Ok(now)
}

fn settings(config: &NodeConfig) -> Result<Table> {
    Ok(Table::try_from(config)?.into_iter().chain(Table::try_from(&config.secrets)?).collect())
}

/// The names of the settings that differ, and that a node takes up only at its start.
pub fn needing_restart(started: &Table, now: &Table) -> String {
    let names = BTreeSet::from_iter(started.keys().chain(now.keys()).map(String::as_str));
    let waits = |name: &&str| !RELOADED.contains(name) && started.get(*name) != now.get(*name);
    Vec::from_iter(names.into_iter().filter(waits)).join(", ")
}
