//! In a bucket with versioning, a deletion only hides an object. This erases what is hidden of expired readings.
//!
//! A rule of the bucket should do that first, since a key that may erase versions is a greater risk. Where neither the
//! rule nor the key does, the failure is reported.

use std::io;
use std::time::Duration;

use nordlicht_core::{ClusterTime, Mono};
use nordlicht_store::{Archive, HiddenVersion};
use nordlicht_wire::Window;

/// For so long an operator can undo a deletion, and a rule of the bucket has time to act.
const GRACE: Duration = Duration::from_secs(30 * 86_400);
const LOOK_EVERY: Duration = Duration::from_secs(3600);
const AFTER_FAILURE: Duration = Duration::from_secs(600);
const MOST_IN_A_ROUND: usize = 100;

#[derive(Default)]
pub struct Erasure {
    /// Retention has ended for the objects that end by this window.
    pub expired: Window,
    next_look: Mono,
    due: Vec<HiddenVersion>,
    /// The last failure since the last look.
    pub trouble: Option<String>,
}

impl Erasure {
    pub fn step(&mut self, archive: &Archive, now: Mono, at: ClusterTime) {
        if let Err(trouble) = self.try_step(archive, now, at) {
            (self.trouble, self.next_look) = (Some(trouble), now + AFTER_FAILURE);
        }
    }

    fn try_step(&mut self, archive: &Archive, now: Mono, at: ClusterTime) -> Result<(), String> {
        if self.due.is_empty() && now >= self.next_look && self.expired > Window(0) {
            (self.trouble, self.next_look) = (None, now + LOOK_EVERY);
            let hidden = archive.0.hidden_versions();
            self.due =
                hidden.map_err(|error| format!("can't list the versions of expired objects: {error}"))?;
            self.due.retain(|version| {
                let end = Archive::file_named(&version.name).map(|file| file.until);
                end.or_else(|| crate::logs::end_of(&version.name)).is_some_and(|end| end <= self.expired)
                    && Duration::from_millis(at.ms().saturating_sub(version.deleted_ms)) >= GRACE
            });
        }
        for version in self.due.split_off(self.due.len().saturating_sub(MOST_IN_A_ROUND)) {
            match archive.0.erase(&version) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => {
                    return Err(format!(
                        "{} expired over 30 days ago, and the bucket still keeps a version of it. Give the bucket a \
                         rule that expires noncurrent versions. Erasing it failed: {error}",
                        version.name
                    ));
                }
                _ => {}
            }
        }
        Ok(())
    }
}
