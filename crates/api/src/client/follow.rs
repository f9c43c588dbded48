//! Following the gateways' logs.

use bytes::Bytes;
use nordlicht_wire::{FeederId, Window};

use super::{Client, Error, QUICK, list};
use crate::reply::{BlockPage, LogPage, Stock};

impl Client {
    /// From the aggregator that hears the most gateways.
    pub fn stock(&self) -> Result<Stock, Error> {
        self.get_fresh("/v1/stock", QUICK, |it: &Stock| (it.gateways.is_empty(), it.unheard_gateways.len()))
    }

    /// The blocks of `feeders` (all, if empty) that a gateway's log has of the time from `first` on. If the gateway
    /// still runs as `boot`, they are those from the `position` on.
    pub fn log_page(
        &self,
        gateway: u16,
        feeders: &[FeederId],
        first: Window,
        (boot, position): (u64, u64),
    ) -> Result<LogPage, Error> {
        let (ids, from) = (list(feeders), first.start_ms());
        self.get(&format!("/v1/gateways/{gateway}/log?ids={ids}&from={from}&boot={boot}&position={position}"))
    }

    /// What a gateway's log has at these rising positions. After a restart, those may be other blocks than were listed.
    pub fn logged_blocks(&self, gateway: u16, positions: &[u64]) -> Result<Vec<Bytes>, Error> {
        let at = Vec::from_iter(positions.iter().map(u64::to_string)).join(",");
        Ok(self.get::<BlockPage>(&format!("/v1/gateways/{gateway}/log/blocks?positions={at}"))?.blocks)
    }
}
