//! The options by which a subcommand finds a running cluster.

use std::path::PathBuf;

use anyhow::Context;

use crate::client::Client;

/// Where `nordlicht up` keeps its cluster, unless it is told otherwise.
pub const DEFAULT_DIR: &str = "nordlicht-data";

// A running cluster. A doc comment here would replace the help of every subcommand that has one.
#[derive(clap::Args)]
pub struct Target {
    /// The cluster's folder.
    #[arg(long, default_value = DEFAULT_DIR, conflicts_with = "api")]
    pub dir: PathBuf,
    /// In place of --dir: an aggregator's URL, with a token in NORDLICHT_TOKEN. Repeat it to fail over.
    #[arg(long, value_name = "URL")]
    pub api: Vec<String>,
    /// With --api: the cluster's api-ca.pem.
    #[arg(long, value_name = "FILE", requires = "api")]
    ca: Option<PathBuf>,
}

impl Target {
    pub fn client(&self) -> anyhow::Result<Client> {
        if self.api.is_empty() {
            return Client::open(&self.dir);
        }
        let token = std::env::var("NORDLICHT_TOKEN").context("--api takes a token in NORDLICHT_TOKEN")?;
        let read = |path: &PathBuf| std::fs::read_to_string(path).with_context(|| path.display().to_string());
        let urls = self.api.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Client::new(urls, token.trim(), self.ca.as_ref().map(read).transpose()?.as_deref())
    }
}
