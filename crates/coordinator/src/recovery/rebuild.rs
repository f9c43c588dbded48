//! Forming a cluster from its archive. `nordlicht rebuild` puts the [`Founding`] into the `form-cluster` file.

use std::fs;
use std::io::{ErrorKind, Write};
use std::path::Path;
use std::process::ExitCode;
use std::time::{SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use indicatif::ProgressBar;
use nordlicht_archive::{Rebuilt, Wanted};
use nordlicht_core::catalogue::File;
use nordlicht_core::{ClusterTime, Role, Settings};
use nordlicht_raft::LOG_FILE;
use nordlicht_runtime::{ClusterDir, FORM_CLUSTER};
use nordlicht_state::Founding;

use crate::checksummed;

const MAGIC_AND_VERSION: [u8; 4] = [0xD7, b'N', b'F', 2];

/// So many faults of the archive are named one by one.
const FAULTS_SHOWN: usize = 100;

/// Fails with 1 if the archive lacks files, though the cluster is prepared with all that it has.
pub fn run(dir: &Path, founded_ms: Option<u64>, written_ms: Option<u64>) -> Result<ExitCode> {
    let cluster = ClusterDir::open(dir)?;
    let config =
        cluster.spec.archive.as_ref().context("the cluster file has no [archive] to rebuild from")?;
    let coordinators = cluster.spec.with_role(Role::Coordinator).filter(|_| cluster.spec.data_root.is_none());
    let folders: Vec<_> = coordinators.map(|node| cluster.data_path(node.id)).collect();
    for log in folders.iter().map(|folder| folder.join(LOG_FILE)) {
        ensure!(!log.exists(), "{} exists; restore from it, or empty every data folder first", log.display());
    }
    let (secrets, bar) = (cluster.archive_secrets()?, ProgressBar::no_length());
    let archive = nordlicht_archive::of_cluster(config, &secrets)?;
    let now = ClusterTime(SystemTime::now().duration_since(UNIX_EPOCH)?.as_micros() as u64);
    let relays = &Vec::from_iter(cluster.spec.with_role(Role::Relay).filter_map(|node| node.info().public));
    let Rebuilt { mut catalogue, complete_until, roster, settings, mut faults, is_listed, choice } =
        nordlicht_archive::rebuild(&archive, now, Wanted { founded_ms, written_ms, relays }, |files| {
            bar.set_length(files as u64);
            bar.inc(1);
        })?;
    bar.finish_and_clear();
    ensure!(
        catalogue.cut_until <= now.window(),
        "the archive has readings of the future; set this machine's clock"
    );
    let (lacking, held): (Vec<_>, Vec<_>) =
        catalogue.files().cloned().partition(|file| file.holders.is_empty());
    catalogue.leave_files_to_audit();
    let founding = Founding {
        nodes: cluster.spec.nodes.iter().map(|node| (node.id, node.info())).collect(),
        roster,
        settings: Settings { restored_to: None, ..settings },
        archived: Some((catalogue, ClusterTime(complete_until.start_ms() * 1000))),
    };
    let bytes = encode(&founding);
    ClusterDir::note_formed(dir);
    let places = if folders.is_empty() { vec![cluster.path.clone()] } else { folders.clone() };
    for folder in places {
        let path = folder.join(FORM_CLUSTER);
        let write = || {
            fs::create_dir_all(&folder)?;
            // A failed write must leave no empty file, which would form an empty cluster.
            let mut draft = tempfile::NamedTempFile::new_in(&folder)?;
            draft.write_all(&bytes)?;
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
            fs::File::open(&folder)?.sync_all()
        };
        write().with_context(|| format!("cannot write {}", path.display()))?;
    }
    choice.inspect(|choice| println!("{choice}"));
    // The operator may not wait for the check, and it may fail.
    if !faults.is_empty() {
        println!("The archive is NOT COMPLETE:\n  {}", listing(&faults));
    }
    if folders.is_empty() {
        println!(
            "Copy {} into the empty data folder of every coordinator.",
            cluster.path.join(FORM_CLUSTER).display()
        );
    }
    println!(
        "Start all nodes. The cluster starts with the emergency stop on. Then back up its raft.log: older backups don't fit it."
    );

    println!(
        "The archive's roster may lack the last enrolments and revocations. Check that those hold before you resume."
    );

    // That can take days, and the fleet has no control until the cluster runs.
    let bytes: u64 = held.iter().map(|file| file.seal.bytes).sum();
    println!(
        "Reading the archive's {} MB to check them. The nodes need not wait for that.",
        bytes.div_ceil(1_000_000)
    );
    let bar = ProgressBar::new(bytes);
    let (damaged, lines) = nordlicht_archive::damaged_among(&archive, &held, |file| bar.inc(file.seal.bytes))
        .context("the cluster is prepared, but the archive has not been checked")?;
    bar.finish_and_clear();
    faults.extend(lines);

    let ago = now.ms().saturating_sub(complete_until.start_ms()) / 1000;
    let spoilt = readings(damaged.iter().copied());
    let verdict = match (&faults[..], is_listed) {
        ([], true) => format!("is complete up to {ago} s ago."),
        ([], false) => format!("ends {ago} s ago."),
        _ => format!(
            "ends {ago} s ago. It is NOT COMPLETE, and lacks at least {} readings:\n  {}\n\
             These {} faults will be reported as losses. An object that is named here counts again if it is put back.",
            readings(&lacking) + spoilt,
            listing(&faults),
            faults.len()
        ),
    };
    println!(
        "The archive has {} readings in {} files, and {verdict}",
        readings(&held) - spoilt,
        held.len() - damaged.len()
    );
    if !is_listed {
        println!(
            "Its manifest is of release 0.3 and names no files, so one that is missing can't be noticed."
        );
    }
    Ok(if faults.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn listing(faults: &[String]) -> String {
    faults[..faults.len().min(FAULTS_SHOWN)].join("\n  ")
}

fn readings<'a>(files: impl IntoIterator<Item = &'a File>) -> u64 {
    files.into_iter().map(|file| file.seal.readings).sum()
}

/// A founding's own encoding lacks the safeguards, so those follow it.
fn encode(founding: &Founding) -> Vec<u8> {
    let mut head = MAGIC_AND_VERSION.to_vec();
    ciborium::into_writer(founding, &mut head).expect("plain data always encodes");
    checksummed::encode(&head, &founding.settings.safeguards)
}

/// None if the folder has no such file, or an empty one.
pub fn founding(data: &Path) -> Result<Option<Founding>> {
    let path = data.join(FORM_CLUSTER);
    let bytes = match fs::read(&path) {
        Ok(bytes) if !bytes.trim_ascii().is_empty() => bytes,
        Err(error) if error.kind() != ErrorKind::NotFound => {
            return Err(error).context(path.display().to_string());
        }
        _ => return Ok(None),
    };
    let cbor = checksummed::body(&bytes).and_then(|body| body.strip_prefix(&MAGIC_AND_VERSION));
    let mut rest = cbor.unwrap_or_default();
    let founding = ciborium::from_reader(&mut rest).ok();
    let mut founding: Founding = founding.with_context(|| {
        format!("{} is damaged; run `nordlicht rebuild` again, and copy it whole", path.display())
    })?;
    // `rebuild` of 0.5.1 wrote none.
    founding.settings.safeguards = ciborium::from_reader(rest).unwrap_or_default();
    if let Some((catalogue, _)) = &mut founding.archived {
        if let Some(periods) = cbor.and_then(nordlicht_raft::periods_of_founding) {
            catalogue.periods = periods;
            catalogue.upgrade_to_format_4();
        }
        // `rebuild` of 0.3 put every file in.
        catalogue.leave_files_to_audit();
    }
    Ok(Some(founding))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_file_has_the_archives_ratings() {
        let (data, mut settings) = (tempfile::tempdir().unwrap(), Settings::new(1, Default::default()));
        settings.safeguards.rate(0, Some(400_000)).unwrap();
        let written = Founding::new([].into(), nordlicht_core::Roster::numbered(&[1], 1), settings);
        fs::write(data.path().join(FORM_CLUSTER), encode(&written)).unwrap();
        assert_eq!(founding(data.path()).unwrap().unwrap().settings, written.settings);
    }

    #[test]
    fn a_file_that_is_cut_within_its_first_bytes_forms_no_empty_cluster() {
        let data = tempfile::tempdir().unwrap();
        for len in 0..=MAGIC_AND_VERSION.len() {
            fs::write(data.path().join(FORM_CLUSTER), &MAGIC_AND_VERSION[..len]).unwrap();
            assert_eq!(founding(data.path()).is_ok(), len == 0);
        }
    }
}
