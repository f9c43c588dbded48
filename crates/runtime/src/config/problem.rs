//! What is wrong with a config file, and where.

use serde::Deserialize;
use serde::de::IgnoredAny;
use toml::Spanned;

use crate::files::Source;

pub struct Problem {
    table: Table,
    pub cause: String,
}

#[derive(Clone, Copy)]
pub enum Table {
    Top,
    Fleet,
    Droop,
    Retention,
    Archive,
    Node(usize),
    Concentrator(usize),
    Tunnel(usize),
}

impl Table {
    pub fn blame(self, outcome: Result<(), String>) -> Result<(), Problem> {
        outcome.map_err(|cause| Problem { table: self, cause })
    }
}

impl Problem {
    /// Names the file, and the line on which the faulty table starts.
    pub fn locate(self, source: &Source) -> anyhow::Error {
        #[derive(Default, Deserialize)]
        #[serde(default)]
        struct Tables {
            fleet: Option<Spanned<IgnoredAny>>,
            droop: Option<Spanned<IgnoredAny>>,
            retention: Option<Spanned<IgnoredAny>>,
            archive: Option<Spanned<IgnoredAny>>,
            node: Vec<Spanned<IgnoredAny>>,
            tunnel: Vec<Spanned<IgnoredAny>>,
            concentrator: Vec<Spanned<IgnoredAny>>,
        }
        let tables: Tables = source.parse().unwrap_or_default();
        let table = match self.table {
            Table::Top => None,
            Table::Fleet => tables.fleet.as_ref(),
            Table::Droop => tables.droop.as_ref(),
            Table::Retention => tables.retention.as_ref(),
            Table::Archive => tables.archive.as_ref(),
            Table::Node(index) => tables.node.get(index),
            Table::Concentrator(index) => tables.concentrator.get(index),
            Table::Tunnel(index) => tables.tunnel.get(index),
        };
        source.error(table.map(Spanned::span), self.cause)
    }
}

pub fn require(holds: bool, cause: impl FnOnce() -> String) -> Result<(), String> {
    if holds { Ok(()) } else { Err(cause()) }
}

pub fn require_file_name(name: &str) -> Result<(), String> {
    let plain = |c: char| c.is_ascii_alphanumeric() || c == '-' || c == '_';
    require((1..=64).contains(&name.len()) && name.chars().all(plain), || {
        format!("{name:?} names a file, so it must be 1 to 64 ASCII letters, digits, - or _")
    })
}
