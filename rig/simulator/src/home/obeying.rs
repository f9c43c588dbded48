//! Gives a device a command, and passes on what it does with it to its appliance and the record.

use nordlicht_device::Order;
use nordlicht_record::Applied;
use nordlicht_runtime::prefetch_at;

use super::round::{Homes, ROUND, Visit};
use super::visit::Hearing;
use super::{Home, World};
use crate::network::{Parsed, Reader};

/// What a home and the record need of an order.
#[derive(Clone, Copy, PartialEq)]
struct Acting {
    activation: i16,
    response: i16,
    acted_on: i16,
}

impl Acting {
    #[inline(always)]
    fn of(order: &Order) -> Self {
        Self { activation: order.activation(), response: order.response, acted_on: order.response_acted_on() }
    }
}

/// Gives each visited home the commands whose [stamps](crate::network::Stamps) are not after its visit.
#[inline(never)]
pub(super) fn read_commands(mut homes: Homes, world: &mut World, known: &mut Reader, mut visits: &[Visit]) {
    while let Some(first) = visits.first() {
        let concentrator_of = |visit: &Visit| world.network.lines[visit.index as usize].concentrator;
        let concentrator = concentrator_of(first);
        let neighbours;
        (neighbours, visits) =
            visits.split_at(visits.iter().take_while(|visit| concentrator_of(visit) == concentrator).count());
        let mut place = 0;
        while let Some(waiting) = world.network.stamps.next(concentrator, place) {
            place = waiting.place + 1;
            let (mut stamped, mut count) = ([(0, 0); ROUND], 0);
            let mut take = world.network.stamps.taker(concentrator, waiting.place);
            for visit in neighbours {
                let stamp_us = take(visit.index, visit.at_us);
                stamped[count % ROUND] = (visit.index, stamp_us.unwrap_or(0));
                count += usize::from(stamp_us.is_some());
            }
            drop(take);
            let Some(parsed) = (count > 0).then(|| known.get(waiting.id)).flatten() else { continue };
            if let Some(recorder) = world.recorder.as_ref().filter(|_| !waiting.renews) {
                stamped[..count]
                    .iter()
                    .for_each(|&(index, _)| prefetch_at(recorder.orders(), index as usize));
            }
            for &(index, stamp_us) in &stamped[..count] {
                homes.at(index).hear_command(world, index, stamp_us, parsed);
            }
        }
    }
}

impl Home {
    /// [`read_commands`] for one home.
    #[inline(always)]
    pub fn read_commands(&mut self, world: &mut World, known: &mut Reader, index: u32, now_us: u64) {
        read_commands(Homes::one(self, index), world, known, &[Visit::new(index, now_us, 0)]);
    }

    /// [`Self::hear_command`], without a copy of its code.
    #[cold]
    pub fn hear_rare_command(&mut self, world: &mut World, index: u32, now_us: u64, parsed: &Parsed) {
        self.hear_command(world, index, now_us, parsed);
    }

    #[inline(always)]
    pub fn hear_command(&mut self, world: &mut World, index: u32, now_us: u64, parsed: &Parsed) {
        let Self { household, device } = self;
        if !household.powered {
            return;
        }
        let now = household.clock.read(now_us);
        let before = device.order(now).map(Acting::of);
        let mut hearing = Hearing::new(world, index, (now_us, now), Some(parsed));
        device.receive_command(&parsed.terms, &mut hearing);
        let Some(after) = hearing.applied.as_ref().map(Acting::of) else {
            return self.miss_command(world, index, now_us, before.is_some());
        };
        let (head, speaks_up) = (&parsed.terms.command.head, device.turns_to_relays(now));
        if before != Some(after) {
            if before.is_none() {
                household.set_following(world, true);
            }
            if before.is_none_or(|before| before.activation != after.activation) {
                household.activate(world, index, now_us, after.activation);
            }
            if before.is_none_or(|before| before.acted_on != after.acted_on) {
                world.acts(index, now_us, after.acted_on);
            }
            if let Some(edge) = &mut world.status.edge {
                edge.shift(now_us, head.region, before.map_or(0, |before| before.response), head.response);
            }
        }
        if let Some(recorder) = &mut world.recorder {
            let (received_us, id, order) = (parsed.received.at_us, parsed.id, after.activation);
            let applied = Applied { now_us, received_us, id, head, order, was_following: before.is_some() };
            recorder.applied(index as usize, applied);
        }
        if speaks_up {
            self.reconsider_nap(world, index, now_us);
        }
    }

    /// The device has not applied a command.
    #[cold]
    fn miss_command(&mut self, world: &mut World, index: u32, now_us: u64, was_following: bool) {
        if was_following && !self.follows(now_us) {
            // It was not counted. The appliance falls back at its next sample, as when a hold ends.
            self.household.set_following(world, false);
            world.acts(index, now_us, 0);
        }
        self.reconsider_nap(world, index, now_us);
    }
}
