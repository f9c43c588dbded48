//! The folder or bucket that the hours go to, and the names in it.

use std::collections::BTreeSet;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use nordlicht_api::moment::{self, Moment};
use nordlicht_runtime::ArchiveConfig;
use nordlicht_store::Bucket;
use nordlicht_wire::{FeederId, Window};
use serde::{Deserialize, Serialize};

use super::folder::{Folder, read};

const CHARTER: &str = "export.json";
const MANIFESTS: &str = "manifests/";

/// What the first run decides for all later ones, so that an hour's files have the same names at every try.
#[derive(Serialize, Deserialize)]
pub struct Charter {
    /// It tells one cluster from another.
    pub founded_us: u64,
    /// The first hour's start, in milliseconds since 1970.
    pub start: u64,
    pub feeders_per_folder: std::num::NonZeroU16,
}

impl Charter {
    pub fn name(&self, table: &str, feeder: FeederId, hour: Window) -> String {
        let count = u32::from(self.feeders_per_folder.get());
        let first = u32::from(feeder) / count * count;
        format!("{table}/feeders-{first}-{}/{}.parquet", first + count - 1, hour_name(hour))
    }
}

/// Such as `2027-01-04T18Z`.
pub fn hour_name(hour: Window) -> String {
    moment::text(hour.start_ms()).replace(":00:00.000", "")
}

pub struct Place {
    bucket: Arc<dyn Bucket>,
    name: String,
}

impl Place {
    pub fn open(out: &str) -> Result<Self> {
        let bucket: Arc<dyn Bucket> = if out.contains("://") {
            let config =
                ArchiveConfig { region: std::env::var("AWS_REGION").ok(), ..ArchiveConfig::at(out.into()) };
            config.place().map_err(|problem| anyhow!(problem.replace("`url`", "--out")))?;
            nordlicht_archive::open(&config, None, "")?.0
        } else {
            Arc::new(Folder::open(Path::new(out)).with_context(|| format!("cannot write to {out}"))?)
        };
        Ok(Self { bucket, name: out.trim_end_matches('/').to_owned() })
    }

    /// None if nothing has been exported to here.
    pub fn charter(&self, founded_us: u64) -> Result<Option<Charter>> {
        let read = || {
            let Some((_, bytes)) = self.bucket.objects(CHARTER)?.into_iter().find(|it| it.0 == CHARTER)
            else {
                return anyhow::Ok(None);
            };
            Ok(Some(serde_json::from_slice::<Charter>(&self.bucket.get(CHARTER, 0..bytes)?)?))
        };
        let (charter, name) =
            (read().with_context(|| format!("cannot read {}/{CHARTER}", self.name))?, &self.name);
        match &charter {
            Some(charter) => ensure!(
                charter.founded_us == founded_us,
                "{name} has the export of another cluster; give another --out. If this one is a rebuild of that, \
                 set `founded_us` in {CHARTER} to {founded_us}"
            ),
            None => ensure!(
                self.written_hours()?.is_empty(),
                "{name} has exported hours, but no {CHARTER}; put it back, or give another --out"
            ),
        }
        Ok(charter)
    }

    pub fn put_charter(&self, charter: &Charter) -> Result<()> {
        self.put_json(CHARTER, charter)
    }

    /// The hours that have a manifest.
    pub fn written_hours(&self) -> Result<BTreeSet<Window>> {
        let objects = self.bucket.objects(MANIFESTS).with_context(|| format!("cannot list {}", self.name))?;
        let hour = |(name, _): &(String, u64)| {
            let hour = name.strip_prefix(MANIFESTS)?.strip_suffix("Z.json")?;
            Some(Window::of_ms(format!("{hour}:00:00Z").parse::<Moment>().ok()?.ms(0)))
        };
        Ok(objects.iter().filter_map(hour).collect())
    }

    pub fn put_manifest(&self, hour: Window, manifest: &impl Serialize) -> Result<()> {
        self.put_json(&format!("{MANIFESTS}{}.json", hour_name(hour)), manifest)
    }

    fn put_json(&self, name: &str, value: &impl Serialize) -> Result<()> {
        let text = Bytes::from(serde_json::to_string_pretty(value)? + "\n");
        let piece = |range: std::ops::Range<u64>| Ok(text.slice(range.start as usize..range.end as usize));
        self.bucket.put(name, text.len() as u64, &piece).with_context(|| self.unwritten(name))
    }

    /// Returns the file's size.
    pub fn put_file(&self, name: &str, file: &File) -> Result<u64> {
        let bytes = file.metadata()?.len();
        self.bucket.put(name, bytes, &|range| read(file, range)).with_context(|| self.unwritten(name))?;
        Ok(bytes)
    }

    fn unwritten(&self, name: &str) -> String {
        format!("cannot write {}/{name}", self.name)
    }
}
