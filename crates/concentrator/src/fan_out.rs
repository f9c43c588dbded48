//! Which commands a concentrator fans out, and in what order.

use std::cmp::Reverse;
use std::collections::VecDeque;

use nordlicht_wire::{Command, CommandHead};

/// Signatures remembered. The second relay's copy comes within a few commands of each region after the first.
const RECENT: usize = 64;

/// The driver numbers its links from 0, one for each device.
#[derive(Default)]
pub struct FanOut {
    round_trip_ms: Vec<u8>,
    order: Vec<u16>,
    sorted: bool,
    /// Their last bytes, the newest last.
    recent: VecDeque<u64>,
}

impl FanOut {
    /// It starts with this many links, all of unknown speed.
    pub fn new(links: u16) -> Self {
        Self { round_trip_ms: vec![0; links.into()], order: (0..links).collect(), ..Self::default() }
    }

    /// Notes the `round_trip_ms` of a hello that came up `link`, and adds the link if it is new.
    #[inline]
    pub fn on_hello(&mut self, link: u16, round_trip_ms: u8) {
        while self.order.len() <= usize::from(link) {
            self.order.push(self.order.len() as u16);
            self.round_trip_ms.push(0);
        }
        self.round_trip_ms[usize::from(link)] = round_trip_ms;
        self.sorted = false;
    }

    /// `None` for a malformed command, and for the second relay's copy of one.
    ///
    /// It compares no fences: without a key it can't tell a forged one, which would shut out the true ones.
    pub fn admit(&mut self, command: &[u8]) -> Option<CommandHead> {
        let signature = u64::from_le_bytes(*command.last_chunk()?);
        let head = Command::parse(command).ok().filter(|_| !self.recent.contains(&signature))?.head;
        if self.recent.len() == RECENT {
            self.recent.pop_front();
        }
        self.recent.push_back(signature);
        Some(head)
    }

    /// Every link, the slowest first. One of unknown speed may be slow, so it counts as the slowest.
    pub fn order(&mut self) -> &[u16] {
        if !std::mem::replace(&mut self.sorted, true) {
            self.order.sort_by_key(|&link| Reverse(self.round_trip_ms[usize::from(link)].wrapping_sub(1)));
        }
        &self.order
    }
}
