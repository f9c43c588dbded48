//! Gives a device all the commands of a [`Series`] that wait for it at once. It takes the steps of [`Home::hear_command`] that
//! a device needs while it follows its commands, and leaves any other command to that.

use std::ops::RangeInclusive;

use arrayvec::ArrayVec;
use nordlicht_device::Series;
use nordlicht_record::{Listing, Obeyed};
use nordlicht_runtime::prefetch_at;

use super::round::Visit;
use super::{Home, World};
use crate::network::{Commands, Received, Stamped};

/// A series that waits behind one concentrator.
pub(super) struct Batch<'a> {
    concentrator: u16,
    /// One of the concentrator's homes.
    home: u32,
    series: Series<'a>,
    /// By their places in the series.
    commands: ArrayVec<(&'a Received, Listing), { Series::LONGEST }>,
    responses: RangeInclusive<i16>,
    /// Room for what one device does.
    obeyed: ArrayVec<Obeyed, { Series::LONGEST }>,
}

impl<'a> Batch<'a> {
    /// `None` if the command is an unusual one.
    #[inline(always)]
    pub fn begin(world: &mut World, (concentrator, home): (u16, u32), command: &'a Received) -> Option<Self> {
        #[cfg(test)]
        world.applied_in_series?;
        let series = Series::begin(command.terms(), world.network.feeder_of(concentrator))?;
        command.is_signed(&world.verifier).then_some(())?;
        let response = command.terms().command.head.response;
        let (commands, obeyed) = Default::default();
        let mut batch = Self { concentrator, home, series, commands, responses: response..=response, obeyed };
        batch.list(&mut world.recorder, command);
        Some(batch)
    }

    /// Adds the commands that wait from a place on, while they fit.
    #[inline(always)]
    pub fn extend(&mut self, world: &mut World, known: &'a Commands, place: usize) {
        let waiting = (place..).zip(world.network.stamps.waiting(self.concentrator, place));
        for command in waiting.map_while(|(next, (place, id))| known.get(id).filter(|_| place == next)) {
            if !(command.is_signed(&world.verifier) && self.series.push(command.terms())) {
                return;
            }
            self.list(&mut world.recorder, command);
        }
    }

    fn list(&mut self, recorder: &mut Option<nordlicht_record::Recorder>, command: &'a Received) {
        let head = &command.terms().command.head;
        let listing =
            recorder.as_mut().map(|recorder| recorder.list(self.home as usize, head, command.at_us));
        self.commands.push((command, listing.unwrap_or_default()));
        self.responses = widened(&self.responses, head.response);
    }

    pub fn len(&self) -> usize {
        self.commands.len()
    }

    /// Starts to load what the record needs if the response changes.
    #[inline(always)]
    pub fn prefetch(&self, world: &World, visits: &[Visit]) {
        if let Some(recorder) = world.recorder.as_ref().filter(|_| self.len() > 1) {
            visits.iter().for_each(|visit| prefetch_at(recorder.orders(), visit.index as usize));
        }
    }

    /// Gives a home the commands that it has `heard`, in that order.
    #[inline(always)]
    pub fn give(&mut self, home: &mut Home, world: &mut World, index: u32, mut heard: &[Stamped]) {
        while !heard.is_empty() {
            let applied = self.give_while_usual(home, world, index, heard).unwrap_or(0);
            let Some((next, rest)) = heard[applied..].split_first() else { return };
            home.hear_command(world, index, next.at_us, self.commands[next.place].0);
            heard = rest;
        }
    }

    /// Returns how many of the commands the device has applied.
    #[inline(never)]
    fn give_while_usual(
        &mut self,
        home: &mut Home,
        world: &mut World,
        index: u32,
        heard: &[Stamped],
    ) -> Option<usize> {
        let (Home { household, device }, Self { series, commands, obeyed, .. }) = (home, &mut *self);
        let (clock, first, last) = (household.clock, heard.first()?, heard.last()?);
        let order = device.order(clock.read(first.at_us))?;
        let (mut activation, response) = (order.activation(), order.response);
        let may_end_nap =
            world.network.naps.has(index) && device.may_turn_to_relays(series, clock.read(last.at_us));
        (household.powered && !may_end_nap && world.grid.extra_delay_us(household.zone) == 0).then_some(())?;

        obeyed.clear();
        device.receive_series(
            series,
            heard,
            |it| (it.place, clock.read(it.at_us)),
            |it, order| obeyed.push(Obeyed { command: commands[it.place].1, now_us: it.at_us, order }),
        );
        household.steer(world, |appliance| {
            for it in obeyed.iter() {
                if std::mem::replace(&mut activation, it.order) != it.order {
                    appliance.follow(it.now_us, it.order);
                }
            }
        });
        let responses = widened(&self.responses, response);
        let may_change = responses.start() != responses.end();
        if let Some(recorder) = world.recorder.as_mut().filter(|_| !self.obeyed.is_empty()) {
            if may_change {
                recorder.acts_on_all(index as usize, &self.obeyed);
            }
            recorder.applied_all(index as usize, &self.obeyed);
        }
        if may_change {
            self.answer_edge(world, response, &responses, &heard[..self.obeyed.len()]);
        }
        #[cfg(test)]
        world.applied_in_series.iter_mut().for_each(|count| *count += self.obeyed.len() as u64);
        Some(self.obeyed.len())
    }

    /// A device has gone from a response through those of the `applied` commands. All are among `responses`.
    #[inline(always)]
    fn answer_edge(
        &self,
        world: &mut World,
        mut response: i16,
        responses: &RangeInclusive<i16>,
        applied: &[Stamped],
    ) {
        let head = |place: usize| &self.commands[place].0.terms().command.head;
        let region = head(0).region;
        if let Some(edge) =
            world.status.edge.as_mut().filter(|edge| edge.has_answer_within(region, responses))
        {
            for &Stamped { place, at_us } in applied {
                edge.shift(
                    at_us,
                    region,
                    std::mem::replace(&mut response, head(place).response),
                    head(place).response,
                );
            }
        }
    }
}

#[inline(always)]
fn widened(range: &RangeInclusive<i16>, value: i16) -> RangeInclusive<i16> {
    value.min(*range.start())..=value.max(*range.end())
}
