//! The operators' subcommands: status, tokens and orders.

mod orders;
mod status;
mod stop;

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use nordlicht_api::{DEFAULT_DIR, Target, client};
use nordlicht_core::token::{Token, TokenRole};
use nordlicht_runtime::ClusterDir;

#[derive(clap::Subcommand)]
pub enum Command {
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
