//! Hands each frame of a datagram to its feeder's desk, or answers it with a route.

use std::net::SocketAddr;

use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::{Key, Kind, MAX_DATAGRAM, Reading, Route, Seat, frames};

use super::Gateway;
use crate::intake::Context;
use crate::receipts::Replies;

/// The waits for memory of this many datagrams overlap.
const WARMED_TOGETHER: usize = 8;

impl Gateway {
    /// Takes datagrams from devices and concentrators.
    pub fn on_datagrams<'a>(
        &mut self,
        now: Mono,
        datagrams: impl Iterator<Item = (SocketAddr, &'a [u8])> + Clone,
        replies: &mut impl Replies,
    ) {
        let Some(time) = self.member.time(now).filter(|_| self.view.is_some()) else {
            self.counters.shed_not_ready += datagrams.map(|(_, it)| frames(it).count() as u64).sum::<u64>();
            return;
        };
        let mut ahead = datagrams.clone();
        for (index, (from, mut rest)) in datagrams.enumerate() {
            if index % WARMED_TOGETHER == 0 {
                ahead.by_ref().take(WARMED_TOGETHER).for_each(|(_, datagram)| self.warm(datagram));
            }
            while let Some(frame) = frames(rest).next() {
                let taken = match frame {
                    Ok((Kind::Reading, _)) => self.on_readings(
                        time,
                        from,
                        Reading::run(&rest[..rest.len().min(MAX_DATAGRAM)]),
                        replies,
                    ),
                    Ok((Kind::Join, frame)) => self.on_join(from, frame, replies),
                    Ok((_, frame)) => self.malformed(frame),
                    Err(_) => self.malformed(rest),
                };
                rest = &rest[taken..];
            }
        }
    }

    /// Only a hint, so it takes the datagram for one feeder's readings without checking.
    #[inline]
    fn warm(&self, datagram: &[u8]) {
        let frames = datagram.as_chunks().0;
        let Some(feeder) = frames.first().map(|it| usize::from(Reading::head_of(it).seat.feeder)) else {
            return;
        };
        if let (Some(Some(owned)), Some(ledger)) = (self.owned.get(feeder), self.ledgers.all().get(feeder)) {
            owned.desk.warm(frames, ledger);
        }
    }

    fn malformed(&mut self, bytes: &[u8]) -> usize {
        self.counters.rejected_malformed += 1;
        bytes.len()
    }

    #[inline]
    fn on_readings(
        &mut self,
        time: ClusterTime,
        from: SocketAddr,
        run: &[[u8; Reading::LEN]],
        replies: &mut impl Replies,
    ) -> usize {
        let feeder = Reading::head_of(&run[0]).seat.feeder;
        let roll = self.view.as_ref().and_then(|(_, roster)| roster.roll(feeder));
        if let (Some(Some(owned)), Some(roll)) = (self.owned.get_mut(usize::from(feeder)), roll) {
            owned.offered += run.len() as u32;
            if owned.roster_version.is_none() {
                self.counters.shed_not_ready += run.len() as u64;
            } else if self.log.is_behind() {
                self.counters.shed_disk_behind += run.len() as u64;
            } else {
                let Self { ledgers, live, credit, counters, .. } = self;
                let ledger = ledgers.of(feeder);
                owned
                    .desk
                    .take(run, &mut Context { time, from, roll, ledger, live, credit, counters, replies });
            }
        } else {
            for frame in run {
                self.on_stray(from, Kind::Reading, frame, Reading::head_of(frame).seat, replies);
            }
        }
        size_of_val(run)
    }

    fn on_join(&mut self, from: SocketAddr, frame: &[u8], replies: &mut impl Replies) -> usize {
        let Some(seat) = Kind::Join.seat(frame) else { return self.malformed(frame) };
        match self.owned.get_mut(usize::from(seat.feeder)) {
            Some(Some(owned)) if owned.roster_version.is_none() => self.counters.shed_not_ready += 1,
            Some(Some(owned)) => {
                owned.offered += 1;
                if let Some(key) = owned.desk.admit_join(seat.index, frame, &mut self.counters) {
                    self.route(from, seat, &key, replies);
                }
            }
            _ => self.on_stray(from, Kind::Join, frame, seat, replies),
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
        if let Some(key) = self.strays.admit((kind, frame), seat, roll, &self.master, &mut self.counters) {
            self.route(from, seat, &key, replies);
        }
    }

    fn route(&mut self, to: SocketAddr, seat: Seat, key: &Key, replies: &mut impl Replies) {
        let unique = self.next_unique();
        let Some((map, _)) = &self.view else { return };
        if let Some(gateways) = map.gateway_addresses(seat.feeder) {
            replies.reply(to, &Route { seat, version: map.version, gateways }.seal(key, unique));
            self.counters.routes_sent += 1;
        }
    }
}
