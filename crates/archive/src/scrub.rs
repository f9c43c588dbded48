//! Reads the archive's objects again and again, so that damage is found while a gateway may still have the file.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use nordlicht_core::catalogue::{ARCHIVE, ArchiveStock, Catalogue, File, FileId, has_archive};
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_store::{Archive, Check, SCRUB_PERIOD, Verifier, is_damage};
use nordlicht_wire::Window;

/// Each aggregator reads the archive within [`SCRUB_PERIOD`], if that takes no more than the second rate.
const BYTES_PER_S: [u64; 2] = [1 << 20, 16 << 20];
/// What an object costs beyond its bytes.
const OPENING_BYTES: u64 = 64 << 10;
/// A small archive is not read more often.
const SHORTEST_PASS: Duration = Duration::from_secs(24 * 3600);
const LONGEST_STEP: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct Scrub {
    /// The last file that was begun. Each process begins at a place of its own, and goes round from there.
    cursor: Option<FileId>,
    open: Option<(File, Verifier)>,
    /// Files to read before any other.
    urgent: BTreeSet<FileId>,
    /// The files that are left of this pass, and its start.
    pass: Option<(usize, Mono)>,
    rate: u64,
    last_step: Option<Mono>,
    credit: i64,
    /// What it has found and the catalogue doesn't show yet, with whether it is sound.
    findings: Vec<(FileId, bool)>,
    /// An object was gone, which is for a listing to tell.
    pub has_missed: bool,
}

impl Scrub {
    /// These are read next.
    pub fn look_again(&mut self, files: impl IntoIterator<Item = FileId>) {
        let open = self.open.as_ref().map(|(file, _)| file.id);
        self.urgent.extend(files.into_iter().filter(|id| Some(*id) != open));
    }

    /// Adds to `stock` what it has found, until the catalogue has it.
    pub fn report(&mut self, catalogue: &Catalogue, stock: &mut ArchiveStock) {
        self.findings.retain(|&(id, is_sound)| {
            let is_open = |file: &File| if is_sound { file.holders.is_empty() } else { file.is_archived() };
            catalogue.file(id).is_some_and(is_open)
        });
        for &(id, is_sound) in &self.findings {
            if is_sound {
                stock.found.push(id);
            } else {
                stock.missing.push(id);
                stock.damaged.push(id);
            }
        }
        // A file that gateways have is uploaded again at once, and the catalogue then looks as before.
        self.findings.retain(|(id, _)| {
            catalogue.file(*id).is_some_and(|file| file.holders.iter().all(|it| *it == ARCHIVE))
        });
        [&mut stock.found, &mut stock.missing].into_iter().for_each(|files| files.sort_unstable());
    }

    pub fn step(
        &mut self,
        archive: &Archive,
        (now, at): (Mono, ClusterTime),
        catalogue: &Catalogue,
    ) -> io::Result<()> {
        if self.pass.is_none_or(|(left, began)| left == 0 && now.since(began) >= SHORTEST_PASS) {
            let archived = || catalogue.periods.held().filter(|held| has_archive(&held.holders));
            let cost: u64 = archived().map(|held| held.bytes + held.files as u64 * OPENING_BYTES).sum();
            self.rate = (2 * cost / SCRUB_PERIOD.as_secs()).clamp(BYTES_PER_S[0], BYTES_PER_S[1]);
            let count = archived().map(|held| held.files).sum::<usize>();
            self.pass = (count > 0).then_some((count, now));
            let days = Vec::from_iter(catalogue.periods.days().filter(|day| day.summary().has(has_archive)));
            if let Some(day) = days.get(at.0 as usize % days.len().max(1)).filter(|_| self.cursor.is_none()) {
                let files = Vec::from_iter(day.files().filter(|file| file.is_archived()));
                self.cursor = Some(files[at.0 as usize % files.len()].id);
            }
        }
        let elapsed =
            self.last_step.replace(now).map_or(LONGEST_STEP, |last| now.since(last).min(LONGEST_STEP));
        self.credit = self.credit.min(0) + (self.rate as f64 * elapsed.as_secs_f64()) as i64;
        while self.credit > 0 {
            let (file, verifier) = match self.open.take() {
                Some((file, verifier)) => (file, Ok(verifier)),
                None => {
                    let Some(file) = self.next_file(catalogue) else { break };
                    self.credit -= OPENING_BYTES as i64;
                    let opened = archive.file(file.id, file.seal.bytes);
                    (file, opened.map(|opened| Verifier::new(opened, Check::Bytes)))
                }
            };
            let stepped = verifier.and_then(|mut verifier| {
                let (start, seal) = (verifier.offset(), verifier.step()?);
                self.credit -= (verifier.offset() - start) as i64;
                Ok(seal.ok_or(verifier))
            });
            match stepped {
                Ok(Err(verifier)) => self.open = Some((file, verifier)),
                Ok(Ok(seal)) => self.findings.push((file.id, seal == file.seal)),
                Err(error) if error.kind() == io::ErrorKind::NotFound => self.has_missed = true,
                Err(error) if is_damage(&error) => self.findings.push((file.id, false)),
                Err(error) => return Err(io::Error::other(format!("readings-{}: {error}", file.id))),
            }
        }
        Ok(())
    }

    fn next_file(&mut self, catalogue: &Catalogue) -> Option<File> {
        if let Some(file) = std::iter::from_fn(|| self.urgent.pop_last()).find_map(|id| catalogue.file(id)) {
            return Some(file.clone());
        }
        let ((left, _), cursor) = (self.pass.as_mut().filter(|(left, _)| *left > 0)?, self.cursor?);
        let rest = cursor.from..Window::NEVER;
        let later = catalogue.files_in(&rest).filter(|file| file.id > cursor);
        let next = later.chain(catalogue.files()).find(|file| file.is_archived());
        *left = if next.is_some() { *left - 1 } else { 0 };
        self.cursor = Some(next?.id);
        next.cloned()
    }
}
