//! Reading and writing small TOML files, with errors that name the file and line.

use std::fmt::Display;
use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::Path;

use anyhow::{Context, Result, anyhow};
use nordlicht_core::NodeId;
use serde::Serialize;
use serde::de::DeserializeOwned;

pub const PUBLIC: u32 = 0o644;
pub const OWNER_ONLY: u32 = 0o600;

pub struct Source<'a> {
    path: &'a Path,
    text: String,
}

impl<'a> Source<'a> {
    pub fn read(path: &'a Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, text })
    }

    pub(crate) fn text(&self) -> &str {
        &self.text
    }

    /// An error quotes no line of the file, and no text in it that may be a key.
    pub fn parse<T: DeserializeOwned>(&self) -> Result<T> {
        toml::from_str(&self.text).map_err(|error| match error.message().trim() {
            "invalid socket address syntax" => self.error(
                error.span(),
                "write an IP address and a port, such as \"10.0.1.11:7000\"; only a node's `peer` and `public` take a host name",
            ),
            message => self.error(error.span(), without_keys(message)),
        })
    }

    pub fn error(&self, span: Option<Range<usize>>, cause: impl Display) -> anyhow::Error {
        let before = &self.text.as_bytes()[..span.map_or(0, |span| span.start.min(self.text.len()))];
        let line = 1 + before.iter().filter(|&&byte| byte == b'\n').count();
        anyhow!("{}:{line}: {cause}", self.path.display())
    }
}

/// Leaves out every string that is quoted as a value, and every word that is long enough to be a key.
pub fn without_keys(message: &str) -> String {
    let value = message.find("string \"").zip(message.rfind(", expected")).filter(|(start, end)| start < end);
    let message = value.map_or(message.to_owned(), |(start, end)| {
        format!("{}a string{}", &message[..start], &message[end..])
    });
    let in_key = |c: char| c.is_ascii_alphanumeric() || "+/".contains(c);
    let plain = |word: &'_ str| match word.strip_suffix(|c| !in_key(c)).unwrap_or(word).len() {
        length @ 20.. => format!("…{}", &word[length..]),
        _ => word.to_owned(),
    };
    message.split_inclusive(|c| !in_key(c)).map(plain).collect()
}

pub fn write_toml(path: &Path, comment: &str, value: &impl Serialize, mode: u32) -> Result<()> {
    replace(path, &format!("# {comment}\n\n{}", toml::to_string(value)?), mode)
}

/// After a power cut the file is either the old one or the new one. An unchanged file is left alone.
pub fn replace(path: &Path, text: &str, mode: u32) -> Result<()> {
    let private_enough = fs::metadata(path).is_ok_and(|old| old.mode() & 0o777 & !mode == 0);
    if private_enough && fs::read_to_string(path).is_ok_and(|old| old == text) {
        return Ok(());
    }
    let write = || {
        let draft = path.with_extension("new");
        // `mode` applies only to a file that this call creates.
        let _ = fs::remove_file(&draft);
        let mut file = OpenOptions::new().write(true).create_new(true).mode(mode).open(&draft)?;
        file.write_all(text.as_bytes())?;
        file.sync_data()?;
        fs::rename(&draft, path)?;
        File::open(folder_of(path))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}

pub fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

/// For `#[serde(with)]`: a node's id as `"gateway:2"`.
pub mod node_id {
    use nordlicht_core::NodeId;
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(id: &NodeId, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(id)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<NodeId, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(serde::de::Error::custom)
    }
}

pub const OWNER_PREFIX: &str = "owner.";

pub fn owner_file(cluster: &str, node: NodeId) -> String {
    format!("{OWNER_PREFIX}{cluster}.{}-{}", node.role.name(), node.index)
}
