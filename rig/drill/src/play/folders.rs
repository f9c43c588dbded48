//! Where a drill writes. It replaces an earlier drill's files, and nobody else's.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

use crate::options::DrillOptions;
use crate::rig;

/// Marks a folder as a drill's, and names the drill if it spans hosts.
const MARK: &str = ".nordlicht-drill";
const RESULTS: [&str; 4] = ["record", "logs", "report.json", "report.html"];

pub struct Folders {
    pub out: PathBuf,
    pub record: PathBuf,
    pub logs: PathBuf,
    /// The nodes' keys and data. Deleted when this is dropped, unless it is to be kept.
    pub cluster: PathBuf,
    keep_cluster: bool,
    _locks: Vec<File>,
}

impl Folders {
    /// A host that `rejoins` its running `drill` keeps its data, and its earlier records beside the new one.
    pub fn claim(options: &DrillOptions, drill: &str, rejoins: bool) -> Result<Self> {
        let out = std::path::absolute(&options.out)?;
        let data = options.data.as_ref().map_or(Ok(out.clone()), std::path::absolute)?;
        let locks = if data == out {
            vec![take_over(&out, &[&RESULTS[..], &["cluster"]].concat(), drill, rejoins)?]
        } else {
            vec![take_over(&out, &RESULTS, drill, rejoins)?, take_over(&data, &["cluster"], drill, rejoins)?]
        };
        let (record, logs) = (out.join("record"), out.join("logs"));
        if record.exists() {
            fs::rename(&record, earlier_record(&out, earlier_records(&out).count()))?;
        }
        fs::create_dir_all(&record)?;
        fs::create_dir_all(&logs)?;
        Ok(Self {
            out,
            record,
            logs,
            cluster: data.join("cluster"),
            keep_cluster: options.keep_data,
            _locks: locks,
        })
    }

    /// For `collect`, which writes a record and a report alone.
    pub fn claim_results(out: &Path) -> Result<File> {
        take_over(out, &RESULTS, "", false)
    }

    /// The drill on several hosts that wrote this folder, unless the mark was lost in copying.
    pub fn drill_in(folder: &Path) -> Option<String> {
        fs::read_to_string(folder.join(MARK)).ok()
    }
}

impl Drop for Folders {
    fn drop(&mut self) {
        if !self.keep_cluster
            && self.cluster.exists()
            && let Err(error) = fs::remove_dir_all(&self.cluster)
        {
            eprintln!("cannot delete {}: {error}", self.cluster.display());
        }
    }
}

/// The records that a host wrote before it was started again.
pub fn earlier_records(out: &Path) -> impl Iterator<Item = PathBuf> {
    (0..).map(|number| earlier_record(out, number)).take_while(|path| path.exists())
}

fn earlier_record(out: &Path, number: usize) -> PathBuf {
    out.join(format!("record-earlier-{number}"))
}

fn take_over(folder: &Path, names: &[&str], drill: &str, rejoins: bool) -> Result<File> {
    let (mark, paths) = (folder.join(MARK), names.iter().map(|name| folder.join(name)));
    let present: Vec<PathBuf> = paths.filter(|path| path.exists()).chain(earlier_records(folder)).collect();
    if let Some(path) = present.first() {
        ensure!(mark.exists(), "{} exists and no drill wrote it; choose another folder", path.display());
    }
    let lock = rig::lock(&mark)?;
    if !rejoins || Folders::drill_in(folder).as_deref() != Some(drill) {
        for path in present {
            let removed = if path.is_dir() { fs::remove_dir_all(&path) } else { fs::remove_file(&path) };
            removed.with_context(|| format!("cannot delete {}", path.display()))?;
        }
        fs::write(&mark, drill)?;
        // If a power cut lost the mark, the host would delete its own nodes' data when started again.
        lock.sync_all()?;
        File::open(folder)?.sync_all()?;
    }
    Ok(lock)
}
