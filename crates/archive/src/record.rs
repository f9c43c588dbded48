//! What the archive holds beside sealed files, so that a cluster can be rebuilt from it: the roster, and a manifest.
//!
//! The last of each in the order of names counts, and the others are deleted.

use std::io;

use bytes::Bytes;
use nordlicht_core::catalogue::Loss;
use nordlicht_core::{ClusterTime, Roster, Settings};
use nordlicht_store::Archive;
use nordlicht_wire::Window;
use serde::{Deserialize, Serialize};

const MAGIC_AND_VERSION: [u8; 4] = [0xD7, b'N', b'A', 2];

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub kept_from: Window,
    /// The archive has every reading before this, but for `losses`.
    pub complete_until: Window,
    pub losses: Vec<Loss>,
    pub settings: Settings,
}

pub trait Record: Sized {
    const PREFIX: &str;

    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: &[u8]) -> Option<Self>;

    /// What goes into its name before the time.
    fn rank(&self) -> String {
        String::new()
    }

    fn save(&self, archive: &Archive, at: ClusterTime) -> io::Result<()> {
        let mut bytes = [&MAGIC_AND_VERSION, &self.encode()[..]].concat();
        bytes.extend(crc32c::crc32c(&bytes).to_le_bytes());
        let (name, bytes) = (format!("{}{}{:020}", Self::PREFIX, self.rank(), at.0), Bytes::from(bytes));
        archive.0.put(&name, bytes.len() as u64, &|range| {
            Ok(bytes.slice(range.start as usize..range.end as usize))
        })
    }

    /// The newest among `objects`.
    fn load(archive: &Archive, objects: &[(String, u64)]) -> io::Result<Option<Self>> {
        let Some((name, size)) = objects.iter().filter(|it| it.0.starts_with(Self::PREFIX)).max() else {
            return Ok(None);
        };
        let bytes = archive.0.get(name, 0..*size)?;
        let body = bytes
            .split_last_chunk()
            .filter(|(body, checksum)| crc32c::crc32c(body).to_le_bytes() == **checksum);
        let damaged = || {
            io::Error::new(io::ErrorKind::InvalidData, format!("{name} is damaged, or of a later release"))
        };
        let body = body.and_then(|(body, _)| body.strip_prefix(&MAGIC_AND_VERSION)).ok_or_else(damaged)?;
        Self::decode(body).map(Some).ok_or_else(damaged)
    }

    /// All among `objects` but the newest.
    fn outdated(objects: &[(String, u64)]) -> Vec<&str> {
        let mut names: Vec<_> =
            objects.iter().map(|it| &*it.0).filter(|name| name.starts_with(Self::PREFIX)).collect();
        names.sort_unstable();
        names.pop();
        names
    }
}

impl Record for Manifest {
    const PREFIX: &str = "manifest-";

    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(self).expect("its keys are numbers and text")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        serde_json::from_slice(bytes).ok()
    }
}

impl Record for Roster {
    const PREFIX: &str = "roster-";

    /// Seats are never given up. So a roster from a backup doesn't replace the one that later files need.
    fn rank(&self) -> String {
        format!("{:012}-", self.feeders().iter().map(|roll| u64::from(roll.seats())).sum::<u64>())
    }

    fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a roster always encodes")
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}
