//! Reading every sealed file again and again, so that damage is found while another copy is still good.

use std::io;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::catalogue::FileId;
use nordlicht_wire::Window;

use super::retrial::Retrial;
use super::{Check, Sealed, Verifier, is_damage};

/// Every byte is checked within this much running time. A pass takes half, so files that it missed are in the next.
pub const SCRUB_PERIOD: Duration = Duration::from_secs(7 * 24 * 3600);
const LEAST_BYTES_PER_S: u64 = 4 << 20;
/// What a file costs beyond its bytes.
pub(super) const OPENING_BYTES: u64 = 64 << 10;
/// How often it saves its place, and looks for files that have been deleted.
const CHORES: Duration = Duration::from_secs(10);
const CURSOR: &str = "readings.scrub";

/// It goes from the newest file back. What it finds shows in [`Sealed::changes`].
pub struct Scrub {
    sealed: Sealed,
    /// The file that is being checked, and the next block of it. Read from the disk at the first step.
    cursor: Option<(FileId, usize)>,
    verifier: Option<Verifier>,
    last_step: Option<Mono>,
    chores_due: Mono,
    /// Bytes that it may still read. The last read usually overdraws it.
    credit: i64,
    retrial: Retrial,
}

impl Scrub {
    pub fn new(sealed: Sealed) -> Self {
        let (cursor, verifier, last_step, chores_due, credit, retrial) = Default::default();
        Self { sealed, cursor, verifier, last_step, chores_due, credit, retrial }
    }

    /// Call it about each second. It makes up for up to 10 s between calls, and returns how many bytes it checked.
    pub fn step(&mut self, now: Mono) -> io::Result<u64> {
        let elapsed = self.last_step.replace(now).map_or(Duration::from_secs(1), |last| now.since(last));
        let files = self.sealed.with_files(|files| Ok(files.len() as u64))?;
        let cost = self.sealed.bytes() + files * OPENING_BYTES;
        let rate = (2 * cost / SCRUB_PERIOD.as_secs()).max(LEAST_BYTES_PER_S);
        let allowance = (rate as f64 * elapsed.min(CHORES).as_secs_f64()) as i64;
        self.retrial.step(now, &self.sealed, allowance);
        self.credit = self.credit.min(0) + allowance;
        let checked = self.check();
        if now >= self.chores_due && files > 0 {
            self.chores_due = now + CHORES;
            self.sealed.list()?;
            self.save()?;
        }
        checked
    }

    fn check(&mut self) -> io::Result<u64> {
        let mut checked = 0;
        while self.credit > 0 {
            let (id, block) = self.cursor.or_else(|| self.load()).unwrap_or((BEYOND_ALL, 0));
            let found = self.sealed.with_files(|files| {
                Ok(files
                    .range(..=id)
                    .rfind(|(other, held)| !held.damaged && (**other, block) != (id, DONE))
                    .map(|it| *it.0))
            })?;
            let Some(found) = found else {
                self.cursor = Some((BEYOND_ALL, 0));
                break;
            };
            // Move on first, so that a file that keeps failing doesn't stop the rest from being checked.
            self.cursor = Some((found, DONE));
            let verifier = self.verifier.take().filter(|_| found == id);
            match self.sealed.watch(found, self.advance(found, if found == id { block } else { 0 }, verifier))
            {
                Ok((bytes, unfinished)) => {
                    checked += bytes;
                    self.credit -= bytes.max(OPENING_BYTES) as i64;
                    self.cursor = Some((found, unfinished.as_ref().map_or(DONE, |verifier| verifier.done)));
                    self.verifier = unfinished;
                }
                Err(error) if is_damage(&error) => self.credit -= OPENING_BYTES as i64,
                // The whole disk may be out for a moment.
                Err(error) => return Err(error),
            }
        }
        Ok(checked)
    }

    fn advance(
        &self,
        id: FileId,
        block: usize,
        open: Option<Verifier>,
    ) -> io::Result<(u64, Option<Verifier>)> {
        let mut verifier = match open {
            Some(verifier) => verifier,
            None => Verifier::new(self.sealed.file(id)?, Check::Bytes).starting_at(block),
        };
        let start = verifier.offset();
        let is_unfinished = verifier.step()?.is_none();
        Ok((verifier.offset() - start, is_unfinished.then_some(verifier)))
    }

    /// A cursor that is missing or torn starts a new pass.
    fn load(&self) -> Option<(FileId, usize)> {
        let mut words = [[0; 8]; 5];
        self.sealed.disk().open(CURSOR).ok()?.read_exact_at(words.as_flattened_mut(), 0).ok()?;
        let [from, until, tag, block, checksum] = words.map(u64::from_le_bytes);
        let id = FileId { from: Window(from), until: Window(until), tag };
        (checksum == crc32c::crc32c(words[..4].as_flattened()).into()).then_some((id, block as usize))
    }

    fn save(&self) -> io::Result<()> {
        let Some((id, block)) = self.cursor else { return Ok(()) };
        let mut words = [id.from.0, id.until.0, id.tag, block as u64, 0].map(u64::to_le_bytes);
        words[4] = u64::from(crc32c::crc32c(words[..4].as_flattened())).to_le_bytes();
        let file = self.sealed.disk().create(CURSOR)?;
        let is_new = file.size()? == 0;
        file.write_all_at(words.as_flattened(), 0)?;
        file.sync()?;
        if is_new { self.sealed.disk().sync_folder() } else { Ok(()) }
    }
}

const BEYOND_ALL: FileId = FileId { from: Window::NEVER, until: Window::NEVER, tag: 0 };
/// In place of a block's number.
const DONE: usize = usize::MAX;
