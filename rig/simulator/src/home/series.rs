//! Gives a device all the commands of a [`Series`] that wait for it at once. It takes the steps of [`Home::hear_command`] that
//! a device needs while it follows its commands, and leaves any other command to that.

use std::ops::Range;

use arrayvec::ArrayVec;
use nordlicht_device::{DeviceTime, Series};
use nordlicht_record::{Listing, Obeyed};
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::RegionId;

use super::round::{Homes, Visit};
use super::{Firmware, Home, World};
use crate::network::{Commands, Received, Stamped};

const LONGEST: usize = Series::LONGEST;

/// A series that waits behind one concentrator.
pub(super) struct Batch<'a> {
    concentrator: u16,
    /// Those of its commands among the concentrator's.
    places: Range<usize>,
    series: Series<'a>,
    /// These two are by the commands' places in the series.
    commands: ArrayVec<&'a Received, LONGEST>,
    listings: [Listing; LONGEST],
    region: RegionId,
    /// The least and the most that its commands ask.
    responses: [i16; 2],
}

impl<'a> Batch<'a> {
    /// The commands from a place on, while they fit. `None` if the first is an unusual one. `home` is behind the concentrator.
    #[inline(never)]
    pub fn from(
        world: &mut World,
        known: &'a Commands,
        (concentrator, first): (u16, usize),
        home: u32,
    ) -> Option<Self> {
        #[cfg(test)]
        world.applied_in_series?;
        let World { network, verifier, recorder, .. } = world;
        let signed = |id| known.get(id).filter(|command| command.is_signed(verifier));
        let mut waiting = network.stamps.commands(concentrator, first).map_while(signed);
        let oldest = waiting.next()?;
        let mut series = Series::begin(oldest.terms(), network.feeder_of(concentrator))?;
        let fitting = waiting.take_while(|command| series.push(command.terms()));
        let commands = ArrayVec::from_iter([oldest].into_iter().chain(fitting));
        let (mut listings, mut responses) = ([Listing::default(); _], [i16::MAX, i16::MIN]);
        for (listing, command) in listings.iter_mut().zip(&commands) {
            let head = &command.terms().command.head;
            *listing = match recorder {
                Some(recorder) => recorder.list(home as usize, head, command.at_us),
                None => Listing::unrecorded(head),
            };
            responses = widened(responses, head.response);
        }
        let (places, region) = (first..first + commands.len(), oldest.terms().command.head.region);
        Some(Self { concentrator, places, series, commands, listings, region, responses })
    }

    #[inline(always)]
    pub fn has(&self, concentrator: u16, place: usize) -> bool {
        concentrator == self.concentrator && self.places.contains(&place)
    }

    /// Gives each of the `neighbours` those of its commands that it has heard by its visit. Returns the place after its last.
    #[inline(never)]
    pub fn give(&self, mut homes: Homes, world: &mut World, neighbours: &[Visit]) -> usize {
        if let Some(recorder) = world.recorder.as_ref().filter(|_| self.commands.len() > 1) {
            neighbours.iter().for_each(|visit| prefetch_at(recorder.orders(), visit.index as usize));
        }
        let (mut taken, mut obeyed) = ([Stamped::default(); LONGEST], [Obeyed::default(); LONGEST]);
        for &Visit { index, at_us, .. } in neighbours {
            let count = world.network.stamps.take(
                (self.concentrator, self.places.clone()),
                (index, at_us),
                &mut taken,
            );
            let (home, mut heard) = (homes.at(index), &taken[..count]);
            while !heard.is_empty() {
                let applied = self.give_while_usual(home, world, (index, heard), &mut obeyed).unwrap_or(0);
                let Some((next, rest)) = heard[applied..].split_first() else { break };
                home.hear_command(world, index, next.at_us, self.commands[next.place]);
                heard = rest;
            }
        }
        self.places.end
    }

    /// Returns how many of the `heard` commands the device has applied.
    #[inline(always)]
    fn give_while_usual(
        &self,
        Home { household, device }: &mut Home,
        world: &mut World,
        (index, heard): (u32, &[Stamped]),
        obeyed: &mut [Obeyed; LONGEST],
    ) -> Option<usize> {
        let (clock, first, last) = (household.clock, heard.first()?, heard.last()?);
        (household.powered && clock.drift_ppm() == 0 && world.grid.extra_delay_us(household.zone) == 0)
            .then_some(())?;
        let order = device.order(clock.read(first.at_us))?;
        let (mut activation, response) = (order.activation(), order.response);
        let may_end_nap =
            world.network.naps.has(index) && device.may_turn_to_relays(&self.series, clock.read(last.at_us));
        (!may_end_nap).then_some(())?;

        let count = self.apply(device, clock.read(0), heard, obeyed);
        let obeyed = obeyed.get(..count).filter(|obeyed| !obeyed.is_empty())?;
        household.steer(world, |appliance| {
            for it in obeyed {
                if std::mem::replace(&mut activation, it.order) != it.order {
                    appliance.follow(it.now_us, it.order);
                }
            }
        });
        if let Some(recorder) = &mut world.recorder {
            recorder.applied_all(index as usize, obeyed);
        }
        let responses @ [least, most] = widened(self.responses, response);
        if least != most {
            self.tell_responses(world, (index, response), responses, obeyed);
        }
        #[cfg(test)]
        world.applied_in_series.iter_mut().for_each(|count| *count += obeyed.len() as u64);
        Some(count)
    }

    /// The device's clock runs true, and read `zero` at time 0. It is a function of its own, so that its values stay in registers.
    #[inline(never)]
    fn apply(
        &self,
        device: &mut Firmware,
        zero: DeviceTime,
        heard: &[Stamped],
        obeyed: &mut [Obeyed; LONGEST],
    ) -> usize {
        let mut count = 0;
        device.receive_series(
            &self.series,
            heard,
            |it| (it.place, DeviceTime(zero.0.wrapping_add(it.at_us))),
            |it, order| {
                obeyed[count % LONGEST] =
                    Obeyed { command: self.listings[it.place % LONGEST], now_us: it.at_us, order };
                count += 1;
            },
        );
        count
    }

    /// A device has gone from a response through those of the `obeyed` commands. All lie within `responses`.
    #[inline(always)]
    fn tell_responses(
        &self,
        world: &mut World,
        (index, mut response): (u32, i16),
        responses: [i16; 2],
        obeyed: &[Obeyed],
    ) {
        if let Some(recorder) = &mut world.recorder {
            recorder.acts_on_all(index as usize, responses, obeyed);
        }
        if let Some(edge) = &mut world.status.edge
            && edge.has_answer_within(self.region, responses)
        {
            for it in obeyed {
                edge.shift(
                    it.now_us,
                    self.region,
                    std::mem::replace(&mut response, it.response()),
                    it.response(),
                );
            }
        }
    }
}

#[inline(always)]
fn widened([least, most]: [i16; 2], value: i16) -> [i16; 2] {
    [least.min(value), most.max(value)]
}
