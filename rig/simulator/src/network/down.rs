//! The way down: from a socket, maybe through a concentrator, onto a device's link.

use nordlicht_runtime::prefetch;
use nordlicht_wire::{Ack, Kind, frames};

use super::concentrator::{Concentrator, Fate, Packet, Peer, fate};
use super::ports::Addressee;
use super::{ACK_BYTES, CommandId, Commands, DOWN_BYTES, Frame, Line, Network, Trips, WayDown, fault};
use crate::wheel::{Tick, Wheel};

const FAN_OUT_US: u64 = nordlicht_scenario::Concentrator::FAN_OUT_US_PER_DEVICE as u64;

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
    fn command(&mut self, sent_us: u64, home: u32, way: &mut WayDown, id: CommandId, trips: &mut Trips) {
        trips.cross(
            way.link,
            &mut way.last,
            sent_us,
            #[inline(always)]
            |tick| self.commands.push(tick + (tick ^ self.wakes_at) % 2, (home, id)),
        );
    }

    #[inline(always)]
    fn frame(
        &mut self,
        sent_us: u64,
        home: u32,
        (line, way): (&mut Line, &mut WayDown),
        (kind, bytes): (Kind, &[u8]),
        trips: &mut Trips,
    ) {
        let lost_under =
            fault::OFF | fault::OFFLINE_IN | if kind == Kind::Ack { fault::DROP_ACKS } else { 0 };
        if line.faults & lost_under != 0 {
            return;
        }
        let saved = bytes.as_array().filter(|frame| Ack::saves(frame));
        trips.cross(
            line.link,
            &mut way.last,
            sent_us,
            #[inline(always)]
            |tick| match kind {
                Kind::Ack if saved.is_some_and(|ack| line.mailbox.put(tick, ack)) => {}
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
        (lines, ways): (&mut [Line], &mut [WayDown]),
        trips: &mut Trips,
    ) {
        let sent_us = leaves_at(now_us, concentrator);
        for ack in datagram.as_chunks::<ACK_BYTES>().0.iter().take_while(|ack| Ack::saves(ack)) {
            concentrator.directory.addressee(Kind::Ack, ack).into_iter().for_each(|home| {
                prefetch(&lines[home as usize]);
                prefetch(&ways[home as usize]);
            });
        }
        for (kind, bytes) in frames(datagram).flatten() {
            if kind == Kind::Command {
                if let Some(head) = concentrator.fan_out.admit(bytes)
                    && let Some(id) = self.known.add(now_us, bytes)
                {
                    concentrator.queued.push(head, (id, now_us));
                }
            } else if let (Some(home), Some(sent_us)) =
                (concentrator.directory.addressee(kind, bytes), sent_us)
            {
                let line = &mut lines[home as usize];
                if line.is_heard() {
                    self.frame(sent_us, home, (line, &mut ways[home as usize]), (kind, bytes), trips);
                }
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
        let Self { lines, ways, trips, exchange, ports, .. } = self;
        ports.receive(|addressee, from, datagram| {
            let now_us = clock();
            if let Addressee::Concentrator(index) = addressee {
                let Some(concentrator) = exchange.concentrators.get_mut(usize::from(index)) else { return };
                return match fate(&concentrator.faults, Peer::Server(from), false) {
                    Fate::Passes => down.through(now_us, concentrator, datagram, (lines, ways), trips),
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
                    let way = &mut ways[home as usize];
                    match id {
                        Some(_) if !line.takes_commands() || group.is_some() && !line.greeted_directly => {}
                        Some(id) => down.command(now_us, home, way, id, trips),
                        None if kind != Kind::Command => {
                            down.frame(now_us, home, (line, way), (kind, bytes), trips)
                        }
                        None => {}
                    }
                }
            }
        })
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
            let ways = &mut self.ways[homes.start as usize..homes.end as usize];
            let start_us = came_us.max(concentrator.busy_until_us);
            most = most.saturating_sub(ways.len());
            concentrator.busy_until_us = start_us + FAN_OUT_US * ways.len() as u64;
            let Some(sent_us) = leaves_at(start_us, concentrator) else { continue };
            // It goes through the lines in the order of memory, so their commands come off the wheel in it too.
            down.places.resize(ways.len(), 0);
            (1..)
                .zip(concentrator.fan_out.order())
                .for_each(|(place, &link)| down.places[usize::from(link)] = place);
            for (link, (home, way)) in homes.zip(ways).enumerate().filter(|(_, (_, way))| way.open) {
                let copied_us = sent_us + FAN_OUT_US * u64::from(down.places[link]);
                down.command(copied_us, home, way, id, &mut self.trips);
            }
        }
        false
    }
}
