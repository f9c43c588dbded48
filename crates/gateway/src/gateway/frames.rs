//! Hands each frame of a datagram to its feeder's intake, or answers it with a route.

use std::net::SocketAddr;

use nordlicht_core::loads::Ownership;
use nordlicht_core::{ClusterTime, Mono, Outbox};
use nordlicht_runtime::prefetch_all;
use nordlicht_wire::{Join, Key, Kind, LiveBatch, Reading, Route, Seat, Servers, frames};

use super::Gateway;
use crate::intake::pool;
use crate::intake::{Context, Frames, Intake, Run};
use crate::replication::receipts::Replies;

/// Workers that share the work take this many feeders at a time. Each is warmed while those before it are taken.
const FEEDERS_AT_A_TIME: usize = 4;
/// A large feeder has several concentrators, and so several runs.
const RUNS_WARMED: usize = 3;
/// Fewer frames are not worth another thread.
const FRAMES_FOR_A_WORKER: usize = 1500;

impl Gateway {
    /// Takes datagrams from devices and concentrators. Those of one source may be joined end to end.
    pub fn on_datagrams<'a>(
        &mut self,
        now: Mono,
        datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])>,
        replies: &mut impl Replies,
    ) {
        let Some(time) = self.member.time(now).filter(|_| self.view.is_some()) else {
            self.counters.shed_not_ready += datagrams.map(|(_, it)| frames(it).count() as u64).sum::<u64>();
            return;
        };
        let mut runs = Vec::with_capacity(datagrams.size_hint().0);
        for (from, mut rest) in datagrams {
            while let Some(frame) = frames(rest).next() {
                let taken = match frame {
                    Ok((Kind::Reading, _)) => {
                        let frames = Reading::run(rest);
                        let feeder = Reading::head_of(&frames[0]).seat.feeder;
                        self.feeders.warm(feeder);
                        runs.push(Run { feeder, from, frames: Frames::Single(frames) });
                        size_of_val(frames)
                    }
                    Ok((Kind::LiveBatch, _)) => {
                        let frames = LiveBatch::run(rest);
                        let feeder = LiveBatch::newest_of(&frames[0]).seat.feeder;
                        self.feeders.warm(feeder);
                        runs.push(Run { feeder, from, frames: Frames::Live(frames) });
                        size_of_val(frames)
                    }
                    Ok((Kind::Batch, frame)) => {
                        let run =
                            |seat: Seat| Run { feeder: seat.feeder, from, frames: Frames::Batch(frame) };
                        runs.extend(Kind::Batch.seat(frame).map(run));
                        frame.len()
                    }
                    Ok((Kind::Join, _)) => self.on_joins(from, rest, replies),
                    Ok((Kind::Headroom, frame)) => self.on_headroom(frame),
                    Ok((_, frame)) => self.malformed(frame),
                    Err(_) => self.malformed(rest),
                };
                rest = &rest[taken..];
            }
        }
        runs.retain(|run| self.is_for_a_intake(time, run, replies));
        self.take_runs(time, runs);
        self.turn_away(now, replies);
    }

    fn malformed(&mut self, bytes: &[u8]) -> usize {
        self.counters.rejected_malformed += 1;
        bytes.len()
    }

    #[inline]
    fn is_for_a_intake(&mut self, time: ClusterTime, run: &Run<'_>, replies: &mut impl Replies) -> bool {
        match run.frames {
            Frames::Single(frames) if self.sends_devices_away(run.feeder) => {
                self.feeders.taking(run.feeder).inspect(|owned| owned.intake.preload_keys(frames));
                for frame in frames {
                    self.on_stray(run.from, Kind::Reading, frame, Reading::head_of(frame).seat, replies);
                }
            }
            Frames::Live(frames) if self.sends_devices_away(run.feeder) => {
                for frame in frames {
                    self.on_stray(
                        run.from,
                        Kind::LiveBatch,
                        frame,
                        LiveBatch::newest_of(frame).seat,
                        replies,
                    );
                }
            }
            // The device's next single reading earns it a route.
            Frames::Batch(_) if self.feeders.taking(run.feeder).is_none() => self.counters.shed_strays += 1,
            _ => {}
        }
        let Some(owned) = self.feeders.taking(run.feeder) else { return false };
        if !matches!(run.frames, Frames::Batch(_)) {
            owned.offered += run.frames.count() as u32;
        }
        if owned.table_revision.is_none() || !self.saved_roster.fits() {
            self.counters.shed_not_ready += run.frames.count() as u64;
        } else if self.log.is_behind() || self.log.is_ahead(time) {
            self.counters.shed_disk_behind += run.frames.count() as u64;
        } else {
            return true;
        }
        false
    }

    fn take_runs(&mut self, time: ClusterTime, mut runs: Vec<Run<'_>>) {
        let workers =
            self.workers_for(runs.iter().map(|run| run.frames.count()).sum::<usize>() / FRAMES_FOR_A_WORKER);
        let Some((_, roster)) = &self.view else { return };
        let (time_is_sure, has_rested) = (self.member.time_is_sure(), self.workload.has_rested());
        let lane = self.lane_limits(time);
        let takes_no_frequency = self.member.runs_release_0_6();
        runs.sort_by_key(|run| run.feeder);
        let by_feeder = runs.chunk_by(|a, b| a.feeder == b.feeder).map(|runs| (runs[0].feeder, runs));
        let mut jobs = self.feeders.jobs(by_feeder);
        let at_a_time = if workers == 1 { usize::MAX } else { FEEDERS_AT_A_TIME };
        pool::share(&mut self.workers[..workers], &mut jobs, at_a_time, |worker, jobs| {
            for position in 0..jobs.len() + Intake::WARMING_STEPS {
                for step in 0..Intake::WARMING_STEPS {
                    if let Some((owned, ledger, runs)) = jobs.get(position.wrapping_sub(step)) {
                        roster.roll(owned.feeder).into_iter().for_each(prefetch_all);
                        runs.iter().take(RUNS_WARMED).for_each(|run| owned.intake.warm(step, run, ledger));
                    }
                }
                let Some([(owned, ledger, runs), later @ ..]) =
                    jobs.get_mut(position.wrapping_sub(Intake::WARMING_STEPS)..)
                else {
                    continue;
                };
                let coming = later.first().map(|(owned, _, runs)| owned.intake.coming_seats(runs));
                let Some(table) = roster.table(owned.feeder) else { continue };
                let context = &mut Context {
                    time,
                    time_is_sure,
                    takes_no_frequency,
                    vouched: &owned.vouched,
                    has_rested,
                    lane,
                    table,
                    ledger,
                    worker,
                    coming: coming.unwrap_or_default(),
                };
                owned.intake.take_all(runs, context);
            }
        });
    }

    /// Passes on what the intakes have turned away.
    pub(super) fn turn_away(&mut self, now: Mono, replies: &mut impl Replies) {
        for worker in &mut self.workers {
            worker.refusals.drain(..).for_each(|(to, frame)| replies.reply(to, &frame));
            worker.misseated.drain(..).for_each(|it| self.seating.misseated.add(now, it));
        }
    }

    fn on_headroom(&mut self, frame: &[u8]) -> usize {
        let Some(seat) = Kind::Headroom.seat(frame) else { return self.malformed(frame) };
        match self.feeders.taking(seat.feeder) {
            Some(owned) if owned.table_revision.is_some() => {
                owned.intake.take_headroom(seat.index, frame, &mut self.counters);
            }
            _ => self.counters.shed_headroom_reports += 1,
        }
        frame.len()
    }

    /// Tells the controllers, through the aggregators, what the feeders draw now.
    pub(super) fn send_loads(&mut self, time: ClusterTime, out: &mut Outbox) {
        let Some((map, roster)) = &self.view else { return };
        let loads = self.feeders.all_owned().filter_map(|owned| {
            let (feeder, roll) = (owned.feeder, roster.roll(owned.feeder)?);
            let table = roll.table()?;
            let enrolled = table.seats() - table.ended_count();
            let most_w = map.settings.safeguards.largest_device_w(feeder);
            let load = owned.intake.headrooms.load(feeder, time, table, most_w)?;
            let limit_w = || map.settings.feeder_limit_w(feeder, enrolled);
            owned.intake.allow_batches(&load, map.settings.batches(roll.region).then(limit_w));
            Some(load)
        });
        self.live.send_loads(loads, Ownership { map_version: map.version, gateway: self.me.index }, out);
    }

    /// Tells the aggregators what the feeders' devices could give and gave. It waits for no disk.
    pub(super) fn send_power(&mut self, time: ClusterTime, out: &mut Outbox) {
        let mut due = Vec::new();
        self.feeders.all_taking().for_each(|owned| owned.intake.headrooms.send(owned.feeder, time, &mut due));
        self.live.send_power(time.window(), due, out);
    }

    /// Takes the join at the start of a bundle, or sheds all of its feeder that follow at a glance. Returns their length.
    fn on_joins(&mut self, from: SocketAddr, bundle: &[u8], replies: &mut impl Replies) -> usize {
        let joins = bundle.as_chunks::<{ Join::LEN }>().0;
        let Some((frame, seat)) = joins.first().and_then(|it| Some((&it[..], Kind::Join.seat(it)?))) else {
            return self.malformed(bundle);
        };
        let is_alike = |it: &&[u8; Join::LEN]| {
            it[0] & 0xF0 == Kind::Join as u8
                && Kind::Join.seat(*it).is_some_and(|it| it.feeder == seat.feeder)
        };
        match self.feeders.taking(seat.feeder) {
            Some(owned) if owned.table_revision.is_none() => self.counters.shed_not_ready += 1,
            Some(owned) => {
                owned.offered += 1;
                if let Some(key) = owned.intake.admit_join(seat.index, frame, &mut self.counters) {
                    self.route(from, seat, Servers::of(frame), &key, replies);
                }
            }
            None if self.seating.strays.has_enough_joins(seat.feeder, !self.workload.has_caught_up()) => {
                let count = joins.iter().take_while(is_alike).count();
                self.counters.shed_strays += count as u64;
                return count * Join::LEN;
            }
            None => self.on_stray(from, Kind::Join, frame, seat, replies),
        }
        frame.len()
    }

    fn on_stray(
        &mut self,
        from: SocketAddr,
        kind: Kind,
        frame: &[u8],
        seat: Seat,
        replies: &mut impl Replies,
    ) {
        let Some(roll) = self.view.as_ref().and_then(|(_, roster)| roster.roll(seat.feeder)) else {
            self.counters.rejected_unknown_seat += 1;
            return;
        };
        let Some(table) = roll.table() else {
            self.counters.shed_strays += 1;
            return;
        };
        if let Some(key) = self.seating.strays.admit(
            (kind, frame),
            seat,
            table,
            (&self.master, self.feeders.taking(seat.feeder).and_then(|it| it.intake.key(seat.index))),
            !self.workload.has_caught_up(),
            &mut self.counters,
        ) {
            self.route(from, seat, Servers::of(frame), &key, replies);
        }
    }

    fn route(&mut self, to: SocketAddr, seat: Seat, servers: Servers, key: &Key, replies: &mut impl Replies) {
        let unique = self.next_unique();
        let Some((map, _)) = &self.view else { return };
        let addresses = match servers {
            Servers::Gateways => map.gateway_addresses(seat.feeder),
            Servers::Relays => map.relay_addresses(seat.feeder),
        };
        if let Some(addresses) = addresses {
            replies.reply(to, &Route { seat, version: map.version, servers, addresses }.seal(key, unique));
            self.counters.routes_sent += 1;
        }
    }
}
