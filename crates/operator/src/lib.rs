//! The operators' subcommands: status, tokens and orders.

mod direct;
mod forgotten;
mod orders;
mod schedule;
mod spare;
mod status;
mod stop;
mod token_keys;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use nordlicht_api::{DEFAULT_DIR, Target, client};
use nordlicht_core::token::TokenRole;
use nordlicht_runtime::ClusterDir;
pub use token_keys::may_forget_token_key;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show a running cluster's nodes and regions.
    Status {
        #[command(flatten)]
        cluster: Target,
        // Gains the API's reply as it is; nothing to measure. Off, since people read the summary. Turn it on in
        // scripts. No journal entry covers it.
        #[arg(long)]
        json: bool,
        // Gains restarts that dent nothing; nothing to measure. Off, since it may wait for long. Turn it on before each
        // stop of a node. See journal/rolling-upgrades.md.
        /// First wait until the cluster can spare any one node, and fail after so many seconds [default: 600]
        #[arg(long, value_name = "SECONDS", num_args = 0..=1, default_missing_value = "600")]
        wait: Option<u32>,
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
        /// It ends after this long, such as 8h or 90d, or `never` [default: 7d; never for a viewer]
        #[arg(long, value_name = "SPAN", value_parser = expiry)]
        expires_in: Option<Expiry>,
        // Gains a control room that can't steer another's regions; nothing to measure. Off, since only the operator
        // knows who has which. Turn it on for each token that needs fewer than all. See journal/rolling-upgrades.md.
        /// An operator's token then gives orders only for these, such as 0,3. It still reads all
        #[arg(long, value_delimiter = ',')]
        regions: Vec<u16>,
    },
    /// Load, show or clear what the regions have sold: FCR, FFR, droop and aFRR, by the quarter of an hour.
    #[command(subcommand)]
    Schedule(schedule::Command),
    #[command(flatten)]
    Order(orders::Command),
}

fn token_role() -> impl TypedValueParser<Value = TokenRole> {
    let named =
        |name: String| TokenRole::ALL.into_iter().find(|role| role.name() == name).ok_or("not a role");
    PossibleValuesParser::new(TokenRole::ALL.map(TokenRole::name)).try_map(named)
}

/// In milliseconds since 1970.
#[derive(Clone, Copy)]
pub struct Expiry(Option<u64>);

fn expiry(span: &str) -> Result<Expiry, &'static str> {
    if span == "never" {
        return Ok(Expiry(None));
    }
    let now = jiff::Timestamp::now().to_zoned_datetime(jiff::tz::TimeZone::UTC);
    let end = span
        .parse()
        .ok()
        .filter(|span: &jiff::Span| span.is_positive())
        .and_then(|span| now.checked_add(span).ok());
    let end = end.ok_or("give a span with its unit, such as 30m, 8h or 90d, or `never`")?;
    Ok(Expiry(Some(end.timestamp().as_millisecond() as u64)))
}

impl Command {
    pub fn run(self) -> anyhow::Result<ExitCode> {
        let text = match self {
            Self::Status { cluster, json, wait } => {
                let status = match wait {
                    Some(seconds) => spare::await_spare(&cluster.client()?, seconds)?,
                    None => status::fetch(&cluster.client()?)?,
                };
                if cluster.api.is_empty() {
                    ClusterDir::note_formed(&cluster.dir);
                }
                match json {
                    true => serde_json::to_string_pretty(&status)?,
                    false => status::render(&status) + &forgotten::remark(&status, &cluster),
                }
            }
            Self::Token { dir, role, name, expires_in, regions } => {
                anyhow::ensure!(
                    regions.is_empty() || role == TokenRole::Operator,
                    "--regions limits orders, so it needs --role operator"
                );
                let expires_ms = expires_in.map_or_else(|| client::usual_expiry_ms(role), |Expiry(ms)| ms);
                client::mint(
                    &ClusterDir::open(&dir)?,
                    role,
                    name.unwrap_or_else(client::local_user),
                    expires_ms,
                    regions,
                )?
            }
            Self::Schedule(command) => command.run()?,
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
