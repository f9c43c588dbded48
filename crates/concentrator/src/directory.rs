//! Which device is on which of a concentrator's links, going by the clear headers of what it sends.

use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::pacer::Pacer;
use nordlicht_wire::{CommandHead, DeviceId, Hello, Kind, Seat};
use rustc_hash::FxHashMap;

use crate::repeats::Newest;
use crate::{FanOut, Hellos, MAX_DEVICES, Regions};

/// A link gives way to another after this long: without a frame if there is no room for both, and without naming its
/// seat if both claim that.
const IDLE: Duration = Duration::from_secs(2);
/// Longer than a device without acks waits between two frames that name its seat.
const BARRED_FOR: Duration = Duration::from_secs(2);
/// One that has been silent this long gets no more commands. A healthy device greets every 20 to 40 s.
const LIFETIME: Duration = Duration::from_secs(100);
/// One link's hellos, reminders and notices may be this far apart on average, which is twice a device's quickest pace,
const HELLO_GAP: Duration = Duration::from_millis(200);
/// and so many may come at once.
const HELLO_BURST: u32 = 32;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Name {
    Seat(Seat),
    Device(DeviceId),
}

impl Name {
    fn of(kind: Kind, frame: &[u8]) -> Option<Self> {
        kind.seat(frame).map(Self::Seat).or_else(|| kind.device(frame).map(Self::Device))
    }
}

struct Link {
    address: SocketAddr,
    heard: Mono,
    /// When it last named its seat. Its address may have gone to another device since.
    seated: Mono,
    /// Its seat, then its device. One of each, which bounds `by_name`.
    names: [Option<Name>; 2],
    /// Until then its hellos are dropped, so that its device goes direct.
    barred_until: Mono,
    newest: Newest,
    /// Its share of what [`Hellos`] passes on.
    hellos: Pacer,
}

/// Why a frame is not passed on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Barred {
    /// There is no room for its link.
    Full,
    /// Another link has its seat.
    SeatTaken,
    /// Its link greets more often than any firmware should, and would use up its neighbours' allowance.
    TooOften,
}

/// An ack is routed by its seat, so a seat stays with its link. Otherwise two devices with one id would each get half of
/// their acks. The second is left to go direct, where gateways can tell the two apart.
///
/// Headers can't be checked here, so a false one can keep a device from using the concentrator. It can't divert
/// commands, which go to every link.
#[derive(Default)]
pub struct Directory {
    links: Vec<Link>,
    by_address: FxHashMap<SocketAddr, u16>,
    by_name: FxHashMap<Name, u16>,
    /// No link can have gone idle before this.
    full_until: Mono,
    pub fan_out: FanOut,
    pub hellos: Hellos,
    pub regions: Regions,
}

impl Directory {
    /// Notes a frame from a device, and says whether it is a repeated reading.
    pub fn on_frame(
        &mut self,
        now: Mono,
        from: SocketAddr,
        kind: Kind,
        frame: &[u8],
    ) -> Result<bool, Barred> {
        let index =
            self.by_address.get(&from).copied().or_else(|| self.add(now, from)).ok_or(Barred::Full)?;
        let link = &mut self.links[usize::from(index)];
        link.heard = now;
        if Hellos::takes(kind) {
            link.hellos
                .wait(now, HELLO_GAP * (HELLO_BURST - 1))
                .is_zero()
                .then_some(())
                .ok_or(Barred::TooOften)?;
            link.hellos.spend(now, HELLO_GAP);
        }
        if let Some(name) = Name::of(kind, frame) {
            // Nothing answers a vote, and a device may send its votes from another port than its readings.
            if kind != Kind::Vote {
                self.claim(now, index, name)?;
                self.by_name.insert(name, index);
            }
            let which = usize::from(matches!(name, Name::Device(_)));
            if self.links[usize::from(index)].names[which] != Some(name) {
                self.rename(index, which, Some(name));
            }
        }
        if let Ok(hello) = Hello::peek(frame) {
            self.fan_out.on_hello(index, hello.round_trip_ms);
        }
        Ok(self.links[usize::from(index)].newest.is_repeat(now, frame))
    }

    fn claim(&mut self, now: Mono, index: u16, name: Name) -> Result<(), Barred> {
        let is_busy =
            |holder: &u16| *holder != index && now.since(self.links[usize::from(*holder)].seated) < IDLE;
        match name {
            Name::Seat(_) if self.by_name.get(&name).is_some_and(is_busy) => {
                self.links[usize::from(index)].barred_until = now + BARRED_FOR;
                Err(Barred::SeatTaken)
            }
            Name::Seat(_) => {
                let link = &mut self.links[usize::from(index)];
                (link.barred_until, link.seated) = (now, now);
                Ok(())
            }
            Name::Device(_) if now < self.links[usize::from(index)].barred_until => Err(Barred::SeatTaken),
            Name::Device(_) => Ok(()),
        }
    }

    /// Where an ack, route or welcome goes.
    pub fn route(&self, kind: Kind, frame: &[u8]) -> Option<SocketAddr> {
        let link = &self.links[usize::from(*self.by_name.get(&Name::of(kind, frame)?)?)];
        Some(link.address)
    }

    /// Where a command goes, the slowest links first: those that it may be for, and the others.
    pub fn listeners(&mut self, now: Mono, head: &CommandHead) -> [Vec<SocketAddr>; 2] {
        let links = self.fan_out.order().iter().map(|&index| &self.links[usize::from(index)]);
        let mut listeners = [Vec::new(), Vec::new()];
        for link in links.filter(|link| now.since(link.heard) < LIFETIME) {
            let is_other = matches!(link.names[0], Some(Name::Seat(seat)) if !self.regions.may_concern(head, seat.feeder));
            listeners[usize::from(is_other)].push(link.address);
        }
        listeners
    }

    fn rename(&mut self, index: u16, which: usize, name: Option<Name>) {
        let old = std::mem::replace(&mut self.links[usize::from(index)].names[which], name);
        if let Some(old) = old.filter(|old| self.by_name.get(old) == Some(&index)) {
            self.by_name.remove(&old);
        }
    }

    fn add(&mut self, now: Mono, address: SocketAddr) -> Option<u16> {
        let newest = Newest::default();
        let link = Link {
            address,
            heard: now,
            seated: now,
            names: [None; 2],
            barred_until: now,
            newest,
            hellos: Pacer::default(),
        };
        let index = if self.links.len() < MAX_DEVICES {
            self.links.push(link);
            self.links.len() as u16 - 1
        } else {
            let index = self.idlest(now)?;
            (0..2).for_each(|which| self.rename(index, which, None));
            self.by_address.remove(&std::mem::replace(&mut self.links[usize::from(index)], link).address);
            index
        };
        self.by_address.insert(address, index);
        self.fan_out.on_hello(index, 0);
        Some(index)
    }

    fn idlest(&mut self, now: Mono) -> Option<u16> {
        if now < self.full_until {
            return None;
        }
        let (index, link) = (0..=u16::MAX).zip(&self.links).min_by_key(|(_, link)| link.heard)?;
        self.full_until = link.heard + IDLE;
        (now >= self.full_until).then_some(index)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{Join, Key, Servers, Vote, Window};

    use super::*;

    fn join(directory: &mut Directory, ms: u64, port: u16, index: u32) -> (bool, Option<u16>) {
        let frame = Join { seat: Seat { feeder: 0, index }, servers: Servers::Gateways, boot: 1, counter: 1 }
            .seal(&Key([0; 16]));
        let taken = directory.on_frame(Mono(ms * 1000), ([127, 0, 0, 1], port).into(), Kind::Join, &frame);
        (taken.is_ok(), directory.route(Kind::Join, &frame).map(|address| address.port()))
    }

    #[test]
    fn a_full_directory_gives_only_idle_links_away() {
        let mut directory = Directory::default();
        for port in 0..MAX_DEVICES as u16 {
            assert_eq!(join(&mut directory, port.into(), port, port.into()), (true, Some(port)));
        }
        assert_eq!(join(&mut directory, 1999, 5000, 7), (false, Some(7)));
        assert_eq!(join(&mut directory, 2000, 5000, 0), (true, Some(5000)));
        assert_eq!(directory.listeners(Mono(2_000_000), &CommandHead::default())[0].len(), MAX_DEVICES);
    }

    #[test]
    fn a_second_device_with_one_id_gets_no_acks_of_the_first_and_is_left_to_go_direct() {
        let mut directory = Directory::default();
        let hello = |directory: &mut Directory, ms: u64| {
            let hello = Hello {
                device: 7,
                boot: 1,
                counter: 1,
                bundled: true,
                round_trip_ms: 0,
                key_list: 0,
                ..Hello::default()
            };
            directory.on_frame(
                Mono(ms * 1000),
                ([127, 0, 0, 1], 2).into(),
                Kind::Hello,
                &hello.seal(&Key([0; 16])),
            )
        };
        for ms in (0..5000).step_by(200) {
            assert_eq!(join(&mut directory, ms, 1, 7), (true, Some(1)));
            assert_eq!(join(&mut directory, ms, 2, 7), (false, Some(1)));
            assert_eq!(hello(&mut directory, ms), Err(Barred::SeatTaken));
        }
        assert_eq!(
            join(&mut directory, 6800, 2, 7),
            (true, Some(2)),
            "the first has gone, or has another address"
        );
        assert!(hello(&mut directory, 6800).is_ok());
    }

    #[test]
    fn votes_from_a_devices_old_port_do_not_keep_its_seat_from_the_new_one() {
        let (mut directory, seat, window) = (Directory::default(), Seat { feeder: 0, index: 7 }, Window(0));
        let vote =
            Vote { seat, boot: 1, counter: 1, is_news: false, rests: false, window, frequency_mhz: 50_000 };
        join(&mut directory, 0, 1, 7);
        for ms in (200..4000).step_by(200) {
            let old_port = ([127, 0, 0, 1], 1).into();
            assert!(
                directory.on_frame(Mono(ms * 1000), old_port, Kind::Vote, &vote.seal(&Key([0; 16]))).is_ok()
            );
            assert_eq!(join(&mut directory, ms, 2, 7).1, Some(if ms < 2000 { 1 } else { 2 }), "at {ms} ms");
        }
    }

    #[test]
    fn a_link_that_greets_without_end_gets_only_its_share() {
        let (mut directory, hello) = (Directory::default(), Hello::default().seal(&Key([0; 16])));
        let mut passes = |ms: u64, port| {
            directory.on_frame(Mono(ms * 1000), ([127, 0, 0, 1], port).into(), Kind::Hello, &hello).is_ok()
        };
        assert_eq!((0..=10_000).filter(|ms| passes(*ms, 1)).count() as u32, HELLO_BURST + 50);
        assert!(passes(10_000, 2));
    }

    #[test]
    fn devices_that_swap_their_addresses_get_their_seats_back() {
        let mut directory = Directory::default();
        assert!(join(&mut directory, 0, 1, 1).0 && join(&mut directory, 0, 2, 2).0);
        for ms in (1000..3000).step_by(200) {
            let taken = [join(&mut directory, ms, 1, 2).0, join(&mut directory, ms, 2, 1).0];
            assert_eq!(taken, [ms >= 2000; 2], "at {ms} ms");
        }
        assert_eq!(join(&mut directory, 3000, 1, 2), (true, Some(1)));
    }

    #[test]
    fn one_link_that_claims_many_seats_takes_no_memory_and_no_commands_away() {
        let mut directory = Directory::default();
        join(&mut directory, 0, 1, 1);
        for index in 0..10_000 {
            join(&mut directory, 1, 2, index);
        }
        assert!(directory.by_name.len() <= 2);
        assert_eq!(directory.listeners(Mono(2000), &CommandHead::default())[0].len(), 2);
        assert_eq!(join(&mut directory, 2, 1, 1), (true, Some(1)));
    }
}
