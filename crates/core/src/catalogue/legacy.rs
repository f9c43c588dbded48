//! Replays the changes that only entries of formats 2 and 3 have. Sealing was then one attempt for the whole cluster.

use nordlicht_wire::Window;

use super::{Catalogue, File};
use crate::ClusterTime;

const ABANDONED_KEPT: usize = 256;

impl Catalogue {
    /// Sets what format 3 lacked from what it had, whatever the replay has left there.
    pub fn upgrade_to_format_4(&mut self) {
        self.begin_attempt(None);
        self.taken_over_until = self.cut_until;
        self.disks.values_mut().for_each(|disk| disk.seal_due = self.seal_due);
        // A loss was one range. Only those that were replayed have got several.
        self.losses.iter_mut().for_each(|loss| loss.sound.clear());
    }

    /// From here on, entries are applied by the rules of format 5.
    pub fn upgrade_to_format_5(&mut self) {
        self.additions.get_or_insert_default();
        self.losses.clone().iter().for_each(|loss| self.reopen(loss));
    }

    /// From here on, entries are applied by the rules of format 6.
    pub fn upgrade_to_format_6(&mut self) {
        self.additions.get_or_insert_default().takes_comparisons = true;
    }

    pub(super) fn begin_attempt(&mut self, attempt: Option<u64>) {
        self.abandoned.extend(std::mem::replace(&mut self.attempt, attempt));
        self.abandoned.drain(..self.abandoned.len().saturating_sub(ABANDONED_KEPT));
    }

    pub(super) fn seal_for_all(&mut self, until: Window, files: &[File], sources: &[u16]) {
        self.end_attempt(files);
        self.begin_attempt(None);
        for &gateway in sources {
            if self.trimmable(gateway) == self.cut_until {
                self.advance(gateway, until);
            }
        }
        for tenure in self.tenures.clone().iter().flatten().filter(|it| it.windows.start < until) {
            let sealed = tenure.windows.start..tenure.windows.end.min(until);
            for holder in tenure.holders.iter().filter(|holder| !sources.contains(holder)) {
                if self.disks.get(holder).is_none_or(|disk| disk.log_sealed_until < sealed.end) {
                    self.await_gateway(*holder, &sealed, None);
                }
            }
        }
        self.seal(until, files.to_vec());
    }

    pub(super) fn supplement(&mut self, at: ClusterTime, gateway: u16, until: Window, files: &[File]) {
        self.end_attempt(files);
        files.iter().for_each(|file| self.adopt(at, file));
        files.first().into_iter().for_each(|file| self.note_made_up(&file.id.windows()));
        self.advance(gateway, until);
    }

    fn end_attempt(&mut self, files: &[File]) {
        self.attempt.take_if(|attempt| files.iter().any(|file| file.id.attempt() == *attempt));
    }
}
