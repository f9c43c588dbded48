//! The config file. Its types refuse what is out of range, so that each error names its line.

use std::fmt;
use std::path::{Path, PathBuf};
use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Result, ensure};
use nordlicht_runtime::files::{Source, folder_of};
use serde::Deserialize;
use toml::Spanned;

use crate::{mqtt, ocpp, sunspec};

/// A number from `MIN` to `MAX`.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "i64")]
pub struct Within<const MIN: u16, const MAX: u16, const DEFAULT: u16 = MIN>(pub u16);

impl<const MIN: u16, const MAX: u16, const DEFAULT: u16> Default for Within<MIN, MAX, DEFAULT> {
    fn default() -> Self {
        Self(DEFAULT)
    }
}

impl<const MIN: u16, const MAX: u16, const DEFAULT: u16> TryFrom<i64> for Within<MIN, MAX, DEFAULT> {
    type Error = String;

    fn try_from(number: i64) -> Result<Self, String> {
        let fitting = u16::try_from(number).ok().filter(|it| (MIN..=MAX).contains(it));
        fitting.map(Self).ok_or_else(|| format!("write a number from {MIN} to {MAX}, not {number}"))
    }
}

#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(try_from = "String")]
pub struct Address {
    /// An IPv6 address keeps its brackets.
    pub host: String,
    pub port: u16,
}

impl FromStr for Address {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parts =
            text.trim().rsplit_once(':').filter(|(host, _)| !host.is_empty() && !host.contains(['/', ' ']));
        let address =
            parts.and_then(|(host, port)| Some(Self { host: host.to_lowercase(), port: port.parse().ok()? }));
        address.ok_or("write a host and a port, such as 192.168.1.40:502")
    }
}

impl TryFrom<String> for Address {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

impl fmt::Display for Address {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}", self.host, self.port)
    }
}

pub enum Link {
    Sunspec(sunspec::Config),
    Mqtt(Box<mqtt::Config>),
    Ocpp(Arc<ocpp::Config>),
}

impl Link {
    /// Inverters at one address may have to share a connection.
    pub fn shared_address(&self) -> Option<String> {
        if let Self::Sunspec(config) = self { Some(config.address.to_string()) } else { None }
    }

    /// Refuses a second link to the same appliance.
    fn place_beside(&self, other: &Self) -> Result<(), &'static str> {
        match (self, other) {
            (Self::Sunspec(own), Self::Sunspec(other)) => own.place_beside(other),
            (Self::Mqtt(own), Self::Mqtt(other)) if own.overlaps(other) => {
                Err("an appliance above has the same `power` or `setpoint`, so it would count twice")
            }
            (Self::Ocpp(own), Self::Ocpp(other)) if own.overlaps(other) => {
                Err("an appliance above has the same `id`; only one connector of a charger can be a device")
            }
            _ => Ok(()),
        }
    }
}

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Appliance {
    pub keys: PathBuf,
    /// It is always over 100, so the cluster counts every such device as slow.
    pub delay_ms: Option<Within<200, 60_000, 2000>>,
    #[serde(default)]
    pub reserve_percent: Within<4, 95, 10>,
    #[serde(default)]
    pub ceiling_percent: Within<5, 100, 100>,
    pub sunspec: Option<sunspec::Config>,
    pub mqtt: Option<Box<mqtt::Config>>,
    pub ocpp: Option<Arc<ocpp::Config>>,
}

/// An appliance, with its one link taken out.
pub struct Linked(pub Appliance, pub Link);

impl TryFrom<Appliance> for Linked {
    type Error = &'static str;

    fn try_from(mut appliance: Appliance) -> Result<Self, Self::Error> {
        match (appliance.sunspec.take(), appliance.mqtt.take(), appliance.ocpp.take()) {
            (Some(config), None, None) => Ok(Self(appliance, Link::Sunspec(config))),
            (None, Some(config), None) => config.check().map(|()| Self(appliance, Link::Mqtt(config))),
            (None, None, Some(config)) => {
                appliance.delay_ms.get_or_insert(Within(ocpp::DELAY_MS));
                config.check().map(|()| Self(appliance, Link::Ocpp(config)))
            }
            _ => Err("an appliance needs either `sunspec`, `mqtt` or `ocpp`"),
        }
    }
}

/// Also returns the port for chargers, if the file has one.
pub fn load(path: &Path) -> Result<(Vec<Linked>, Option<ocpp::Door>)> {
    #[derive(Deserialize)]
    #[serde(deny_unknown_fields)]
    struct File {
        #[serde(default)]
        appliance: Vec<Spanned<Appliance>>,
        ocpp: Option<ocpp::Door>,
    }
    let source = Source::read(path)?;
    let File { appliance: all, ocpp: mut door } = source.parse()?;
    door.iter_mut().for_each(|it| it.place_in(folder_of(path)));
    ensure!(!all.is_empty(), "{} has no [[appliance]]", path.display());
    let mut linked = Vec::<Linked>::new();
    for table in all {
        let (span, mut appliance) = (table.span(), table.into_inner());
        appliance.keys = folder_of(path).join(&appliance.keys);
        if appliance.ocpp.is_some() && door.is_none() {
            return Err(
                source.error(Some(span), "a charger needs a table [ocpp], with the address to `listen` on")
            );
        }
        let checked = Linked::try_from(appliance)
            .and_then(|new| linked.iter().try_for_each(|it| new.1.place_beside(&it.1)).map(|()| new));
        linked.push(checked.map_err(|cause| source.error(Some(span), cause))?);
    }
    Ok((linked, door))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<Vec<Linked>> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(&file, text)?;
        Ok(load(file.path())?.0)
    }

    #[test]
    fn the_manuals_example_loads() {
        let example = include_str!("../../../docs/integrate/agent.md")
            .split("```")
            .find_map(|it| it.strip_prefix("toml"));
        let all = parse(example.unwrap()).unwrap();
        assert!(matches!(all[..], [Linked(_, Link::Sunspec(_)), Linked(_, Link::Mqtt(_))]));
        let example = include_str!("../../../docs/integrate/ocpp.md")
            .split("```")
            .find_map(|it| it.strip_prefix("toml"));
        assert!(matches!(parse(example.unwrap()).unwrap()[..], [Linked(_, Link::Ocpp(_))]));
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (line, expected) in [
            ("sunspec.address = 'a:1'\n[[appliance]]\nkeys = 'b'", ":4: an appliance needs either"),
            (
                "sunspec.address = 'a:1'\n[[appliance]]\nkeys = 'b'\nsunspec.address = 'A:1'",
                ":4: an appliance above",
            ),
            ("ocpp = { id = 'a', password = '0123456789abcdef' }", ":1: a charger needs a table [ocpp]"),
            (
                "ocpp = { id = 'a', password = 'short' }\n[ocpp]\nlisten = '[::1]:1'",
                ":1: a charger's `password` needs",
            ),
            ("delay_ms = 50", ":3: write a number from 200 to 60000, not 50"),
            ("sunspec.address = 'inverter'", ":3: write a host and a port"),
            ("dealy_ms = 500", ":3: unknown field"),
        ] {
            let error = parse(&format!("[[appliance]]\nkeys = 'a'\n{line}")).err().unwrap().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
