//! Sends a snapshot or a large call in pieces, each of which the link carries within a fraction of a second. So a slow
//! link fills with no repeats, and a transfer that broke off goes on where it was.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Index;
use super::rpc::{Answer, Call, Exchange};

pub const SMALLEST: usize = 4 << 10;
const FIRST: usize = 16 << 10;
const LARGEST: usize = 4 << 20;
/// A piece that was answered sooner is followed by a larger one, and one that took longer by a smaller.
const QUICK: Duration = Duration::from_millis(350);
const SLOW: Duration = Duration::from_millis(800);
const TIMEOUT: Duration = Duration::from_secs(5);

/// Names bytes by their contents.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parcel {
    len: usize,
    checksum: u32,
}

/// The sending end, for one peer.
pub struct Pace {
    piece: usize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { piece: FIRST }
    }
}

impl Pace {
    pub fn fits(&self, bytes: &[u8]) -> bool {
        bytes.len() <= self.piece
    }

    /// None if the peer has stopped answering.
    pub async fn send(&mut self, exchange: &Exchange, to: Index, bytes: Bytes) -> Option<Parcel> {
        let whole = bytes.clone();
        let checksum = tokio::task::spawn_blocking(move || crc32c::crc32c(&whole)).await.ok()?;
        let (parcel, mut offset) = (Parcel { len: bytes.len(), checksum }, 0);
        while offset < bytes.len() {
            let (data, sent) = (bytes.slice(offset..bytes.len().min(offset + self.piece)), Instant::now());
            let is_full = data.len() == self.piece;
            let Some(Answer::Piece { received }) =
                exchange.call(to, Call::Piece { parcel, offset, data }, TIMEOUT).await
            else {
                self.piece = SMALLEST;
                return None;
            };
            match sent.elapsed() {
                took if took < QUICK && is_full => self.piece = LARGEST.min(2 * self.piece),
                took if took > SLOW => self.piece = SMALLEST.max(self.piece / 2),
                _ => {}
            }
            offset = received;
        }
        Some(parcel)
    }
}

/// The receiving end. Only a leader sends parcels, so one at a time will do.
#[derive(Default)]
pub struct Arriving {
    parcel: Parcel,
    bytes: Vec<u8>,
}

impl Arriving {
    /// Returns how much of the parcel is here.
    pub fn add(&mut self, parcel: Parcel, offset: usize, data: &[u8]) -> usize {
        if parcel != self.parcel && offset == 0 {
            *self = Self { parcel, bytes: Vec::new() };
        }
        if parcel != self.parcel {
            return 0;
        }
        if offset == self.bytes.len() && data.len() <= parcel.len - offset {
            self.bytes.extend_from_slice(data);
        }
        self.bytes.len()
    }

    /// None unless all of it is here.
    pub fn take(&mut self, parcel: Parcel) -> Option<Bytes> {
        (parcel == self.parcel && parcel.len == self.bytes.len()).then(|| std::mem::take(self).bytes.into())
    }
}

#[cfg(test)]
mod tests;
