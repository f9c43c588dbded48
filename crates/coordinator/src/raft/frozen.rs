//! What the earlier formats of `raft.log` share: their conversion to today's types.
//!
//! Postcard goes by position, so the types of an earlier format must never change. The conversion goes by *name*: a
//! field that is new since needs `#[serde(default)]`, a renamed one `#[serde(alias)]`, and a removed one nothing.
//! What a default can't express belongs in `state/upgrade.rs`.

use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::SnapshotMeta;
use super::record::{NAME, Record};

/// None if the body is no record of its format. An error means that it is one, and that today's types can't hold it.
pub type Converted = Option<io::Result<Record>>;

/// Converts a snapshot whose state has the type `Old`.
pub fn snapshot<Old: Serialize + DeserializeOwned>(meta: SnapshotMeta, data: &[u8]) -> Converted {
    let state = by_name::<crate::state::State>(postcard::from_bytes::<Old>(data).ok()?);
    Some(state.map(|state| Record::Snapshot(meta, state.encode(Vec::new()).into())))
}

pub fn by_name<New: DeserializeOwned>(old: impl Serialize) -> io::Result<New> {
    let mut named = Vec::new();
    ciborium::into_writer(&old, &mut named).map_err(io::Error::other)?;
    drop(old);
    ciborium::from_reader(&named[..])
        .map_err(|error| io::Error::other(format!("cannot convert {NAME} from an earlier format: {error}")))
}

macro_rules! frozen {
    ($($item:item)*) => { $(#[derive(serde::Serialize, serde::Deserialize)] $item)* };
}
pub(super) use frozen;
