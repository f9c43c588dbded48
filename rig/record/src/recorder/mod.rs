//! Watches one simulator thread's devices from outside the device library, and boils what they do down
//! to a [`Part`]. It counts and times; what any of it means is left to the judge.
//!
//! `device` is always an index into [`Setup::devices`], and times are the host's monotonic microseconds. Each
//! device's calls come in the order of their times, but those of different devices need not.

mod applying;
mod commands;
mod histogram;
mod late_stretches;
mod readings;
mod samples;
mod steps;
mod truth;
mod windows;
mod wrong_way;

use std::collections::VecDeque;
use std::path::Path;

use nordlicht_wire::{FeederId, RegionId, Seat};

pub use self::applying::Obeyed;
pub use self::commands::Listing;
use self::commands::{Commands, Obedience};
use self::histogram::Histogram;
use self::late_stretches::LateStretches;
pub use self::readings::{Acking, Settling};
use self::readings::{Clock, Readings};
use self::samples::Run;
pub use self::samples::{Sample, Taken};
use self::steps::Steps;
use self::truth::Census;
pub use self::truth::Truth;
use self::wrong_way::WrongWays;
use crate::devices::{Event, Happening, Heard, Offered, Wait};
use crate::{Error, Law, MILLISECOND, Micros, Part, SECOND, is_traced};

/// How long after a disturbance a device is owed commands again.
const GRACE: Micros = 2 * SECOND;
/// Lag is rounded up to this, which keeps its usual bars in a few cache lines.
const LAG_STEP: Micros = 25;
const OFFERED_STEP: Micros = 100 * MILLISECOND;

pub struct Setup {
    /// The part's folder name, unique in the drill.
    pub name: String,
    pub host: String,
    pub seed: u64,
    /// Feeder `f` is in region `f % regions`.
    pub regions: RegionId,
    /// From [`crate::trace_one_in`].
    pub trace_one_in: u32,
    /// True for exactly one recorder of a drill: it writes down the true frequency.
    pub keeps_frequency: bool,
    /// How many regions there are, and islands inside them. See [`Truth`].
    pub zones: usize,
    /// How long after a step half of the fleet's meters show half of it.
    pub meter_delay_us: Micros,
    pub devices: Vec<Watched>,
}

#[derive(Clone, Copy)]
pub struct Watched {
    pub seat: Seat,
    pub zone: u16,
    /// One draw of its link's downward delay.
    pub trip_us: u32,
    /// Its meter's `average_ms` and `update_ms` together.
    pub settling_ms: u32,
}

/// All that decides how what a device does is counted.
#[derive(Clone, Copy)]
#[repr(align(32))]
struct Watch {
    /// The bits of the open steps that it has yet to answer, as of the first `edges_seen` edges.
    pending: u32,
    edges_seen: u32,
    feeder_id: FeederId,
    /// Its feeder's number among the recorder's own.
    feeder: u16,
    region: RegionId,
    /// The disturbances that are on, or ended within [`GRACE`].
    disturbances: u16,
    obedience: Obedience,
    traced: bool,
    /// Whether its feeder is an island inside its region.
    apart: bool,
}

const _: () = assert!(size_of::<Watch>() == 32);

impl Watch {
    #[inline(always)]
    fn owed(&self) -> bool {
        self.disturbances == 0
    }

    /// Whether it is owed its region's edges too.
    #[inline(always)]
    fn timed(&self) -> bool {
        self.owed() && !self.apart
    }
}

pub struct Recorder {
    part: Part,
    keeps_frequency: bool,
    zero: Micros,
    /// These three are by device.
    devices: Vec<Watched>,
    watches: Vec<Watch>,
    clocks: Vec<Clock>,
    run: Run,
    readings: Readings,
    commands: Commands,
    steps: Steps,
    wrong_ways: WrongWays,
    lag: Histogram<LAG_STEP>,
    late_stretches: LateStretches,
    /// When a device's disturbance stops counting, in order. It holds one entry for each that has ended.
    graces: VecDeque<(Micros, u32)>,
    /// By region.
    heard: Vec<Option<Heard>>,
    census: Census,
    /// By zone.
    truths: Vec<Truth>,
}

impl Recorder {
    pub fn new(setup: Setup) -> Self {
        let mut feeders: Vec<_> = setup.devices.iter().map(|device| device.seat.feeder).collect();
        feeders.sort_unstable();
        feeders.dedup();
        let watch = |&Watched { seat, .. }: &Watched| Watch {
            feeder_id: seat.feeder,
            feeder: feeders.partition_point(|&feeder| feeder < seat.feeder) as u16,
            region: seat.feeder % setup.regions,
            traced: is_traced(setup.seed, setup.trace_one_in, seat),
            apart: false,
            disturbances: 0,
            pending: 0,
            edges_seen: 0,
            obedience: Obedience::default(),
        };
        let watches: Vec<_> = setup.devices.iter().map(watch).collect();
        let mut part = Part { name: setup.name, ..Part::default() };
        part.summary.host = setup.host;
        part.summary.devices = watches.len() as u64;
        part.summary.trace_one_in = setup.trace_one_in;
        part.summary.meter_delay_us = setup.meter_delay_us;
        Self {
            part,
            keeps_frequency: setup.keeps_frequency,
            zero: Micros::MAX,
            readings: Readings::new(feeders.len()),
            commands: Commands::new(&watches),
            steps: Steps::new(setup.regions, watches.iter().zip(&setup.devices), setup.meter_delay_us),
            wrong_ways: WrongWays::new(&setup.devices, setup.zones, |seat| {
                is_traced(setup.seed, setup.trace_one_in, seat)
            }),
            clocks: watches.iter().map(|_| Clock::default()).collect(),
            watches,
            devices: setup.devices,
            run: Run::default(),
            lag: Histogram::default(),
            late_stretches: LateStretches::default(),
            graces: VecDeque::new(),
            heard: vec![None; setup.regions.into()],
            census: Census::new(setup.regions),
            truths: vec![Truth { hz: f64::NAN, ..Truth::default() }; setup.zones],
        }
    }

    /// Only needed where a region's law is not the default.
    pub fn set_law(&mut self, region: RegionId, law: Law) {
        self.steps.laws[usize::from(region)] = law;
    }

    /// By device: what any call for it touches, for prefetching.
    #[inline]
    pub fn states(&self) -> &[impl Sized] {
        &self.watches
    }

    /// By device: what calls about its readings touch too.
    #[inline]
    pub fn clocks(&self) -> &[impl Sized] {
        &self.clocks
    }

    /// By device: what [`Self::acts`] touches, for prefetching.
    #[inline]
    pub fn orders(&self) -> &[impl Sized] {
        &self.wrong_ways.devices
    }

    /// Names the scenario's time 0 and its end, before they come. Record from the first sample on all the same.
    pub fn begin(&mut self, zero_us: u64, end_us: u64) {
        self.wrong_ways.end = end_us.min(Micros::MAX as u64) as Micros;
        self.end_run();
        self.zero = zero_us as Micros;
        self.lag = Histogram::default();
    }

    /// The devices that [`Self::tick`] would look at. First tell it all that they have done until then.
    pub fn owed_again(&self, now_us: u64) -> impl Iterator<Item = u32> {
        self.graces.iter().take_while(move |(due, _)| *due <= now_us as Micros).map(|&(_, device)| device)
    }

    /// Call it about every millisecond. `follows` says whether a device is following a command now.
    pub fn tick(&mut self, now_us: u64, follows: impl Fn(usize) -> bool) {
        let now = now_us as Micros;
        while let Some((_, device)) = self.graces.pop_front_if(|(due, _)| *due <= now) {
            // A fall that was seen only at its next sample would count against the time in which it is owed.
            self.observe(device as usize, now, follows(device as usize));
            self.change_standing(device as usize, now, |watch| watch.disturbances -= 1);
        }
        self.steps.tick(now);
        self.late_stretches.tick(now - self.zero, &self.lag);
    }

    /// The true frequency of every zone. Call it for each millisecond of the scenario, its end included.
    pub fn frequency(&mut self, at_us: u64, zones: &[Truth]) {
        let at = at_us as Micros;
        for (zone, truth) in zones.iter().enumerate() {
            let truth = Truth { hz: (truth.hz * 1e6).round() / 1e6, ..*truth };
            let last = std::mem::replace(&mut self.truths[zone], truth);
            if self.keeps_frequency {
                truth.write(zone as u16, at, last, &mut self.part);
            }
            if truth.hz != last.hz {
                self.wrong_ways.allow(
                    zone,
                    at,
                    self.steps.laws[usize::from(truth.region)].right_way(truth.hz),
                );
            }
            if truth.apart != last.apart {
                for device in 0..self.watches.len() {
                    if self.wrong_ways.zone(device) == zone {
                        self.change_standing(device, at, |watch| watch.apart = truth.apart);
                    }
                }
            }
        }
    }

    /// The true frequency steps. Call it when that is due, before any sample scheduled from then on.
    pub fn step(&mut self, at_us: u64, region: RegionId, before_hz: f64, after_hz: f64) {
        self.steps.open(at_us as Micros, region, before_hz, after_hz);
    }

    /// From now on, readings leave a device, or are still there at the end. Settle each reading exactly once.
    #[inline(always)]
    pub fn settling(&mut self, device: usize, now_us: u64) -> Settling<'_> {
        self.readings.settling((&self.watches[device], &self.clocks[device]), self.zero, now_us as Micros)
    }

    /// [`Self::settling`] for acks alone, which is quicker. `None` for a traced device.
    #[inline(always)]
    pub fn acking(&mut self, device: usize, now_us: u64) -> Option<Acking<'_>> {
        let (watch, clock) = (&self.watches[device], &self.clocks[device]);
        if watch.traced {
            None
        } else {
            Some(self.readings.acking((watch, clock), self.zero, now_us as Micros))
        }
    }

    /// From `at_us` on, the device acts on this frequency order: the droop's response in its command, or 0 if it
    /// has dropped that. A command that lapses, and a loss of power, need no call.
    #[inline(always)]
    pub fn acts(&mut self, device: usize, at_us: u64, response: i16) {
        self.wrong_ways.acts(device, at_us as Micros, response);
    }

    /// Whether the device's meter is neither stuck nor garbled, from now on.
    pub fn set_honest(&mut self, device: usize, now_us: u64, honest: bool) {
        self.wrong_ways.set_honest(device, now_us as Micros, honest);
    }

    /// The device lost power, and with it its command. This does not replace [`Recorder::disturb`].
    pub fn powered_off(&mut self, device: usize, now_us: u64) {
        self.commands.release(&mut self.watches[device], now_us as Micros);
        self.acts(device, now_us, 0);
        self.trace(device, now_us as Micros, Happening::Off);
    }

    /// The scenario switches the device off, cuts, holds or readdresses its link, garbles its frames or
    /// disables its concentrator. Disturbances nest.
    pub fn disturb(&mut self, device: usize, now_us: u64, following: bool) {
        self.observe(device, now_us as Micros, following);
        self.change_standing(device, now_us as Micros, |watch| watch.disturbances += 1);
    }

    /// One disturbance ends. The device is owed commands again 2 s after its last.
    pub fn undisturb(&mut self, device: usize, now_us: u64) {
        self.graces.push_back((now_us as Micros + GRACE, device as u32));
    }

    /// Frames of any kind, in so many datagrams, were really sent to the gateways' sockets.
    #[inline]
    pub fn offered(&mut self, now_us: u64, frames: u64, datagrams: u64) {
        let since_zero = (now_us as Micros).saturating_sub(self.zero);
        if since_zero < 0 {
            return;
        }
        let from_us = self.zero + since_zero / OFFERED_STEP * OFFERED_STEP;
        match self.part.offered.last_mut() {
            Some(last) if last.from_us == from_us => {
                last.frames += frames;
                last.datagrams += datagrams;
            }
            _ => self.part.offered.push(Offered { from_us, frames, datagrams }),
        }
    }

    /// The simulator did so many things this much later than they were due. Samples are counted without it.
    #[inline]
    pub fn lag(&mut self, late_us: u64, events: u64) {
        self.lag.add(late_us as Micros, events);
    }

    /// Writes the part under `record`, which is the drill's `DIR/record`.
    pub fn finish(self, now_us: u64, record: &Path) -> Result<(), Error> {
        self.into_part(now_us).write(record)
    }

    pub fn into_part(mut self, now_us: u64) -> Part {
        self.end_run();
        let mut part = self.part;
        part.summary.ended_us = now_us as Micros;
        part.summary.late_stretches = self.late_stretches.found;
        part.heard.extend(self.heard.into_iter().flatten());
        part.delays.extend(self.lag.rows(Wait::Lag));
        self.readings.finish(&mut part);
        self.commands.finish(&mut part);
        self.steps.finish(&mut part);
        self.census.finish(self.zero, &mut part);
        self.wrong_ways.finish(&mut part, &self.devices);
        part
    }

    /// Changes what a device is owed.
    fn change_standing(&mut self, device: usize, now: Micros, change: impl FnOnce(&mut Watch)) {
        let watch = &mut self.watches[device];
        self.steps.catch_up(watch);
        let (was_owed, was_timed) = (watch.owed(), watch.timed());
        change(watch);
        if watch.timed() != was_timed {
            let change = if was_timed { -1 } else { 1 };
            self.commands.count(watch, now, change);
            self.steps.count((watch, &self.devices[device]), change);
            self.steps.excuse(watch, now);
        }
        if watch.owed() != was_owed {
            self.trace(device, now, if was_owed { Happening::Excused } else { Happening::Owed });
        }
    }

    #[inline(always)]
    fn observe(&mut self, device: usize, now: Micros, following: bool) {
        if following {
            self.commands.followed(&self.watches[device], now);
        } else if self.watches[device].obedience.following {
            self.revert(device, now);
        }
    }

    #[cold]
    fn revert(&mut self, device: usize, now: Micros) {
        self.commands.revert(&mut self.watches[device], now);
        self.part.summary.reverted += 1;
        self.wrong_ways.acts(device, now, 0);
        self.trace(device, now, Happening::Reverted);
    }

    #[inline(always)]
    fn trace(&mut self, device: usize, at_us: Micros, event: Happening) {
        if self.watches[device].traced {
            self.write_event(device, at_us, event);
        }
    }

    #[cold]
    fn write_event(&mut self, device: usize, at_us: Micros, event: Happening) {
        let watch = &self.watches[device];
        let concerns_command = matches!(event, Happening::Applied | Happening::Reverted);
        let command = self.commands.last(watch).filter(|_| concerns_command);
        self.part.events.push(Event {
            at_us,
            feeder: watch.feeder_id,
            seat: self.devices[device].seat.index,
            event,
            epoch: command.map(|command| command.epoch),
            seq: command.map(|command| command.seq),
            activation: command.map(|command| command.activation),
            order: command.map(|_| watch.obedience.order),
        });
    }
}
