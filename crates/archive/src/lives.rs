//! The lives of a cluster that have left a manifest. A rebuild begins one, and so does its rehearsal.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use anyhow::{Context, Result, bail};
use nordlicht_core::ClusterTime;
use nordlicht_store::Archive;
use nordlicht_wire::Window;

use crate::record::{Life, Manifest, Objects, Record};

const HOUR_US: u64 = 3_600_000_000;
/// A rebuilt cluster takes itself for a rehearsal until the older one has written nothing for this long.
const SILENCE_US: u64 = 7 * 24 * HOUR_US;

/// Each with its newest manifest.
pub struct Lives(pub BTreeMap<Life, Manifest>);

impl Lives {
    pub fn load(archive: &Archive, objects: &Objects) -> io::Result<Self> {
        let mut lives = BTreeMap::new();
        for life in BTreeSet::from_iter(objects.iter().map(|object| Life::of_name(&object.0))) {
            let Some((name, mut manifest)) = Manifest::newest(archive, life, objects)? else { continue };
            if let Some(&[at]) = Manifest::numbers(life, name).as_deref() {
                manifest.at = ClusterTime(at);
            }
            lives.insert(life, manifest);
        }
        // A cluster that was upgraded goes on with the life that it had under 0.3.
        if let Some(last) = lives.get(&Life(None)).map(|manifest| manifest.at)
            && lives.iter().any(|(life, it)| life.0.is_some_and(|founded| founded <= last) && !it.was_rebuilt)
        {
            lives.remove(&Life(None));
        }
        Ok(Self(lives))
    }

    /// The life that was founded then. Under 0.3 it is the one without a name.
    pub fn of(&self, founded: ClusterTime) -> Option<(Life, &Manifest)> {
        let former = || self.0.get_key_value(&Life(None)).filter(|(_, manifest)| manifest.at >= founded);
        self.0.get_key_value(&Life(Some(founded))).or_else(former).map(|(life, manifest)| (*life, manifest))
    }

    /// The one that `founded_ms` names, or else the last, if no other ran beside it or was passed over by it.
    pub fn choose(&self, founded_ms: Option<u64>) -> Result<(Life, &Manifest)> {
        let ms = |life: &Life| life.0.unwrap_or_default().ms();
        let listing = || {
            let line = |(life, it): (&Life, &Manifest)| {
                let origin = if it.was_rebuilt { "rebuilt" } else { "formed" };
                format!("\n  --founded {}: {origin} then, last wrote at {}", ms(life), it.at.ms())
            };
            String::from_iter(self.0.iter().map(line))
        };
        let named = self.0.iter().filter(|(life, _)| founded_ms.is_none_or(|wanted| ms(life) == wanted));
        let (life, manifest) = named.max_by_key(|(_, manifest)| manifest.at).with_context(|| match founded_ms {
            Some(_) if !self.0.is_empty() => format!("no cluster was founded then; the archive has:{}", listing()),
            _ => "the archive has no manifest of this cluster that can be read; check [archive] url, and that \
                  admin/ is the cluster's own"
                .to_owned(),
        })?;
        // An older one outlived its founding or was not rebuilt from, or a younger one ran until its last hour.
        let is_rival = |(other, it): (&Life, &Manifest)| match other < life {
            true => Some(it.at) > life.0 || !manifest.was_rebuilt,
            false => other != life && it.at.0 + HOUR_US > manifest.at.0,
        };
        if founded_ms.is_none() && self.0.iter().any(is_rival) {
            bail!(
                "two clusters have used the archive, as in a trial or a rehearsal; say which is the real one, by its \
                 time in milliseconds:{}",
                listing()
            );
        }
        Ok((*life, manifest))
    }

    /// Whether a life that is younger than `life`, and is not the reader's, may have uploaded files.
    pub fn has_younger(&self, life: Life, reader: Life) -> bool {
        self.0.keys().any(|other| *other > life && *other != reader)
    }

    /// The lives that were rebuilt after this one last wrote. Its backup knows nothing of them.
    pub fn successors(&self, life: Life) -> impl Iterator<Item = (Life, &Manifest)> {
        let last = self.0.get(&life).map(|manifest| manifest.at);
        let later = self.0.iter().filter(move |(it, _)| **it > life && last.is_some() && it.0 >= last);
        later.filter(|(_, manifest)| manifest.was_rebuilt).map(|(life, manifest)| (*life, manifest))
    }

    /// What an older life keeps, if it may still run beside the one that was founded then.
    pub fn kept_by_others(&self, founded: ClusterTime, now: ClusterTime) -> Window {
        let older = self.0.range(..Life(Some(founded))).map(|(_, manifest)| manifest);
        let running = older.filter(|it| it.at.max(founded).0 + SILENCE_US > now.0);
        running.map(|manifest| manifest.kept_from).min().unwrap_or(Window::NEVER)
    }
}
