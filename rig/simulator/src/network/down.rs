//! The way down: from a socket, maybe through a concentrator, onto a device's link.

use std::num::NonZeroU16;

use nordlicht_runtime::prefetch;
use nordlicht_wire::{Ack, Kind, MAX_DATAGRAM, frames};

use super::commands::Gist;
use super::concentrator::{Concentrator, Fate, Packet, Peer, fate};
use super::ports::Addressee;
use super::{ACK_BYTES, CommandId, Commands, DOWN_BYTES, Frame, Letters, Line, Network, Trips, fault};
use crate::wheel::{TICK_US, Tick, Wheel};

const FAN_OUT_US: u64 = nordlicht_scenario::Concentrator::FAN_OUT_US_PER_DEVICE as u64;

/// Nine in ten of a fan-out's copies have crossed their links after this long.
const MOST_ARRIVE_US: u64 = 20_000;

pub(super) struct Links<'a> {
    pub lines: &'a mut [Line],
    pub letters: &'a mut Letters,
    pub trips: &'a mut Trips,
}

/// What is on its way to the devices. Each kind has its own wheel, so that commands can go first.
pub struct Downlinks {
    pub known: Commands,
    /// A device's index, and a command for it.
    pub commands: Wheel<(u32, CommandId)>,
    /// Refusals, and acks that the mailbox would not take.
    pub acks: Wheel<Frame<ACK_BYTES>>,
    /// Welcomes and routes.
    pub notices: Wheel<Frame<DOWN_BYTES>>,
    /// A tick at which the shard wakes, as it does at every second. The commands of the tick before come off
    /// the wheel with its own, so that neighbours in memory are served together.
    wakes_at: Tick,
    /// Room for each link's place in one fan-out.
    places: Vec<u16>,
}

impl Downlinks {
    pub fn new(now_us: u64, wakes_at: Tick, devices: usize) -> Self {
        // At an edge, a command and its successor are on every link at once.
        let commands = Wheel::new(now_us).with_room(2 * devices, (0, 0));
        let acks = Wheel::new(now_us).with_room(devices / 2, Frame::new(0, &[]));
        let notices = Wheel::new(now_us).with_room(devices / 4, Frame::new(0, &[]));
        Self { known: Commands::default(), commands, acks, notices, wakes_at, places: Vec::new() }
    }

    pub fn overflows(&self) -> u64 {
        self.known.overflows + self.commands.overflows + self.acks.overflows + self.notices.overflows
    }

    #[inline(always)]
    fn command(&mut self, tick: Tick, home: u32, id: CommandId) {
        self.commands.push(tick + (tick ^ self.wakes_at) % 2, (home, id));
    }

    /// Has renewals that are still on a link delivered on the real clock, where a fault may meet them.
    pub fn single_out(&mut self, now_us: u64, home: u32, line: &mut Line) {
        line.is_current = false;
        while let Some((arrives, id)) = line.renewals.pop(now_us / TICK_US) {
            self.command(arrives, home, self.known.recent(id));
        }
    }

    #[inline(always)]
    fn frame(
        &mut self,
        sent_us: u64,
        home: u32,
        (kind, bytes): (Kind, &[u8]),
        Links { lines, letters, trips }: &mut Links,
    ) {
        let line = &mut lines[home as usize];
        let lost_under =
            fault::OFF | fault::OFFLINE_IN | if kind == Kind::Ack { fault::DROP_ACKS } else { 0 };
        if line.faults & lost_under != 0 {
            return;
        }
        let saved = bytes.as_array().filter(|frame| Ack::saves(frame));
        trips.cross(
            line.link,
            &mut line.last_down,
            sent_us,
            #[inline(always)]
            |tick| match kind {
                Kind::Ack if saved.is_some_and(|ack| letters.put(&mut line.mailbox, tick, ack)) => {}
                Kind::Ack => self.acks.push(tick, Frame::new(home, bytes)),
                _ => self.notices.push(tick, Frame::new(home, bytes)),
            },
        );
    }

    /// A datagram has reached a running concentrator.
    pub(super) fn through(
        &mut self,
        now_us: u64,
        concentrator: &mut Concentrator,
        datagram: &[u8],
        mut links: Links,
    ) {
        let sent_us = leaves_at(now_us, concentrator);
        // Nearly every datagram has nothing but acks. Their lines are fetched before any is needed.
        let (acks, mut homes) = (datagram.as_chunks::<ACK_BYTES>().0, [None; MAX_DATAGRAM / ACK_BYTES]);
        let count = acks.iter().take(homes.len()).take_while(|ack| Ack::saves(ack)).count();
        for (home, ack) in homes.iter_mut().zip(&acks[..count]) {
            *home = concentrator.directory.addressee(Kind::Ack, ack);
            home.iter().for_each(|&home| prefetch(&links.lines[home as usize]));
        }
        let is_heard = |home: &u32, links: &Links| links.lines[*home as usize].is_heard();
        for (home, ack) in homes.into_iter().zip(&acks[..count]) {
            if let (Some(home), Some(sent_us)) = (home.filter(|home| is_heard(home, &links)), sent_us) {
                self.frame(sent_us, home, (Kind::Ack, ack), &mut links);
            }
        }
        for (kind, bytes) in frames(&datagram[count * ACK_BYTES..]).flatten() {
            if kind == Kind::Command {
                if let Some(head) = concentrator.fan_out.admit(bytes)
                    && let Some(id) = self.known.add(now_us, bytes)
                {
                    concentrator.queued.push(head, (id, now_us));
                }
            } else if let (Some(home), Some(sent_us)) =
                (concentrator.directory.addressee(kind, bytes), sent_us)
                && is_heard(&home, &links)
            {
                self.frame(sent_us, home, (kind, bytes), &mut links);
            }
        }
    }
}

/// When a frame that a concentrator sends to a device gets onto the link, if ever.
fn leaves_at(sent_us: u64, concentrator: &Concentrator) -> Option<u64> {
    match fate(&concentrator.faults, Peer::Devices, true) {
        Fate::Passes => Some(sent_us),
        Fate::Delayed { us } => Some(sent_us + us),
        Fate::Parked | Fate::Lost => None,
    }
}

impl Network {
    /// Puts what has reached the sockets on the links, and says whether more may be waiting.
    pub fn receive(&mut self, mut clock: impl FnMut() -> u64, down: &mut Downlinks) -> bool {
        let Self { lines, letters, trips, exchange, ports, .. } = self;
        ports.receive(|addressee, from, datagram| {
            let now_us = clock();
            if let Addressee::Concentrator(index) = addressee {
                let Some(concentrator) = exchange.concentrators.get_mut(usize::from(index)) else { return };
                return match fate(&concentrator.faults, Peer::Server(from), false) {
                    Fate::Passes => {
                        down.through(now_us, concentrator, datagram, Links { lines, letters, trips })
                    }
                    fate => exchange.hold_up(now_us, index, fate, || Packet::FromServer(datagram.into())),
                };
            }
            for (kind, bytes) in frames(datagram).flatten() {
                let group = match addressee {
                    Addressee::Neighbours { group, .. } => Some(&exchange.neighbours[group as usize]),
                    _ => None,
                };
                let (homes, address) = match (addressee, group) {
                    // A relay sends one copy to an address, and a command names no device.
                    (Addressee::Neighbours { address, .. }, Some(group)) if kind == Kind::Command => {
                        (group.homes.clone(), address)
                    }
                    (Addressee::Neighbours { address, .. }, Some(group)) => {
                        (group.addressee(kind, bytes).map_or(0..0, |home| home..home + 1), address)
                    }
                    (Addressee::Device { home, address }, _) => (home..home + 1, address),
                    _ => return,
                };
                let id = if kind == Kind::Command { down.known.add(now_us, bytes) } else { None };
                for home in homes {
                    let Some(line) = lines.get_mut(home as usize).filter(|line| line.address == address)
                    else {
                        continue;
                    };
                    match id {
                        Some(_) if !line.takes_commands() || group.is_some() && !line.greeted_directly => {}
                        Some(id) => {
                            trips.cross(line.link, &mut line.last_down, now_us, |tick| {
                                down.command(tick, home, id)
                            });
                        }
                        None if kind != Kind::Command => {
                            down.frame(now_us, home, (kind, bytes), &mut Links { lines, letters, trips })
                        }
                        None => {}
                    }
                }
            }
        })
    }

    /// Lists the homes of one concentrator at which renewals have arrived and wait. False if there is no such concentrator.
    pub fn list_renewed(&mut self, now_us: u64, homes: &mut Vec<u32>) -> bool {
        let is_due = |it: &&mut Concentrator| it.renewed_us.is_some_and(|at_us| at_us <= now_us);
        let Some(concentrator) = self.exchange.concentrators.iter_mut().find(is_due) else { return false };
        homes.clear();
        concentrator.renewed_us = None;
        for home in concentrator.directory.homes.clone() {
            match self.lines[home as usize].renewals.has_arrived(now_us / TICK_US) {
                Some(true) => homes.push(home),
                Some(false) => concentrator.renewed_us = Some(now_us + MOST_ARRIVE_US),
                None => {}
            }
        }
        true
    }

    /// Starts the fan-outs that are due, to about `most` devices, and says whether more are waiting.
    ///
    /// Each is worked out at once, with the time at which its turn would come for each device.
    pub fn fan_out(&mut self, now_us: u64, mut most: usize, down: &mut Downlinks) -> bool {
        for concentrator in &mut self.exchange.concentrators {
            if concentrator.queued.is_empty()
                || concentrator.busy_until_us > now_us
                || !concentrator.is_running()
            {
                continue;
            }
            if most == 0 {
                return true;
            }
            let Some((id, came_us)) = concentrator.queued.pop() else { continue };
            let homes = concentrator.directory.homes.clone();
            let lines = &mut self.lines[homes.start as usize..homes.end as usize];
            let start_us = came_us.max(concentrator.busy_until_us);
            most = most.saturating_sub(lines.len());
            concentrator.busy_until_us = start_us + FAN_OUT_US * lines.len() as u64;
            let gist =
                down.known.get(id).map(|it| Gist::of(&it.terms.command, concentrator.directory.feeder));
            // What a concentrator sends under a fault may reach nobody.
            let gist = gist.filter(|_| concentrator.faults.is_empty());
            let last = std::mem::replace(&mut concentrator.gist, gist);
            let renews = gist.zip(last).is_some_and(|(gist, last)| gist.renews(last));
            let renewal = NonZeroU16::new(id as u16).filter(|_| renews);
            let Some(sent_us) = leaves_at(start_us, concentrator) else { continue };
            if renewal.is_some() {
                concentrator.renewed_us.get_or_insert(sent_us + MOST_ARRIVE_US);
            }
            // It goes through the lines in the order of memory, so their commands come off the wheel in it too.
            down.places.resize(lines.len(), 0);
            (1..)
                .zip(concentrator.fan_out.order())
                .for_each(|(place, &link)| down.places[usize::from(link)] = place);
            for (link, (home, line)) in homes.zip(lines).enumerate() {
                line.is_current &= renews;
                if !(line.is_heard() && line.takes_commands()) {
                    continue;
                }
                let may_wait = renewal.filter(|_| line.is_current && self.naps.has(home));
                let copied_us = sent_us + FAN_OUT_US * u64::from(down.places[link]);
                let crossed = self.trips.cross(
                    line.link,
                    &mut line.last_down,
                    copied_us,
                    #[inline(always)]
                    |tick| match may_wait {
                        Some(id) if line.renewals.put(id, tick) => {}
                        _ => down.command(tick, home, id),
                    },
                );
                line.is_current |= crossed.is_some();
            }
        }
        false
    }
}
