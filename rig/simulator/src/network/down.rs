//! The way down: from a socket, maybe through a concentrator, onto a device's link.

use nordlicht_core::Mono;
use nordlicht_runtime::prefetch;
use nordlicht_wire::{Ack, Kind, MAX_DATAGRAM, Summons, frames};

use super::commands::Gist;
use super::concentrator::{Concentrator, Fate, Packet, Peer, fate};
use super::ports::Addressee;
use super::spreading::{Columns, FAN_OUT_US, Wave};
use super::{
    ACK_BYTES, Arrival, CommandId, Commands, DOWN_BYTES, Frame, Letters, Line, Network, Trips, fault,
};
use crate::wheel::Wheel;

/// A napping voter gets a command on the real clock if its estimate is further than this from that of the last such.
pub const ESTIMATE_STEP_MHZ: u16 = 3;

pub(super) struct Links<'a> {
    pub lines: &'a mut [Line],
    pub columns: &'a mut Columns,
    pub letters: &'a mut Letters,
    pub trips: &'a mut Trips,
}

/// What is on its way to the devices. Each kind has its own wheel, so that commands can go first.
pub struct Downlinks {
    pub known: Commands,
    /// A device's index, and a command for it that can't wait for a [stamp](super::Stamps).
    pub commands: Wheel<(u32, CommandId)>,
    /// Refusals, and acks that the mailbox would not take.
    pub acks: Wheel<Frame<ACK_BYTES>>,
    /// Welcomes and routes.
    pub notices: Wheel<Frame<DOWN_BYTES>>,
    /// Room for each link's place in one fan-out, and for the links whose copies are unusual.
    places: Vec<u16>,
    others: Vec<usize>,
}

impl Downlinks {
    pub fn new(now_us: u64, devices: usize) -> Self {
        // At an edge, a command and its successor are on every link of a direct device at once.
        let commands = Wheel::new(now_us).with_room(2 * devices, (0, 0));
        let acks = Wheel::new(now_us).with_room(devices / 2, Frame::new(0, &[]));
        let notices = Wheel::new(now_us).with_room(devices / 4, Frame::new(0, &[]));
        Self { known: Commands::default(), commands, acks, notices, places: Vec::new(), others: Vec::new() }
    }

    pub fn overflows(&self) -> u64 {
        self.known.overflows + self.commands.overflows + self.acks.overflows + self.notices.overflows
    }

    #[inline(always)]
    fn frame(
        &mut self,
        sent_us: u64,
        home: u32,
        (kind, bytes): (Kind, &[u8]),
        Links { lines, columns, letters, trips }: &mut Links,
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
            &mut columns.last_down[home as usize],
            sent_us,
            #[inline(always)]
            |Arrival { tick, .. }| match kind {
                Kind::Ack
                    if let Some(ack) = saved
                        && letters.put(home, &mut line.mailbox, tick, ack) => {}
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
            if let Some(home) = *home {
                prefetch(&links.lines[home as usize]);
                prefetch(&links.columns.last_down[home as usize]);
                links.letters.prefetch_own(home);
            }
        }
        let is_heard = |home: &u32, links: &Links| links.lines[*home as usize].is_heard();
        for (home, ack) in homes.into_iter().zip(&acks[..count]) {
            if let (Some(home), Some(sent_us)) = (home.filter(|home| is_heard(home, &links)), sent_us) {
                self.frame(sent_us, home, (Kind::Ack, ack), &mut links);
            }
        }
        for (kind, bytes) in frames(&datagram[count * ACK_BYTES..]).flatten() {
            concentrator.hellos.on_received(Mono(now_us), kind);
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
        let Self { lines, columns, letters, trips, exchange, ports, .. } = self;
        ports.receive(|addressee, from, datagram| {
            let now_us = clock();
            if let Addressee::Concentrator(index) = addressee {
                let Some(concentrator) = exchange.concentrators.get_mut(usize::from(index)) else { return };
                return match fate(&concentrator.faults, Peer::Server(from), false) {
                    Fate::Passes => {
                        down.through(now_us, concentrator, datagram, Links { lines, columns, letters, trips })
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
                            trips.cross(
                                line.link,
                                &mut columns.last_down[home as usize],
                                now_us,
                                |arrival| down.commands.push(arrival.tick, (home, id)),
                            );
                        }
                        None if kind != Kind::Command => down.frame(
                            now_us,
                            home,
                            (kind, bytes),
                            &mut Links { lines, columns, letters, trips },
                        ),
                        None => {}
                    }
                }
            }
        })
    }

    /// Has the commands that are still on a link delivered on the real clock, where a fault may meet them.
    pub fn single_out_commands(&mut self, home: u32, down: &mut Downlinks) {
        let concentrator = self.lines[home as usize].concentrator;
        self.stamps.take_all(concentrator, home, |arrives, id| down.commands.push(arrives, (home, id)));
    }

    /// Starts the fan-outs that are due, to about `most` devices, and says whether more are waiting.
    ///
    /// Each is worked out at once, with the time at which its turn would come for each device. With `is_watched`,
    /// somebody sees at once what devices do with their commands.
    pub fn fan_out(&mut self, now_us: u64, mut most: usize, is_watched: bool, down: &mut Downlinks) -> bool {
        for (index, concentrator) in (0..).zip(&mut self.exchange.concentrators) {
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
            let start_us = came_us.max(concentrator.busy_until_us);
            most = most.saturating_sub(homes.len());
            concentrator.busy_until_us = start_us + u64::from(FAN_OUT_US) * homes.len() as u64;
            let Some(command) = down.known.get(id).map(|it| it.terms().command) else { continue };
            // What a concentrator sends under a fault may reach nobody.
            let gist =
                concentrator.faults.is_empty().then(|| Gist::of(&command, concentrator.directory.feeder));
            let last = std::mem::replace(&mut concentrator.gist, gist);
            let renews = gist.zip(last).is_some_and(|(gist, last)| gist.renews(last));
            let summons = Summons { quota: command.head.quota, estimate_mhz: command.head.estimate_mhz };
            let is_news = summons.estimate_mhz.abs_diff(concentrator.estimate_mhz) > ESTIMATE_STEP_MHZ;
            if is_news {
                concentrator.estimate_mhz = summons.estimate_mhz;
            }
            let Some(sent_us) = leaves_at(start_us, concentrator) else { continue };
            let mut delivery = self.stamps.begin(id, renews, homes.clone(), sent_us);
            down.places.resize(homes.len(), 0);
            (1..)
                .zip(concentrator.fan_out.order())
                .for_each(|(place, &link)| down.places[usize::from(link)] = place);
            let (homes, seed) = (homes.start as usize..homes.end as usize, self.trips.seed());
            let wave = Wave {
                id,
                homes,
                places: &down.places,
                sent_us,
                seed,
                summons,
                is_news,
                may_wait: !is_watched,
            };
            let filling = &mut delivery.filling();
            if wave.may_wait {
                wave.spread_usual(&mut self.columns, &self.trips, filling);
            }
            let lines = (&self.lines[..], &mut self.columns, &self.naps);
            wave.spread_others(lines, &mut self.trips, (filling, &mut down.commands), &mut down.others);
            self.stamps.add(index, delivery);
        }
        false
    }
}
