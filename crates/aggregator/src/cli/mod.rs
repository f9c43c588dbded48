//! This crate's subcommands.

mod orders;
mod status;
mod stop;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Context;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use nordlicht_core::Role;
use nordlicht_core::token::{Token, TokenRole};
use nordlicht_runtime::{ClusterDir, NodeConfig};

use crate::client::{self, Client};

/// Where `nordlicht up` keeps its cluster, unless it is told otherwise.
pub const DEFAULT_DIR: &str = "nordlicht-data";

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run an aggregator.
    Aggregator {
        #[arg(long)]
        config: PathBuf,
    },
    /// Show a running cluster's nodes and regions.
    Status {
        #[command(flatten)]
        cluster: Target,
        #[arg(long)]
        json: bool,
    },
    /// Print a new token for the HTTP API and the console.
    Token {
        /// The cluster's folder.
        #[arg(long, default_value = DEFAULT_DIR)]
        dir: PathBuf,
        #[arg(long, value_parser = token_role())]
        role: TokenRole,
        /// Who will hold it, for the audit log. The local user by default.
        #[arg(long)]
        name: Option<String>,
        /// It ends after this long, such as 8h or 90d. By default it lasts until it is revoked.
        #[arg(long, value_name = "SPAN", value_parser = expiry_ms)]
        expires_in: Option<u64>,
    },
    #[command(flatten)]
    Order(orders::Command),
}

// A running cluster. A doc comment here would replace the help of every subcommand that has one.
#[derive(clap::Args)]
pub struct Target {
    /// The cluster's folder.
    #[arg(long, default_value = DEFAULT_DIR, conflicts_with = "api")]
    dir: PathBuf,
    /// In place of --dir: an aggregator's URL, with a token in NORDLICHT_TOKEN. Repeat it to fail over.
    #[arg(long, value_name = "URL")]
    api: Vec<String>,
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

fn token_role() -> impl TypedValueParser<Value = TokenRole> {
    let named =
        |name: String| TokenRole::ALL.into_iter().find(|role| role.name() == name).ok_or("not a role");
    PossibleValuesParser::new(TokenRole::ALL.map(TokenRole::name)).try_map(named)
}

fn expiry_ms(span: &str) -> Result<u64, &'static str> {
    let now = jiff::Timestamp::now().to_zoned_datetime(jiff::tz::TimeZone::UTC);
    let end = span
        .parse()
        .ok()
        .filter(|span: &jiff::Span| span.is_positive())
        .and_then(|span| now.checked_add(span).ok());
    Ok(end.ok_or("give a span with its unit, such as 30m, 8h or 90d")?.timestamp().as_millisecond() as u64)
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let text = match self {
            Self::Aggregator { config } => {
                crate::driver::run(&NodeConfig::load_for(Role::Aggregator, &config)?)?;
                return Ok(ExitCode::SUCCESS);
            }
            Self::Status { cluster, json } => {
                let status = status::fetch(&cluster.client()?)?;
                if json { serde_json::to_string_pretty(&status)? } else { status::render(&status) }
            }
            Self::Token { dir, role, name, expires_in: expires_ms } => {
                let token = Token {
                    id: rand::random(),
                    name: name.unwrap_or_else(client::local_user),
                    role,
                    expires_ms,
                };
                client::sign(&ClusterDir::open(&dir)?, &token)?
            }
            Self::Order(order) => order.run()?,
        };
        match writeln!(std::io::stdout(), "{text}") {
            Err(error) if error.kind() != std::io::ErrorKind::BrokenPipe => Err(error.into()),
            _ => Ok(ExitCode::SUCCESS),
        }
    }
}

#[cfg(test)]
mod tests {
    use clap::Subcommand;

    #[test]
    fn the_subcommands_are_well_formed() {
        super::Command::augment_subcommands(clap::Command::new("nordlicht")).debug_assert();
    }
}
