//! Where sealed readings are archived.

use std::net::IpAddr;

use anyhow::{Result, bail};
use serde::{Deserialize, Serialize};

use super::problem::require;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveConfig {
    /// `https://HOST/BUCKET`, and optionally a folder in it.
    pub url: String,
    pub region: Option<String>,
    /// How long readings also stay on the gateways.
    #[serde(default = "a_day")]
    pub after_s: u64,
    // Gains keys that expire and renew themselves; nothing to measure. Off, since each node's environment must then
    // name a role. Turn it on where the platform gives out roles. See journal/archive-credentials.md.
    /// Nodes get their keys as `AWS_` variables say, and their secrets hold none.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub key_from_environment: bool,
}

fn a_day() -> u64 {
    86_400
}

pub struct Place<'a> {
    pub endpoint: &'a str,
    pub bucket: &'a str,
    pub prefix: &'a str,
}

impl ArchiveConfig {
    /// Readings leave the gateways as soon as they are there.
    pub fn at(url: String) -> Self {
        Self { url, region: None, after_s: 0, key_from_environment: false }
    }

    pub fn place(&self) -> Result<Place<'_>, String> {
        let (url, wrong) =
            (&self.url, || "write `url` as \"https://HOST/BUCKET\", or with a folder after it".to_owned());
        let (scheme, rest) = url.split_once("://").ok_or_else(wrong)?;
        let (authority, path) = rest.split_once('/').ok_or_else(wrong)?;
        let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.:/[]".contains(c);
        require(["http", "https"].contains(&scheme) && rest.chars().all(is_plain), wrong)?;
        require(!authority.is_empty() && !bucket.is_empty(), wrong)?;
        let (host, port) = match authority.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')) {
            Some((host, port)) => (host, port),
            None => (authority, "1"),
        };
        require(port.parse::<u16>().is_ok() && !host.is_empty(), wrong)?;
        let is_local = host == "localhost"
            || host.trim_matches(['[', ']']).parse().is_ok_and(|ip: IpAddr| ip.is_loopback());
        require(scheme == "https" || is_local, || {
            format!(
                "{url} would carry households' readings unencrypted; use https, which only loopback may do without"
            )
        })?;
        Ok(Place { endpoint: &url[..scheme.len() + 3 + authority.len()], bucket, prefix })
    }
}

/// What the object store knows the cluster by.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ArchiveKey {
    pub id: String,
    pub secret: String,
}

impl ArchiveKey {
    pub const VARIABLES: [&str; 2] = ["NORDLICHT_ARCHIVE_KEY_ID", "NORDLICHT_ARCHIVE_SECRET"];
    pub const GATEWAY_VARIABLES: [&str; 2] =
        ["NORDLICHT_ARCHIVE_GATEWAY_KEY_ID", "NORDLICHT_ARCHIVE_GATEWAY_SECRET"];

    pub(crate) fn in_environment(variables: [&str; 2]) -> Result<Option<Self>> {
        let given = |name| {
            std::env::var(name).ok().map(|text| text.trim().to_owned()).filter(|text| !text.is_empty())
        };
        match variables.map(given) {
            [Some(id), Some(secret)] => Ok(Some(Self { id, secret })),
            [None, None] => Ok(None),
            _ => bail!("the archive needs an access key; set both {}", variables.join(" and ")),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn place(url: &str) -> Result<[String; 3], String> {
        let config = ArchiveConfig::at(url.into());
        config.place().map(|it| [it.endpoint, it.bucket, it.prefix].map(str::to_owned))
    }

    #[test]
    fn a_url_names_an_endpoint_a_bucket_and_a_folder() {
        assert_eq!(place("https://s3.example.net/grid").unwrap(), ["https://s3.example.net", "grid", ""]);
        assert_eq!(place("http://[::1]:8333/grid/a/b/").unwrap(), ["http://[::1]:8333", "grid", "a/b/"]);
        for wrong in [
            "s3://grid/a",
            "https://s3.example.net",
            "https://example.net/",
            "https://a:b@example.net/c",
            "https://example.net:x/c",
        ] {
            assert!(place(wrong).unwrap_err().contains("HOST/BUCKET"), "{wrong}");
        }
        assert!(place("http://s3.example.net/grid").unwrap_err().contains("unencrypted"));
    }
}
