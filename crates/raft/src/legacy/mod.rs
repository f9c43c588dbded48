//! The earlier formats of `raft.log`, and their conversion to today's types.
//!
//! Postcard goes by position, so the types of an earlier format must never change. The conversion goes by *name*: a
//! field that is new since needs `#[serde(default)]`, a renamed one `#[serde(alias)]`, and a removed one nothing. A type
//! that has changed in another way gets a `Serialize` of its own here, which writes what today's type reads.
//! What needs the whole state belongs in [`nordlicht_state::legacy::upgrade`].

mod v1;
mod v2;
mod v3;

use std::collections::BTreeMap;
use std::io;

use nordlicht_core::catalogue::{Period, Periods};
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize, Serializer};

use crate::SnapshotMeta;
use crate::record::{NAME, Record};

/// None if the body is no record of its format. An error means that it is one, and that today's types can't hold it.
type Converted = Option<io::Result<Record>>;

/// Reads the body of a record in format 1, 2 or 3.
pub fn read(format: u32, body: &[u8]) -> Converted {
    [v1::read, v2::read, v3::read][format as usize - 1](body)
}

fn snapshot(meta: SnapshotMeta, state: impl Serialize) -> io::Result<Record> {
    Ok(Record::Snapshot(meta, by_name::<nordlicht_state::State>(state)?.encode(Vec::new()).into()))
}

fn by_name<New: DeserializeOwned>(old: impl Serialize) -> io::Result<New> {
    let mut named = Vec::new();
    ciborium::into_writer(&old, &mut named).map_err(io::Error::other)?;
    drop(old);
    ciborium::from_reader(&named[..])
        .map_err(|error| io::Error::other(format!("cannot convert {NAME} from an earlier format: {error}")))
}

/// The catalogue had a plain map of its periods.
fn periods<S: Serializer>(old: &BTreeMap<u64, impl Serialize>, serializer: S) -> Result<S::Ok, S::Error> {
    let periods: io::Result<Periods> = old.values().map(by_name::<Period>).collect();
    periods.map_err(serde::ser::Error::custom)?.serialize(serializer)
}

/// Those of a founding in CBOR, if `rebuild` of 0.3 or 0.4 wrote it.
pub fn periods_of_founding(cbor: &[u8]) -> Option<Periods> {
    #[derive(Deserialize)]
    struct Founding {
        archived: (Catalogue, IgnoredAny),
    }
    #[derive(Deserialize)]
    struct Catalogue {
        periods: BTreeMap<u64, Period>,
    }
    let founding: Founding = ciborium::from_reader(cbor).ok()?;
    Some(founding.archived.0.periods.into_values().collect())
}

macro_rules! frozen {
    ($($item:item)*) => { $(#[derive(serde::Serialize, serde::Deserialize)] $item)* };
}
use frozen;

/// Converts whatever decodes of many small numbers, and returns how many first bytes, and so variants, there were.
#[cfg(test)]
fn converted<Old: Serialize + DeserializeOwned, New: DeserializeOwned>() -> usize {
    use rand::{Rng, SeedableRng};

    let (mut rng, mut variants) = (rand::rngs::StdRng::seed_from_u64(1), std::collections::HashSet::new());
    for first in (0..32).cycle().take(2400) {
        let small =
            |_| if rng.random_ratio(1, 50) { rng.random_range(2..32) } else { rng.random_range(0..2) };
        let bytes = Vec::from_iter([first].into_iter().chain((0..400).map(small)));
        if let Ok(old) = postcard::from_bytes::<Old>(&bytes) {
            by_name::<New>(old)
                .unwrap_or_else(|error| panic!("{}, {bytes:?}: {error}", std::any::type_name::<Old>()));
            variants.insert(first);
        }
    }
    variants.len()
}
