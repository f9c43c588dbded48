//! Gives the neighbours of a round all the commands of a [`Series`] that wait for them, side by side in a [`Cohort`]. It takes the
//! steps of [`Home::hear_command`] that a device needs while it follows its commands, and leaves any other
//! command to that.

use std::hint::select_unpredictable;

use arrayvec::ArrayVec;
use multiversion::multiversion;
use nordlicht_device::{Cohort, Column, Series};
use nordlicht_record::{Listing, Recorder, Turn};
use nordlicht_runtime::prefetch_at;
use nordlicht_wire::CommandHead;

use super::appliance::Followers;
use super::round::{Few, Homes, ROUND};
use super::{Home, World};
use crate::network::{Commands, Received};
use crate::status::Edge;

type ByCommand<T> = ArrayVec<T, { Series::LONGEST }>;

/// A series that waits behind one concentrator.
pub(super) struct Batch<'a> {
    concentrator: u16,
    /// The place of its first command among the concentrator's.
    first: usize,
    series: Series<'a>,
    commands: ByCommand<(&'a Received, Listing)>,
}

/// What a round's homes do with a batch. Times count from `start_us`.
struct Lanes<'a> {
    start_us: u64,
    /// By command: when each home heard it, and what each did with it in the cohort.
    heard_us: ByCommand<Column<i32>>,
    turns: ByCommand<Turn<ROUND>>,
    cohort: Cohort<'a>,
    appliances: Followers,
    /// The response of each device's order at first and at last, and one more than the time of its last change, or 0.
    responses: [Column<i16>; 2],
    changed_us: Column<i32>,
    /// Whether each has heard a command that it has not applied in the cohort.
    has_rest: Column<bool>,
}

fn response(command: &Received) -> i16 {
    command.terms().command.head.response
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
        let mut waiting = network
            .stamps
            .commands(concentrator, first)
            .map_while(|id| known.get(id).filter(|it| it.is_signed(verifier)));
        let oldest = waiting.next()?;
        let mut series = Series::begin(oldest.terms(), network.feeder_of(concentrator))?;
        let fitting = [oldest].into_iter().chain(waiting.take_while(|command| series.push(command.terms())));
        let mut list = |it: &Received| {
            recorder.as_mut().map(|recorder| recorder.list(home as usize, &it.terms().command.head, it.at_us))
        };
        let commands = fitting.map(|command| (command, list(command).unwrap_or_default())).collect();
        Some(Self { concentrator, first, series, commands })
    }

    #[inline(always)]
    pub fn has(&self, concentrator: u16, place: usize) -> bool {
        concentrator == self.concentrator && place.wrapping_sub(self.first) < self.commands.len()
    }

    /// Gives the `neighbours` its commands from a place on, each up to its time. Returns the place after its last.
    #[inline(never)]
    pub fn give(
        &self,
        mut homes: Homes,
        world: &mut World,
        place: usize,
        neighbours: &[(u32, u64)],
    ) -> usize {
        let (skipped, end) = (place - self.first, self.first + self.commands.len());
        if let Some(recorder) = world.recorder.as_ref().filter(|_| self.commands.len() > 1) {
            neighbours.iter().for_each(|&(index, _)| prefetch_at(recorder.orders(), index as usize));
        }
        let stamps = &mut world.network.stamps;
        let start_us = stamps.start_us(self.concentrator, place);
        let mut heard_us = ByCommand::new();
        (place..end)
            .for_each(|place| heard_us.push(stamps.take((self.concentrator, place), neighbours, start_us)));
        let hearers = hearers(&heard_us);
        if hearers.is_empty() {
            return end;
        }
        let (turns, appliances, responses, changed_us, has_rest) = Default::default();
        let cohort = Cohort::new(&self.series);
        let lanes =
            &mut Lanes { start_us, heard_us, turns, cohort, appliances, responses, changed_us, has_rest };
        self.enter(homes.borrow(), world, lanes, (neighbours, &hearers));
        hear(lanes, skipped, &self.commands[skipped..]);
        let followers = leave(homes.borrow(), world, lanes, (neighbours, &hearers));
        self.record(world, lanes, skipped, (neighbours, &followers));
        for &lane in hearers.iter().filter(|&&lane| lanes.has_rest[lane]) {
            let index = neighbours[lane].0;
            for ((heard_us, turn), (command, _)) in
                lanes.heard_us.iter().zip(&lanes.turns).zip(&self.commands[skipped..])
            {
                if heard_us[lane] != turn.after_us[lane] {
                    homes.at(index).hear_command(
                        world,
                        index,
                        start_us.wrapping_add_signed(heard_us[lane].into()),
                        command,
                    );
                }
            }
        }
        end
    }

    #[inline(never)]
    fn enter(
        &self,
        mut homes: Homes,
        world: &World,
        lanes: &mut Lanes,
        (neighbours, hearers): (&[(u32, u64)], &[usize]),
    ) {
        for &lane in hearers {
            let (lane, (index, until_us)) = (lane % ROUND, neighbours[lane]);
            let Home { household, device } = homes.at(index);
            let (clock, start_us) = (household.clock, lanes.start_us);
            if !household.powered || clock.drift_ppm() != 0 || world.grid.extra_delay_us(household.zone) != 0
            {
                continue;
            }
            let may_end_nap = world.network.naps.has(index)
                && device.may_turn_to_relays(&self.series, clock.read(until_us));
            if let Some(order) = device.order(clock.read(start_us)).filter(|_| !may_end_nap)
                && lanes.appliances.enter(lane, &household.appliance, start_us, order.activation()).is_some()
            {
                lanes.responses[0][lane] = order.response;
                device.enter(&mut lanes.cohort, lane, clock.read(start_us));
            }
        }
    }

    /// `followers` are the lanes that have applied a command.
    #[inline(never)]
    fn record(
        &self,
        world: &mut World,
        lanes: &Lanes,
        skipped: usize,
        (neighbours, followers): (&[(u32, u64)], &[usize]),
    ) {
        #[cfg(test)]
        if let Some(count) = &mut world.applied_in_series {
            *count += lanes.turns.iter().flat_map(|turn| turn.after_us).filter(|&us| us >= 0).count() as u64;
        }
        let World { recorder, status, .. } = world;
        let Lanes { start_us, ref turns, responses: [ref before, ref after], .. } = *lanes;
        if let Some(recorder) = recorder {
            recorder.applied_in_turns(&Few::from_iter(neighbours.iter().map(|it| it.0)), start_us, turns);
        }
        let (commands, region) = (&self.commands[skipped..], self.commands[0].0.terms().command.head.region);
        let asked = commands
            .iter()
            .fold([i16::MAX, i16::MIN], |range, (command, _)| widened(range, response(command)));
        let all = followers.iter().fold(asked, |range, &lane| widened(range, before[lane]));
        if all[0] == all[1] {
            return;
        }
        let mut edge = status.edge.as_mut().filter(|edge| edge.has_answer_within(region, all));
        for &lane in followers.iter().filter(|&&lane| lanes.changed_us[lane] > 0) {
            let (device, changed_us) =
                (neighbours[lane].0 as usize, start_us + lanes.changed_us[lane] as u64 - 1);
            // In a drift, nearly all devices are right throughout.
            let is_recorded = recorder
                .as_mut()
                .is_none_or(|recorder| recorder.acts_within(device, asked, changed_us, after[lane]));
            if !is_recorded || edge.is_some() {
                let recorder = recorder.as_mut().filter(|_| !is_recorded);
                tell_each_response(lanes, (lane, device), commands, recorder, edge.as_deref_mut());
            }
        }
    }
}

#[inline(never)]
fn tell_each_response(
    lanes: &Lanes,
    (lane, device): (usize, usize),
    commands: &[(&Received, Listing)],
    mut recorder: Option<&mut Recorder>,
    mut edge: Option<&mut Edge>,
) {
    let mut last = lanes.responses[0][lane];
    for (turn, (command, _)) in lanes.turns.iter().zip(commands) {
        let CommandHead { region, response, .. } = command.terms().command.head;
        if turn.after_us[lane] >= 0 && response != last {
            let at_us = lanes.start_us + turn.after_us[lane] as u64;
            recorder.iter_mut().for_each(|recorder| recorder.acts(device, at_us, response));
            edge.iter_mut().for_each(|edge| edge.shift(at_us, region, last, response));
            last = response;
        }
    }
}

#[inline(always)]
fn widened([least, most]: [i16; 2], value: i16) -> [i16; 2] {
    [least.min(value), most.max(value)]
}

/// The lanes that have heard any command.
#[inline(always)]
fn hearers(heard_us: &[Column<i32>]) -> Few<usize> {
    let mut latest_us = [Cohort::NEVER; ROUND];
    for heard_us in heard_us {
        latest_us.iter_mut().zip(heard_us).for_each(|(latest_us, &us)| *latest_us = us.max(*latest_us));
    }
    let (mut lanes, mut count) = ([0; ROUND], 0);
    for (lane, latest_us) in latest_us.into_iter().enumerate() {
        // That is a toss-up, so each lane is noted either way.
        lanes[count % ROUND] = lane;
        count += usize::from(latest_us != Cohort::NEVER);
    }
    let mut lanes = Few::from(lanes);
    lanes.truncate(count);
    lanes
}

/// The `commands` have their places in the series from `first` on.
#[multiversion(targets = "simd")]
fn hear(lanes: &mut Lanes<'_>, first: usize, commands: &[(&Received, Listing)]) {
    let Lanes {
        heard_us, turns, cohort, appliances, responses: [before, last], changed_us, has_rest, ..
    } = lanes;
    *last = *before;
    for ((place, heard_us), &(command, listing)) in (first..).zip(heard_us.iter()).zip(commands) {
        let (mut after_us, response) = (*heard_us, response(command));
        let orders = cohort.hear(place, &mut after_us);
        appliances.follow(&after_us, &orders);
        for lane in 0..ROUND {
            let changes = (after_us[lane] >= 0) & (last[lane] != response);
            changed_us[lane] = changed_us[lane].max(select_unpredictable(changes, after_us[lane] + 1, 0));
            last[lane] = select_unpredictable(changes, response, last[lane]);
            has_rest[lane] |= after_us[lane] != heard_us[lane];
        }
        turns.push(Turn { command: listing, after_us, orders });
    }
}

/// Returns the lanes that have applied a command.
#[inline(never)]
fn leave(
    mut homes: Homes,
    world: &mut World,
    lanes: &Lanes,
    (neighbours, hearers): (&[(u32, u64)], &[usize]),
) -> Few<usize> {
    let mut followers = Few::new();
    for &lane in hearers {
        let (lane, Home { household, device }) = (lane % ROUND, homes.at(neighbours[lane].0));
        if device.leave(&lanes.cohort, lane, household.clock.read(lanes.start_us)) {
            household.steer(world, |appliance| lanes.appliances.leave(lane, appliance, lanes.start_us));
            followers.push(lane);
        }
    }
    followers
}
