//! Gives a device a command, and passes on what it does with it to its appliance and the record.

use nordlicht_device::Order;
use nordlicht_record::Obeyed;
use nordlicht_wire::RegionId;

use super::round::{Homes, Visit};
use super::series::Batch;
use super::visit::Hearing;
use super::{Home, Household, World};
use crate::network::{Commands, NO_CONCENTRATOR, Received, Stamped};

/// What a home and the record need of an order, in one word: its activation, its response, and whether that is overruled.
#[derive(Clone, Copy, PartialEq)]
pub(super) struct Acting(u64);

impl Acting {
    /// No order is in force. All its figures are 0.
    const NONE: Self = Self(1 << 33);

    #[inline(always)]
    pub fn of(order: &Order) -> Self {
        let [activation, response] =
            [order.activation(), order.response].map(|it| u64::from(it.cast_unsigned()));
        Self(activation | response << 16 | u64::from(order.is_overruled) << 32)
    }

    fn activation(self) -> i16 {
        self.0 as i16
    }

    fn response(self) -> i16 {
        (self.0 >> 16) as i16
    }

    /// As [`Order::response_acted_on`].
    fn acted_on(self) -> i16 {
        if self.0 >> 32 == 0 { self.response() } else { 0 }
    }
}

/// A shard's commands, while none is added or fanned out.
pub struct Reader<'a> {
    known: &'a Commands,
    /// The last that was needed. The rounds of a sweep share it.
    batch: Option<Batch<'a>>,
}

impl<'a> Reader<'a> {
    #[inline(always)]
    pub fn new(known: &'a Commands) -> Self {
        Self { known, batch: None }
    }

    /// Gives a concentrator's `neighbours` some commands from a place on. Returns the place after the last of those.
    #[inline(always)]
    fn give(
        &mut self,
        mut homes: Homes,
        world: &mut World,
        (concentrator, place): (u16, usize),
        neighbours: &[Visit],
    ) -> usize {
        if !self.batch.as_ref().is_some_and(|batch| batch.has(concentrator, place)) {
            self.batch = Batch::from(world, self.known, (concentrator, place), neighbours[0].index);
        }
        if let Some(batch) = &self.batch {
            return batch.give(homes, world, neighbours);
        }
        let command =
            world.network.stamps.commands(concentrator, place).next().and_then(|id| self.known.get(id));
        for &Visit { index, at_us, .. } in neighbours {
            let mut taken = [Stamped::default()];
            let count =
                world.network.stamps.take((concentrator, place..place + 1), (index, at_us), &mut taken);
            if let Some(command) = command.filter(|_| count > 0) {
                homes.at(index).hear_command(world, index, taken[0].at_us, command);
            }
        }
        place + 1
    }
}

/// Gives each visited home the commands whose [stamps](crate::network::Stamps) are not after its visit.
#[inline(never)]
pub(super) fn read_commands(mut homes: Homes, world: &mut World, reader: &mut Reader, mut visits: &[Visit]) {
    while let Some(first) = visits.first() {
        let concentrator = world.network.lines[first.index as usize].concentrator;
        // No command waits for a direct device.
        let behind =
            if concentrator == NO_CONCENTRATOR { 0..0 } else { world.network.homes_behind(concentrator) };
        let count = 1 + visits[1..].iter().take_while(|visit| behind.contains(&visit.index)).count();
        let (neighbours, mut after);
        ((neighbours, visits), after) = (visits.split_at(count), 0);
        while let Some(place) = world.network.stamps.next(concentrator, after) {
            after = reader.give(homes.borrow(), world, (concentrator, place), neighbours);
        }
    }
}

impl Household {
    /// A command has changed what its device does.
    #[inline(always)]
    fn change(
        &mut self,
        world: &mut World,
        index: u32,
        (now_us, region): (u64, RegionId),
        [before, after]: [Acting; 2],
    ) {
        let is_first = before == Acting::NONE;
        if is_first {
            self.set_following(world, true);
        }
        if is_first || before.activation() != after.activation() {
            self.activate(world, index, now_us, after.activation());
        }
        if is_first || before.acted_on() != after.acted_on() {
            world.acts(index, now_us, after.acted_on());
        }
        if let Some(edge) = &mut world.status.edge {
            edge.shift(now_us, region, before.response(), after.response());
        }
    }
}

impl Home {
    /// [`read_commands`] for one home.
    #[inline(always)]
    pub fn read_commands(&mut self, world: &mut World, known: &Commands, index: u32, now_us: u64) {
        read_commands(
            Homes::one(self, index),
            world,
            &mut Reader::new(known),
            &[Visit::new(index, now_us, 0)],
        );
    }

    /// Gives the device any command, as of `now_us`.
    #[inline(never)]
    pub fn hear_command(&mut self, world: &mut World, index: u32, now_us: u64, command: &Received) {
        if !self.household.powered {
            return;
        }
        let (now, head) = (self.household.clock.read(now_us), &command.terms().command.head);
        let before = self.device.order(now).map_or(Acting::NONE, Acting::of);
        let mut hearing = Hearing::new(world, index, (now_us, now), Some(command));
        self.device.receive_command(command.terms(), &mut hearing);
        let was_following = before != Acting::NONE;
        let Some(after) = hearing.applied else {
            return self.miss_command(world, index, now_us, was_following);
        };
        // This comes first, since the record may only now learn that the last hold has ended, and with it the response.
        if let Some(recorder) = &mut world.recorder {
            let command = recorder.list(index as usize, head, command.at_us);
            recorder.applied(
                index as usize,
                was_following,
                Obeyed { command, now_us, order: after.activation() },
            );
        }
        if before != after {
            self.household.change(world, index, (now_us, head.region), [before, after]);
        }
        if self.device.turns_to_relays(now) {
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
