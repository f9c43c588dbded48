//! Gives a device a command, and passes on what it does with it to its appliance and the record.

use nordlicht_device::Order;
use nordlicht_record::Obeyed;
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::RegionId;

use super::round::{Few, Homes, ROUND, Visit};
use super::visit::Hearing;
use super::{Home, Household, World};
use crate::network::{CommandId, Commands, NO_CONCENTRATOR, Received};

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

/// Gives each visited home the commands whose [stamps](crate::network::Stamps) are not after its visit.
#[inline(never)]
pub(super) fn read_commands(mut homes: Homes, world: &mut World, known: &Commands, mut visits: &[Visit]) {
    while let Some(first) = visits.first() {
        let concentrator = world.network.lines[first.index as usize].concentrator;
        // No command waits for a direct device.
        let behind =
            if concentrator == NO_CONCENTRATOR { 0..0 } else { world.network.homes_behind(concentrator) };
        let count = 1 + visits[1..].iter().take_while(|visit| behind.contains(&visit.index)).count();
        let neighbours;
        (neighbours, visits) = visits.split_at(count);
        let (mut place, mut stamped) = (0, [(0, 0); ROUND]);
        while let Some(waiting) = world.network.stamps.next(concentrator, place) {
            place = waiting.place + 1;
            let times = neighbours.iter().map(|visit| (visit.index, visit.at_us));
            let count = world.network.stamps.take((concentrator, waiting.place), times, &mut stamped);
            let Some(command) = (count > 0).then(|| known.get(waiting.id)).flatten() else { continue };
            if let Some(recorder) = world.recorder.as_ref().filter(|_| !waiting.renews) {
                stamped[..count]
                    .iter()
                    .for_each(|&(index, _)| prefetch_at(recorder.orders(), index as usize));
            }
            hear_command(homes.borrow(), world, (waiting.id, command), &stamped[..count]);
        }
    }
}

/// Gives one command to up to a round of homes, each as of its own time.
#[inline(never)]
fn hear_command(
    mut homes: Homes,
    world: &mut World,
    (id, command): (CommandId, &Received),
    times: &[(u32, u64)],
) {
    let (mut obeyed, mut stirred) = (Few::new(), Few::new());
    for &(index, now_us) in times {
        let home = homes.at(index);
        if !home.household.powered {
            continue;
        }
        let now = home.household.clock.read(now_us);
        let before = home.device.order(now).map_or(Acting::NONE, Acting::of);
        let mut hearing = Hearing::new(world, index, (now_us, now), Some(command));
        home.device.receive_command(command.terms(), &mut hearing);
        let was_following = before != Acting::NONE;
        let Some(after) = hearing.applied else {
            home.miss_command(world, index, now_us, was_following);
            continue;
        };
        if before != after {
            home.household.change(
                world,
                index,
                (now_us, command.terms().command.head.region),
                [before, after],
            );
        }
        obeyed.push(Obeyed { device: index, now_us, order: after.activation(), was_following });
        if home.device.turns_to_relays(now) {
            stirred.push((index, now_us));
        }
    }
    if let Some(recorder) = &mut world.recorder {
        recorder.applied_all((id, &command.terms().command.head, command.at_us), &obeyed);
    }
    stirred.iter().for_each(|&(index, now_us)| homes.at(index).reconsider_nap(world, index, now_us));
}

impl Household {
    /// A command has changed what its device does.
    #[inline(never)]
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
        read_commands(Homes::one(self, index), world, known, &[Visit::new(index, now_us, 0)]);
    }

    /// [`hear_command`] for one home.
    pub fn hear_command(
        &mut self,
        world: &mut World,
        index: u32,
        now_us: u64,
        command: (CommandId, &Received),
    ) {
        hear_command(Homes::one(self, index), world, command, &[(index, now_us)]);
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
