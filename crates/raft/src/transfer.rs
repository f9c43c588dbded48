//! Sends a snapshot or a large call in pieces, each of which the link carries within a fraction of a second. So a slow
//! link fills with no repeats, and a transfer that broke off goes on where it was.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Index;
use super::rpc::{Answer, Call, Exchange, encode};

pub const SMALLEST: usize = 4 << 10;
const FIRST: usize = 16 << 10;
const LARGEST: usize = 4 << 20;
/// A piece that was answered sooner is followed by a larger one, and one that took longer by a smaller.
const QUICK: Duration = Duration::from_millis(350);
const SLOW: Duration = Duration::from_millis(800);
const TIMEOUT: Duration = Duration::from_secs(5);
/// Between two snapshots: about a quarter of an hour, and a day.
const USUAL_ENTRIES: u64 = 500;
const MOST_ENTRIES: u64 = 50_000;

/// `entries` have been applied since the last snapshot. A new one drops the entries that whoever is being sent the last
/// would need next, and then that transfer starts over.
pub fn wants_snapshot(entries: u64, is_due: bool, is_being_sent: bool) -> bool {
    if is_being_sent { entries >= MOST_ENTRIES } else { is_due || entries >= USUAL_ENTRIES }
}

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
    /// Makes a call, in pieces if it is larger than one.
    pub async fn call(
        &mut self,
        exchange: &Exchange,
        to: Index,
        call: Call,
        limit: Duration,
    ) -> Option<Answer> {
        let bytes = encode(&call);
        if bytes.len() <= SMALLEST {
            exchange.call(to, call, limit).await
        } else if bytes.len() <= self.piece {
            self.timed(exchange.call(to, call, limit), false).await
        } else {
            let parcel = self.send(exchange, to, bytes, || ()).await?;
            exchange.call(to, Call::Unpack(parcel), limit).await
        }
    }

    /// None if the peer has stopped answering. `on_piece` is called for each that has arrived.
    pub async fn send(
        &mut self,
        exchange: &Exchange,
        to: Index,
        bytes: Bytes,
        on_piece: impl Fn(),
    ) -> Option<Parcel> {
        let whole = bytes.clone();
        let checksum = tokio::task::spawn_blocking(move || crc32c::crc32c(&whole)).await.ok()?;
        let (parcel, mut offset) = (Parcel { len: bytes.len(), checksum }, 0);
        while offset < bytes.len() {
            let data = bytes.slice(offset..bytes.len().min(offset + self.piece));
            let is_full = data.len() == self.piece;
            let call = exchange.call(to, Call::Piece { parcel, offset, data }, TIMEOUT);
            let Answer::Piece { received } = self.timed(call, is_full).await? else { return None };
            on_piece();
            offset = received;
        }
        Some(parcel)
    }

    /// Sizes the next piece by how long this call takes.
    async fn timed(&mut self, call: impl Future<Output = Option<Answer>>, is_full: bool) -> Option<Answer> {
        let sent = Instant::now();
        let answer = call.await;
        self.piece = match sent.elapsed() {
            _ if answer.is_none() => SMALLEST,
            took if took < QUICK && is_full => LARGEST.min(2 * self.piece),
            took if took > SLOW => SMALLEST.max(self.piece / 2),
            _ => self.piece,
        };
        answer
    }
}

/// The receiving end. Only a leader sends parcels, so one at a time will do.
#[derive(Default)]
pub struct Arriving {
    parcel: Parcel,
    bytes: Vec<u8>,
}

impl Arriving {
    pub fn is_idle(&self) -> bool {
        self.bytes.is_empty()
    }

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
