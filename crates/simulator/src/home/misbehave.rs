//! What broken firmware sends: floods and garbled frames.

use nordlicht_device::Path;
use nordlicht_wire::{HEADER, Join, Key, Kind, Reading, Seat, Values};

use super::{Home, World};
use crate::network::{UP_BYTES, fault};

pub const ABSURD_MHZ: u16 = 1234;
/// A flood's joins count from here, clear of those of the device library.
const FLOOD_JOINS: u32 = 1 << 31;

/// Sends a reading or sentinel cut short, under a wrong key, or from a seat that nobody holds.
#[cold]
pub fn send_garbled(world: &mut World, sent_us: u64, index: u32, path: Path<'_>, frame: &[u8]) {
    let mut garbled = [0; UP_BYTES];
    garbled[..frame.len()].copy_from_slice(frame);
    let (mut len, mut path, key) = (frame.len(), path, Key(world.rng.u128(..).to_le_bytes()));
    let values = Values { power_w: 0, frequency_mhz: 50_000, ..Values::default() };
    match (frame.as_array().map(Reading::head_of), world.rng.u8(..3)) {
        (None, _) if frame[0] & 0xF0 != Kind::Sentinel as u8 => {}
        // A concentrator would drop it, and it is the servers that are on trial.
        (_, 0) => (len, path.bundled) = (world.rng.usize(1..frame.len()), false),
        (Some(mut head), 1) => {
            head.seat = Seat { index: head.seat.index | 1 << 23, ..head.seat };
            garbled = Reading { head, values }.seal(&key);
        }
        (Some(head), _) => garbled = Reading { head, values }.seal(&key),
        (None, _) => garbled[HEADER..].fill_with(|| world.rng.u8(..)),
    }
    world.network.send(sent_us, index, path, &garbled[..len]);
}

impl Home {
    /// Sends `frames` validly sealed frames at once, whatever its credit: a tenth joins, then retries of what it
    /// holds for up to a third of them, then replays of a reading that has been acked.
    pub fn flood(&self, world: &mut World, index: u32, now_us: u64, frames: usize, round: u32) {
        let Some((seat, path)) = self.device.attachment().filter(|_| self.household.powered) else { return };
        let garbles = world.network.lines[index as usize].faults & fault::GARBLE != 0;
        let mut left = frames;
        let mut send = |world: &mut World, path, frame: &[u8], most: usize| {
            let copies = most.min(left);
            left -= copies;
            if garbles {
                (0..copies).for_each(|_| send_garbled(world, now_us, index, path, frame));
                return;
            }
            for sent in (0..copies).step_by(u8::MAX.into()) {
                world.network.send_copies(
                    now_us,
                    index,
                    path,
                    frame,
                    (copies - sent).min(u8::MAX.into()) as u8,
                );
            }
        };
        let gateways = &world.network.up.gateways;
        let others =
            gateways.iter().cycle().skip(round as usize % gateways.len().max(1)).take(gateways.len());
        let other = *others.into_iter().find(|&gateway| gateway != path.server).unwrap_or(path.server);
        let join = Join { seat, boot: self.boot, counter: FLOOD_JOINS | round }.seal(&self.telemetry_key);
        let to_other = Path { server: &other, ..path };
        send(world, to_other, &join, frames.div_ceil(10));

        let mut last = None;
        for reading in self.device.unacked().take(frames / 3) {
            send(world, path, last.insert(reading.seal(&self.telemetry_key)), 1);
        }
        match self.replay.map(|reading| reading.seal(&self.telemetry_key)).or(last) {
            Some(frame) => send(world, path, &frame, frames),
            None => send(world, to_other, &join, frames),
        }
    }
}
