//! One device's link: its delay and loss, and the faults that are on it.

use fastrand::Rng;
use nordlicht_scenario::{Fleet, Link};
use nordlicht_wire::Interval;

use super::Mailbox;
use crate::wheel::{TICK_US, Tick, tick_after};

/// The faults on one device, as bits.
pub mod fault {
    pub const OFF: u8 = 1;
    pub const OFFLINE_OUT: u8 = 1 << 1;
    pub const OFFLINE_IN: u8 = 1 << 2;
    pub const DROP_ACKS: u8 = 1 << 3;
    pub const HOLD: u8 = 1 << 4;
    pub const GARBLE: u8 = 1 << 5;
    pub const STUCK: u8 = 1 << 6;
    pub const OVERLOAD: u8 = 1 << 7;
    /// Under these a device is woken on time.
    pub const BARS_NAPS: u8 = GARBLE | HOLD | OFFLINE_IN | OFFLINE_OUT;
    /// Under these no reading can be acked.
    pub const UNREACHABLE: u8 = OFF | OFFLINE_OUT | OFFLINE_IN | DROP_ACKS | GARBLE;
}

pub const NO_CONCENTRATOR: u16 = u16::MAX;
const NO_SERVER: u16 = u16::MAX;

const UNHEARD: u8 = u8::MAX;

/// Kept apart from the device itself and small, since a gateway's acks and a fan-out sweep over thousands at once.
#[repr(align(32))]
pub struct Line {
    /// The low bits of the ticks at which the last frames arrive, on the way up and down.
    pub last_up: u32,
    pub last_down: u32,
    pub mailbox: Mailbox,
    /// Its device's, which says whether a command makes that a voter.
    pub rank: u8,
    /// Readings without a verdict, plus one while the device is on and has no seat.
    pub held: u16,
    pub concentrator: u16,
    /// The server that its readings go to, or `NO_SERVER`. It spares a look at the device's contacts.
    gateway: u16,
    pub link: Link,
    pub faults: u8,
    pub interval: Interval,
    /// Which of its addresses it has now.
    pub address: u8,
    /// The address from which its concentrator last heard it. It is the concentrator's knowledge, kept
    /// here because this is in the cache whenever it is needed.
    heard_at: u8,
    /// Whether its last hello went past its concentrator, so that relays send it commands themselves.
    pub greeted_directly: bool,
    pub floods: bool,
}

const _: () = assert!(size_of::<Line>() == 32);

impl Line {
    pub fn new(link: Link, concentrator: u16, now_us: u64) -> Self {
        let now = (now_us / TICK_US) as u32;
        Self {
            last_up: now,
            last_down: now,
            rank: u8::MAX,
            held: 0,
            concentrator,
            gateway: NO_SERVER,
            mailbox: Mailbox::default(),
            link,
            faults: 0,
            interval: Interval::default(),
            address: 0,
            heard_at: UNHEARD,
            greeted_directly: false,
            floods: false,
        }
    }

    #[inline]
    pub fn gateway(&self) -> Option<u16> {
        Some(self.gateway).filter(|&gateway| gateway != NO_SERVER)
    }

    #[inline(always)]
    pub fn has_gateway(&self, server: u16) -> bool {
        self.gateway == server
    }

    /// Set it to `None` whenever the device may have changed its gateway.
    pub fn set_gateway(&mut self, server: Option<u16>) {
        self.gateway = server.unwrap_or(NO_SERVER);
    }

    #[inline]
    pub fn takes_commands(&self) -> bool {
        self.faults & (fault::OFF | fault::OFFLINE_IN) == 0
    }

    /// Whether its concentrator knows the address that it has now.
    #[inline]
    pub fn is_heard(&self) -> bool {
        self.heard_at == self.address
    }

    /// Whether what it sends gets to its concentrator, and is no news there.
    #[inline]
    pub fn reaches_concentrator(&self) -> bool {
        self.faults & fault::OFFLINE_OUT == 0 && self.is_heard()
    }

    /// Says whether that is news.
    pub fn set_heard_at(&mut self, address: Option<u8>) -> bool {
        std::mem::replace(&mut self.heard_at, address.unwrap_or(UNHEARD)) != self.heard_at
    }
}

/// Draws the fate of each frame.
pub struct Trips {
    rng: Rng,
    /// By link: its loss, its least delay and its jitter.
    links: [(u32, u32, u32); 4],
    least: [u8; 4],
    /// These two, and a loss, are shares of 2^32.
    duplicate: u64,
    reorder: u64,
}

impl Trips {
    pub fn new(rng: Rng, duplicate: f64, reorder: f64) -> Self {
        let share = |share: f64| (share * 2f64.powi(32)) as u64;
        let links = Link::ALL.map(|link| (share(link.loss()) as u32, link.delay_us(), link.jitter_us()));
        let least = links.map(|(_, least_us, _)| (u64::from(least_us) / TICK_US) as u8);
        Self { rng, links, least, duplicate: share(duplicate), reorder: share(reorder) }
    }

    /// Gives every link this delay, without jitter or loss.
    #[cfg(test)]
    pub fn delay_all(&mut self, us: u32) {
        (self.links, self.least) = ([(0, us, 0); 4], [(u64::from(us) / TICK_US) as u8; 4]);
    }

    /// The whole ticks that any trip takes at least.
    #[inline(always)]
    pub fn least(&self, link: Link) -> Tick {
        self.least[link as usize].into()
    }

    /// Whether each frame arrives at most once, and none overtakes another.
    #[inline(always)]
    pub fn is_orderly(&self) -> bool {
        self.duplicate | self.reorder == 0
    }

    /// The delay of one trip, or `None` if the frame is lost.
    #[inline(always)]
    pub fn delay_us(&mut self, link: Link) -> Option<u64> {
        let (random, (loss, least_us, jitter_us)) = (self.rng.u64(..), self.links[link as usize]);
        (random as u32 >= loss)
            .then_some(u64::from(least_us) + (((random >> 32) * u64::from(jitter_us)) >> 32))
    }

    /// Sends a frame across, and calls `arrive` for each copy that will get there. `last` is the line's
    /// last arrival in this direction. Returns when the first copy arrives, before rounding up to a tick.
    #[inline(always)]
    pub fn cross(
        &mut self,
        link: Link,
        last: &mut u32,
        sent_us: u64,
        mut arrive: impl FnMut(Tick),
    ) -> Option<u64> {
        if self.is_orderly() {
            let (tick, arrives_us) = self.queue(link, last, sent_us)?;
            arrive(tick);
            return Some(arrives_us);
        }
        std::hint::cold_path();
        let ((first, arrives_us), second) = self.queue_disorderly(link, last, sent_us)?;
        for tick in [Some(first), second].into_iter().flatten() {
            arrive(tick);
        }
        Some(arrives_us)
    }

    #[inline(always)]
    fn queue(&mut self, link: Link, last: &mut u32, sent_us: u64) -> Option<(Tick, u64)> {
        let drawn_us = sent_us + self.delay_us(link)?;
        let queued = last.wrapping_sub(tick_after(drawn_us) as u32).cast_signed().max(0) as u64;
        let tick = tick_after(drawn_us) + queued;
        *last = tick as u32;
        Some((tick, drawn_us + queued * TICK_US))
    }

    /// As [`Self::queue`], with the tick of a second copy if there is one.
    #[cold]
    fn queue_disorderly(
        &mut self,
        link: Link,
        last: &mut u32,
        sent_us: u64,
    ) -> Option<((Tick, u64), Option<Tick>)> {
        let copies = 1 + u8::from(u64::from(self.rng.u32(..)) < self.duplicate);
        let held_us = u64::from(u64::from(self.rng.u32(..)) < self.reorder) * u64::from(Fleet::REORDER_US);
        let queued = (0..copies).filter_map(|_| self.queue(link, last, sent_us));
        let mut held =
            queued.map(|(tick, arrives_us)| (tick + tick_after(held_us).max(1), arrives_us + held_us));
        Some((held.next()?, held.next().map(|(tick, _)| tick)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The send time and arrival tick of 100,000 frames.
    fn arrivals(link: Link, gap_us: u64, duplicate: f64, reorder: f64) -> Vec<(u64, Tick)> {
        let (mut trips, mut last, mut all) =
            (Trips::new(Rng::with_seed(3), duplicate, reorder), 0, Vec::new());
        for sent_us in (1..=100_000).map(|frame| frame * gap_us) {
            trips.cross(link, &mut last, sent_us, |tick| all.push((sent_us, tick)));
        }
        all
    }

    #[test]
    fn a_link_has_its_delay_and_loss() {
        for link in Link::ALL {
            let all = arrivals(link, 200_000, 0.0, 0.0);
            let delays = || all.iter().map(|(sent_us, tick)| tick * TICK_US - sent_us);
            assert!(delays().min().unwrap() >= link.delay_us().into());
            assert_eq!(delays().max().unwrap(), u64::from(link.delay_us() + link.jitter_us()));
            let expected = link.loss() * 1e5;
            assert!((1e5 - all.len() as f64 - expected).abs() <= 4.0 * expected.sqrt(), "{link:?}");
        }
    }

    #[test]
    fn only_reordered_frames_are_overtaken() {
        let overtaken = |all: &[(u64, Tick)]| all.windows(2).filter(|pair| pair[0].1 > pair[1].1).count();
        assert_eq!(overtaken(&arrivals(Link::Mobile, 1000, 0.3, 0.0)), 0);
        assert!((8500..9500).contains(&overtaken(&arrivals(Link::Ideal, 1000, 0.0, 0.1))));
        assert!((129_000..131_000).contains(&arrivals(Link::Ideal, 1000, 0.3, 0.0).len()));
    }
}
