//! What a region's history does about a file that can't be read.

use std::sync::atomic::Ordering::Relaxed;

use nordlicht_api::reply::Step;
use nordlicht_core::{Mono, lock};

use super::FileError;
use super::aside::SET_ASIDE_AFTER;
use super::region::{RETRY_AFTER, RegionHistory};
use crate::window::chunk::{Chunk, ChunkKey, Series};

impl RegionHistory {
    /// Tries a file that a reader or the writer has failed to read.
    pub(super) fn read_again(&mut self, now: Mono) {
        let suspect = lock(&self.files.suspect).take();
        let ailing = self.ailing.keys().next().copied().filter(|_| now >= self.next_read);
        suspect.into_iter().chain(ailing).for_each(|key| _ = self.check(now, key));
    }

    /// The stored chunk, if there is a sound one. An error means that the disk may give it later.
    pub(super) fn check(&mut self, now: Mono, key: ChunkKey) -> Result<Option<Chunk>, FileError> {
        let loaded = self.files.load(key);
        lock(&self.files.suspect).take_if(|it| *it == key);
        match loaded {
            Err(error) if !self.on_error(now, &error) => Err(error),
            loaded => {
                self.ailing.remove(&key);
                Ok(loaded.unwrap_or_default())
            }
        }
    }

    /// Returns whether the chunk was given up, to be made again from finer ones and other aggregators.
    pub(super) fn on_error(&mut self, now: Mono, error: &FileError) -> bool {
        let key = error.key();
        tracing::warn!("history of region {}: {error}", self.files.region);
        if error.is_gone() {
            self.files.enter(key, None);
        } else if error.is_unreadable() || error.is_damage() {
            let since = *self.ailing.entry(key).or_insert(now);
            if error.is_unreadable() && now.since(since) < SET_ASIDE_AFTER
                || self.files.set_aside(key).is_err()
            {
                self.next_read = now + RETRY_AFTER;
                return false;
            }
        } else {
            self.ailing.remove(&key);
            self.next_read = now + RETRY_AFTER;
            return false;
        }
        self.ailing.remove(&key);
        self.files.counters.damaged.fetch_add(1, Relaxed);
        self.unsummed
            .extend(Some(key).filter(|key| key.step != Step::Window && key.series() != Series::Commands));
        self.start_over();
        true
    }
}
