//! What broken firmware sends: floods and garbled frames.

use nordlicht_device::{LONGEST_FRAME, Path};
use nordlicht_runtime::prefetch_all;
use nordlicht_wire::{HEADER, Join, Key, Kind, Reading, Seat, Servers, Values};

use super::{Home, Papers, World};
use crate::network::fault;

pub const ABSURD_MHZ: u16 = 1234;
/// A flood's joins count from here, clear of those of the device library.
const FLOOD_JOINS: u32 = 1 << 31;

/// Sends a reading, batch or vote cut short, under a wrong key, or from a seat that nobody holds.
#[cold]
pub fn send_garbled(world: &mut World, sent_us: u64, index: u32, path: Path<'_>, frame: &[u8]) {
    let mut garbled = [0; LONGEST_FRAME];
    garbled[..frame.len()].copy_from_slice(frame);
    let (mut len, mut path, key) = (frame.len(), path, Key(world.rng.u128(..).to_le_bytes()));
    let values = Values { power_w: 0, frequency_mhz: 50_000, ..Values::default() };
    match (frame.as_array().map(Reading::head_of), world.rng.u8(..3)) {
        (None, _)
            if ![Kind::Vote as u8, Kind::LiveBatch as u8, Kind::Batch as u8].contains(&(frame[0] & 0xF0)) => {
        }
        // A concentrator would drop it, and it is the servers that are on trial.
        (_, 0) => (len, path.bundled) = (world.rng.usize(1..frame.len()), false),
        (Some(mut head), 1) => {
            head.seat = Seat { index: head.seat.index | 1 << 23, ..head.seat };
            garbled[..len].copy_from_slice(&Reading { head, values }.seal(&key));
        }
        (Some(head), _) => garbled[..len].copy_from_slice(&Reading { head, values }.seal(&key)),
        (None, _) => garbled[HEADER..].fill_with(|| world.rng.u8(..)),
    }
    world.network.send(sent_us, index, path, &garbled[..len]);
}

impl Home {
    #[inline]
    pub fn prefetch_flood(&self, world: &World, index: u32) {
        self.device.attachment().into_iter().for_each(|(_, path)| prefetch_all(path.server));
        prefetch_all(&world.papers[index as usize]);
        world.network.up.replays.prefetch_times(index);
        self.device.backlog().prefetch();
    }

    /// Sends `frames` validly sealed frames at once, whatever its credit. A tenth are joins, and the rest are its last
    /// readings, all different once it has sent enough. Up to a third are retries of the oldest that it holds.
    pub fn flood(&mut self, world: &mut World, index: u32, now_us: u64, frames: usize, round: u32) {
        // Neighbours flood in turn, and a write to a kept reading that is not in the cache holds up all that follows.
        world.network.up.replays.prefetch(index + 2);
        let Papers { telemetry_key, boot, replay: acked, .. } = world.papers[index as usize];
        let Some((seat, path)) = self.device.attachment().filter(|_| self.household.powered) else { return };
        let (kept, replays) = (world.network.up.replays.kept(index), frames - frames.div_ceil(10));
        let (oldest, newest) = (self.device.unacked().take(frames / 3), self.device.unacked().rev().take(2));
        kept.keep(acked.into_iter().chain(oldest).chain(newest), &telemetry_key, replays);
        let replays = if kept.is_empty() { 0 } else { replays };

        let gateways = &world.network.up.gateways;
        let others =
            gateways.iter().cycle().skip(round as usize % gateways.len().max(1)).take(gateways.len());
        let other = *others.into_iter().find(|&gateway| gateway != path.server).unwrap_or(path.server);
        let join = Join { seat, servers: Servers::Gateways, boot, counter: FLOOD_JOINS | round }
            .seal(&telemetry_key);
        let (to_other, joins) = (Path { server: &other, ..path }, frames - replays);
        if world.network.lines[index as usize].faults & fault::GARBLE != 0 {
            (0..joins).for_each(|_| send_garbled(world, now_us, index, to_other, &join));
            let burst =
                Vec::from_iter(world.network.up.replays.kept(index).burst(replays).flatten().copied());
            return burst.iter().for_each(|frame| send_garbled(world, now_us, index, path, frame));
        }
        for sent in (0..joins).step_by(u8::MAX.into()) {
            world.network.send_copies(
                now_us,
                index,
                to_other,
                &join,
                (joins - sent).min(u8::MAX.into()) as u8,
            );
        }
        if replays > 0 {
            world.network.send_replays(now_us, index, path, replays);
        }
    }
}
