//! How many frames the gateways are offered.

use nordlicht_wire::{Kind, Reading, frames};

/// What has been sent to gateways.
#[derive(Default)]
pub struct Offered {
    pub frames: u64,
    pub datagrams: u64,
}

impl Offered {
    #[inline]
    pub(super) fn count(&mut self, datagram: &[u8]) {
        if datagram.first().is_some_and(|&first| is_for_gateway(first)) {
            let readings = Reading::run(datagram).len();
            self.frames += (readings + frames(&datagram[readings * Reading::LEN..]).count()) as u64;
            self.datagrams += 1;
        }
    }
}

#[inline]
pub fn is_for_gateway(first_byte: u8) -> bool {
    [Kind::Reading as u8, Kind::LiveBatch as u8, Kind::Batch as u8, Kind::Headroom as u8, Kind::Join as u8]
        .contains(&(first_byte & 0xF0))
}
