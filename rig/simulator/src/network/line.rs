//! One device's link: its delay and loss, and the faults that are on it.

use fastrand::Rng;
use nordlicht_concentrator::Newest;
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

/// Kept apart from the device itself and small, since a gateway's acks sweep over thousands at once.
#[repr(align(64))]
pub struct Line {
    /// Which of its readings have reached its concentrator. Like `heard_at`, that is the concentrator's knowledge.
    pub newest: Newest,
    /// The low bits of the tick at which the last frame arrives on the way up.
    pub last_up: u32,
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

const _: () = assert!(size_of::<Line>() == 64);

impl Line {
    pub fn new(link: Link, concentrator: u16, now_us: u64) -> Self {
        Self {
            newest: Newest::default(),
            last_up: (now_us / TICK_US) as u32,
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

    /// To a concentrator, another address is another link.
    pub fn set_heard_at(&mut self, address: Option<u8>) {
        if std::mem::replace(&mut self.heard_at, address.unwrap_or(UNHEARD)) != self.heard_at {
            self.newest = Newest::default();
        }
    }
}

/// One copy of a frame at the end of its link.
#[derive(Clone, Copy)]
pub struct Arrival {
    pub tick: Tick,
    /// Later frames may overtake it.
    pub is_held: bool,
}

#[derive(Clone, Copy)]
pub(super) struct Odds {
    /// These two are shares of 2^32: of the copies that are lost, and of the frames that are lost, doubled or held.
    loss: u64,
    pub mishap: u64,
    pub least_us: u32,
    pub jitter_us: u32,
}

impl Odds {
    /// By the high half of a draw.
    #[inline(always)]
    fn delay_us(&self, random: u64) -> u64 {
        u64::from(self.least_us) + (((random >> 32) * u64::from(self.jitter_us)) >> 32)
    }
}

/// Draws the fate of each frame. One draw decides that of a frame without a mishap, however untidy the links are.
pub struct Trips {
    rng: Rng,
    /// By link.
    odds: [Odds; 4],
    least: [u8; 4],
    /// These three are shares of 2^32: of the frames that are doubled, that are held, and that are either.
    duplicate: u64,
    reorder: u64,
    untidy: u64,
    /// Links that may double or hold frames deliver each one a tick later than drawn.
    later: Tick,
}

impl Trips {
    pub fn new(rng: Rng, duplicate: f64, reorder: f64) -> Self {
        let share = |share: f64| (share * 2f64.powi(32)) as u64;
        let either = |a: f64, b: f64| a + (1.0 - a) * b;
        let untidy = either(duplicate, reorder);
        let odds = Link::ALL.map(|link| Odds {
            loss: share(link.loss()),
            mishap: share(either(untidy, link.loss())),
            least_us: link.delay_us(),
            jitter_us: link.jitter_us(),
        });
        let least = odds.map(|odds| (u64::from(odds.least_us) / TICK_US) as u8);
        let [duplicate, reorder, untidy] = [duplicate, reorder, untidy].map(share);
        Self { rng, odds, least, duplicate, reorder, untidy, later: (untidy > 0).into() }
    }

    /// Gives every link this delay, without jitter or loss.
    #[cfg(test)]
    pub fn delay_all(&mut self, us: u32) {
        self.odds = [Odds { loss: 0, mishap: self.untidy, least_us: us, jitter_us: 0 }; 4];
        self.least = [(u64::from(us) / TICK_US) as u8; 4];
    }

    /// The whole ticks that any trip takes at least.
    #[inline(always)]
    pub fn least(&self, link: Link) -> Tick {
        self.least[link as usize].into()
    }

    pub(super) fn odds(&self, link: Link) -> Odds {
        self.odds[link as usize]
    }

    pub(super) fn later(&self) -> Tick {
        self.later
    }

    pub(super) fn seed(&mut self) -> u32 {
        self.rng.u32(..)
    }

    /// The delay of one copy, or `None` if that is lost.
    pub fn delay_us(&mut self, link: Link) -> Option<u64> {
        let (random, odds) = (self.rng.u64(..), &self.odds[link as usize]);
        (u64::from(random as u32) >= odds.loss).then(|| odds.delay_us(random))
    }

    /// Sends a frame across, and calls `arrive` for each copy that will get there. `last` is the line's
    /// last arrival in this direction. Returns when the first copy arrives, before rounding up to a tick.
    #[inline(always)]
    pub fn cross(
        &mut self,
        link: Link,
        last: &mut u32,
        sent_us: u64,
        arrive: impl FnMut(Arrival),
    ) -> Option<u64> {
        let random = self.rng.u64(..);
        self.cross_by(random, link, last, sent_us, arrive)
    }

    /// The low half of `random` decides whether the frame has a mishap, and the high half how long it takes without one.
    #[inline(always)]
    pub(super) fn cross_by(
        &mut self,
        random: u64,
        link: Link,
        last: &mut u32,
        sent_us: u64,
        mut arrive: impl FnMut(Arrival),
    ) -> Option<u64> {
        let odds = &self.odds[link as usize];
        if u64::from(random as u32) >= odds.mishap {
            let (tick, arrives_us) = queue(last, sent_us + odds.delay_us(random));
            arrive(Arrival { tick: tick + self.later, is_held: false });
            return Some(arrives_us);
        }
        std::hint::cold_path();
        let ((first, arrives_us), second) =
            self.cross_with_mishap(link, last, sent_us, (random as u32).into())?;
        for arrival in [Some(first), second].into_iter().flatten() {
            arrive(arrival);
        }
        Some(arrives_us)
    }

    /// The first copy with its time, and a second one. `mishap` is drawn evenly from below [`Odds::mishap`].
    #[cold]
    fn cross_with_mishap(
        &mut self,
        link: Link,
        last: &mut u32,
        sent_us: u64,
        mishap: u64,
    ) -> Option<((Arrival, u64), Option<Arrival>)> {
        // Any other is a frame that is sent once, and lost.
        (mishap < self.untidy).then_some(())?;
        let is_doubled = mishap < self.duplicate;
        let is_held = !is_doubled || u64::from(self.rng.u32(..)) < self.reorder;
        let held_us = u64::from(is_held) * u64::from(Fleet::REORDER_US);
        let later = tick_after(held_us).max(self.later);
        let mut copies = (0..1 + u8::from(is_doubled)).filter_map(|_| {
            let (tick, arrives_us) = queue(last, sent_us + self.delay_us(link)?);
            Some((Arrival { tick: tick + later, is_held }, arrives_us + held_us))
        });
        Some((copies.next()?, copies.next().map(|(arrival, _)| arrival)))
    }
}

/// The tick and the time at which a copy arrives that stays behind the `last` one.
#[inline(always)]
fn queue(last: &mut u32, drawn_us: u64) -> (Tick, u64) {
    let queued = last.wrapping_sub(tick_after(drawn_us) as u32).cast_signed().max(0) as u64;
    let tick = tick_after(drawn_us) + queued;
    *last = tick as u32;
    (tick, drawn_us + queued * TICK_US)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The send time and arrival tick of 100,000 frames.
    fn arrivals(link: Link, gap_us: u64, duplicate: f64, reorder: f64) -> Vec<(u64, Tick)> {
        let (mut trips, mut last, mut all) =
            (Trips::new(Rng::with_seed(3), duplicate, reorder), 0, Vec::new());
        for sent_us in (1..=100_000).map(|frame| frame * gap_us) {
            trips.cross(link, &mut last, sent_us, |arrival| all.push((sent_us, arrival.tick)));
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
    fn frames_are_doubled_held_and_lost_independently() {
        let (duplicate, reorder, loss) = (0.2, 0.3, Link::Mobile.loss());
        let (mut trips, mut last, mut counts) =
            (Trips::new(Rng::with_seed(3), duplicate, reorder), 0, [0.0; 5]);
        for sent_us in (1..=1_000_000).map(|frame| frame * 200_000) {
            let (mut copies, mut is_held) = (0, false);
            trips.cross(Link::Mobile, &mut last, sent_us, |arrival| {
                let held_us = if arrival.is_held { 15_000 } else { TICK_US };
                assert!((24_000..=40_000).contains(&(arrival.tick * TICK_US - sent_us - held_us)));
                (copies, is_held) = (copies + 1, arrival.is_held);
            });
            counts[copies + 2 * usize::from(is_held)] += 1.0;
        }
        let (none, two) =
            ((1.0 - duplicate) * loss + duplicate * loss * loss, duplicate * (1.0 - loss) * (1.0 - loss));
        let one = 1.0 - none - two;
        let shares = [none, one * (1.0 - reorder), two * (1.0 - reorder), one * reorder, two * reorder];
        for (count, expected) in counts.into_iter().zip(shares.map(|share| share * 1e6)) {
            assert!((count - expected).abs() <= 4.0 * expected.sqrt(), "{count} against {expected}");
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
