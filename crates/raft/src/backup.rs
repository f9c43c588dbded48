//! `nordlicht backup`: a copy of a coordinator's log, proven by replaying it as a restore would.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use nordlicht_runtime::files::folder_of;
use nordlicht_state::State;
use openraft::EntryPayload;

use super::file::{Contents, Ending, stated_len, whole_records, with_stated_len};
use super::record::NAME;

/// The coordinator may be running, since any beginning of its file is an earlier state. Returns what to tell the operator.
pub fn make(data: &Path, out: &Path) -> Result<String> {
    let source = data.join(NAME);
    let bytes = fs::read(&source).with_context(|| format!("cannot read {}", source.display()))?;
    let summary = replay(&bytes)
        .with_context(|| format!("{} is no use as a backup; try another coordinator's", source.display()))?;
    let bytes = with_stated_len(&bytes).expect("a log that replays has a first record");
    let write = || {
        let mut draft = tempfile::NamedTempFile::new_in(folder_of(out))?;
        draft.write_all(&bytes)?;
        draft.as_file().sync_all()?;
        draft.persist_noclobber(out)?;
        File::open(folder_of(out))?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", out.display()))?;
    Ok(sound(out, &summary))
}

/// A restore would take a torn file for an earlier state. But [`make`] writes none, so it has lost an unknown part since.
pub fn verify(backup: &Path) -> Result<String> {
    let bytes = fs::read(backup).with_context(|| format!("cannot read {}", backup.display()))?;
    let summary = replay(&bytes).with_context(|| format!("{} can't be restored", backup.display()))?;
    ensure!(
        whole_records(&bytes).len() == bytes.len(),
        "{} is cut short. What is left would restore {summary}",
        backup.display()
    );
    Ok(match stated_len(&bytes) {
        Some(_) => sound(backup, &summary),
        None => format!(
            "{} would restore {summary}.\nIt is a plain copy of a log, or a backup of 0.5.0 or earlier. Those state no \
             length, so only that map version shows whether it is whole.",
            backup.display()
        ),
    })
}

fn sound(backup: &Path, summary: &str) -> String {
    format!("{} is a sound backup of {summary}.", backup.display())
}

fn replay(bytes: &[u8]) -> Result<String> {
    let whole = stated_len(bytes).unwrap_or(0);
    ensure!(bytes.len() >= whole, "it is cut short, to {} of {whole} bytes", bytes.len());
    let (contents, ending) = Contents::decode(bytes)?;
    ensure!(ending != Ending::Damaged, "it is damaged, or no coordinator's log");
    ensure!(contents.whole, "it is cut short, or its coordinator had not caught up");
    let mut state = match &contents.snapshot {
        Some((_, data)) => State::decode(data).context("its snapshot can't be read")?,
        None => State::default(),
    };
    for entry in contents.entries.iter().filter(|entry| Some(entry.log_id) > contents.purged) {
        if let EntryPayload::Normal(command) = &entry.payload {
            state.apply(entry.log_id.index, command);
        }
    }
    let cluster = state.cluster.context("no cluster had been formed")?;
    let feeders = cluster.roster.feeders();
    let devices: u64 = feeders.iter().map(|roll| u64::from(roll.open())).sum();
    Ok(format!(
        "cluster {} at map version {}, with {} nodes, {} feeders and {devices} devices",
        contents.cluster.unwrap_or_default(),
        cluster.map.version,
        cluster.map.nodes.len(),
        feeders.len()
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_cut_backup_is_called_sound_or_restored() {
        let releases = Path::new(env!("CARGO_MANIFEST_DIR")).join("../nordlicht/tests/releases");
        for data in ["0.1.0", "0.4.0"].map(|it| releases.join(it).join("coordinator-0")) {
            let folder = tempfile::tempdir().unwrap();
            let (file, log) = (folder.path().join("backup"), data.join(NAME));
            assert_eq!(make(&data, &file).unwrap(), verify(&file).unwrap());
            let whole = fs::read(&file).unwrap();
            assert_eq!(replay(&whole).unwrap(), replay(&fs::read(&log).unwrap()).unwrap());
            // Earlier backups are plain copies.
            assert!(verify(&log).unwrap().contains("would restore"));
            assert_eq!((0..whole.len()).rfind(|len| replay(&whole[..*len]).is_ok()), None);
            let (started, _) = Contents::decode(whole_records(&whole[..whole.len() - 1])).unwrap();
            assert!(started.damaged && !started.whole);
        }
    }
}
