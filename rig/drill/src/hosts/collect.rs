//! Joins the hosts' records into one.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, Result, ensure};
use nordlicht_record::past::{PastFile, PastMinute, PastSpan, SealedCopy, SpanCopy};
use nordlicht_record::servers::{Claim, Copy, Disk, Grant, Page, Published, Signed, Stored};
use nordlicht_record::{Fault, Micros, Part, Run, Table, read_table, write_table};

use crate::play::{self, Folders, earlier_records};

pub fn collect(parts: &[PathBuf], out: &Path) -> Result<ExitCode> {
    let mut records: Vec<(PathBuf, Run)> = Vec::new();
    for part in parts {
        ensure!(
            fs::canonicalize(part).ok() != fs::canonicalize(out).ok() || !out.exists(),
            "--out must be none of the parts"
        );
        // A host that lost power before time 0 of its new start has left an empty record.
        let earlier = earlier_records(part).filter(|record| record.join("run.json").exists());
        for record in earlier.chain([part.join("record")]) {
            let run = Run::read(&record)?;
            ensure!(run.hosts.contains_key(&run.host), "the drill in {} never began", record.display());
            records.push((record, run));
        }
    }
    let first = records
        .iter()
        .position(|(_, run)| !run.feeders.is_empty())
        .context("the first host's part is missing")?;
    let (first_record, mut whole) = records.remove(first);
    let drill = |record: &Path| Folders::drill_in(&record.with_file_name(""));
    if let Some((stranger, _)) =
        records.iter().find(|(record, run)| drill(record) != drill(&first_record) || run.host == whole.host)
    {
        anyhow::bail!("{} is from another drill than {}", stranger.display(), first_record.display());
    }

    let _lock = Folders::claim_results(out)?;
    let into = out.join("record");
    let mut tables = Tables::default();
    tables.add(&first_record, &whole, 0, &into)?;
    fs::create_dir_all(&into)?;
    let of_the_past = whole.history.map(|_| [PastFile::path, PastMinute::path]).into_iter().flatten();
    let unsealed = whole.unsealed.map(|_| [PastSpan::path, PastMinute::path]).into_iter().flatten();
    for path in [Published::path, Claim::path, Page::path].into_iter().chain(of_the_past).chain(unsealed) {
        fs::copy(path(&first_record), path(&into))?;
    }
    for (record, mut run) in records {
        // A host that was started again may have a new clock, so it counts as another.
        let clock = run.hosts[&run.host];
        while whole.hosts.contains_key(&run.host) {
            ensure!(run.parts.is_empty(), "host {} is given twice", run.host);
            run.host.push('+');
        }
        whole.hosts.insert(run.host.clone(), clock);
        let shift = whole.hosts[&whole.host].zero_us - clock.zero_us;
        tables.add(&record, &run, shift, &into)?;
        merge(&mut whole, run, shift);
    }
    whole.write(&into)?;
    write_table(&into, &tables.grants)?;
    write_table(&into, &tables.signed)?;
    write_table(&into, &tables.stored)?;
    write_table(&into, &tables.copies)?;
    write_table(&into, &tables.sealed)?;
    write_table(&into, &tables.span_copies)?;
    write_table(&into, &tables.disks.into_values().collect::<Vec<_>>())?;
    play::judge(out)
}

#[derive(Default)]
struct Tables {
    grants: Vec<Grant>,
    signed: Vec<Signed>,
    stored: Vec<Stored>,
    copies: Vec<Copy>,
    sealed: Vec<SealedCopy>,
    span_copies: Vec<SpanCopy>,
    disks: BTreeMap<u16, Disk>,
}

impl Tables {
    fn add(&mut self, record: &Path, run: &Run, shift: Micros, into: &Path) -> Result<()> {
        // A host that lost power has read no file back, and saved no signings.
        self.sealed.extend(shifted(record, shift)?);
        self.span_copies.extend(shifted::<SpanCopy>(record, shift)?);
        if Signed::path(record).exists() {
            self.signed
                .extend(read_table(record)?.into_iter().map(|it| Signed { host: run.host.clone(), ..it }));
        }
        self.grants
            .extend(read_table(record)?.into_iter().map(|grant| Grant { host: run.host.clone(), ..grant }));
        if run.parts.is_empty() {
            return Ok(());
        }
        for part in &run.parts {
            let (from, to) = (Part::folder(record, part), Part::folder(into, part));
            fs::create_dir_all(&to)?;
            for file in fs::read_dir(&from).with_context(|| format!("cannot read {}", from.display()))? {
                let file = file?;
                fs::copy(file.path(), to.join(file.file_name()))?;
            }
        }
        self.stored.extend(read_table(record)?);
        self.copies.extend(read_table::<Copy>(record)?);
        for disk in read_table::<Disk>(record)? {
            let sum =
                self.disks.entry(disk.gateway).or_insert(Disk { gateway: disk.gateway, ..Disk::default() });
            sum.bytes += disk.bytes;
            sum.rows += disk.rows;
            sum.damaged_bytes += disk.damaged_bytes;
        }
        Ok(())
    }
}

/// No rows if the table is missing.
fn shifted<T: Table>(record: &Path, shift: Micros) -> Result<Vec<T>> {
    let mut rows: Vec<T> = if T::path(record).exists() { read_table(record)? } else { Vec::new() };
    rows.iter_mut().for_each(|row| row.shift(shift));
    Ok(rows)
}

/// `shift` turns the part's times into the whole's.
fn merge(whole: &mut Run, part: Run, shift: Micros) {
    whole.parts.extend(part.parts);
    whole.processes.extend(part.processes);
    whole.simulators.extend(part.simulators);
    whole.cores.extend(part.cores);
    whole.unread.extend(part.unread);
    whole.crashes.extend(
        part.crashes.into_iter().map(|crash| nordlicht_record::Crash { at_us: crash.at_us + shift, ..crash }),
    );
    // Every host lists every fault that it lived through, whether or not it had a share in it.
    for fault in part.faults {
        let untimed = |fault: &Fault| Fault {
            at_us: 0,
            until_us: None,
            restarts: BTreeMap::new(),
            failed: None,
            ..fault.clone()
        };
        let same = whole.faults.iter_mut().filter(|known| untimed(known) == untimed(&fault));
        if let Some(known) = same.min_by_key(|known| (known.at_us - fault.at_us - shift).abs()) {
            known.until_us =
                known.until_us.map(|until| fault.until_us.map_or(until, |other| until.max(other + shift)));
            known.restarts.extend(fault.restarts.into_iter().map(|(node, at)| (node, at + shift)));
            known.failed = known.failed.take().or(fault.failed);
        }
    }
}
