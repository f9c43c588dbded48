//! How many hellos a concentrator passes on, and which devices it tells to wait.
//!
//! **Invariant:** whatever its devices and the servers do, it sends the relays no more datagrams of hellos than
//! [`HELLO_DATAGRAMS`] and [`HELLO_RESERVE`] allow, and leaves no more devices to try the direct way than [`SCOUTS`] does. Only when one of
//! those reports that the relays answer, and they don't answer the concentrator, does it let all go, for as long as
//! such reports come.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::pacer::{Allowance, HELLO_DATAGRAMS, HELLO_RESERVE, SCOUTS};
use nordlicht_wire::{DeviceId, Hello, Kind, MAX_DATAGRAM, Notice, Says};

/// The hellos in a full datagram.
const FIT: usize = MAX_DATAGRAM / Hello::LEN;
/// Enough for neighbours that greet together to share a datagram. A hello's wait skews its device's clock by half as much.
const LINGER: Duration = Duration::from_millis(4);
/// Once more datagrams of the allowance are spent than neighbours need for a routine greeting,
const ROUTINE_DATAGRAMS: u32 = 40;
/// hellos wait so long for company that only full datagrams can spend the rest.
const LONG_LINGER: Duration = Duration::from_millis(25);
/// Twice the time between commands, and less than the 900 ms after which devices greet for lack of them.
const COMMAND_SILENCE: Duration = Duration::from_millis(700);
/// A device whose hello has gone unanswered tries again within this time.
const RETRY: Duration = Duration::from_millis(3400);

/// Devices that are let go have two tries to be answered directly.
const TWO_TRIES: Duration = RETRY.saturating_mul(2);
/// As many as [`SCOUTS`] lets go in that time.
const KNOWN_SCOUTS: usize = 64;

/// Welcomes are no further apart while relays keep up with a storm.
const ROUND_TRIP: Duration = Duration::from_millis(100);
/// So often it compares the welcomes with the hellos. Few of those are then still on their way.
const TALLY: Duration = Duration::from_millis(400);

/// A datagram that is paid for, and takes more hellos.
struct Open {
    relay: SocketAddr,
    due: Mono,
    bytes: Vec<u8>,
}

pub struct Hellos {
    open: Vec<Open>,
    datagrams: Allowance,
    reserve: Allowance,
    /// Until then relays count as answering, so that the reserve is not spent in vain.
    answered_until: Mono,
    scouts: Allowance,
    /// The last devices that it has let go since a welcome.
    last_scouts: VecDeque<DeviceId>,
    /// Until when devices have cause to doubt it although commands come, and from when for lack of commands.
    pressed_until: Mono,
    silent_from: Mono,
    uplink: Uplink,
    /// Since when it counts, the hellos that have left, and the welcomes.
    tally: (Mono, usize, usize),
}

/// What it knows of its way to the relays.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Uplink {
    Answered,
    /// A hello has left since the last welcome.
    Asked,
    /// And a scout has been answered directly since.
    Broken {
        until: Mono,
    },
}

impl Default for Hellos {
    fn default() -> Self {
        let (open, answered_until, pressed_until, silent_from, tally) = Default::default();
        Self {
            open,
            datagrams: HELLO_DATAGRAMS,
            reserve: HELLO_RESERVE,
            answered_until,
            scouts: SCOUTS,
            last_scouts: VecDeque::with_capacity(KNOWN_SCOUTS),
            pressed_until,
            silent_from,
            uplink: Uplink::Answered,
            tally,
        }
    }
}

impl Hellos {
    /// Whether a frame of this kind is for [`Self::push`], and not for the [`crate::Bundler`].
    #[inline]
    pub fn takes(kind: Kind) -> bool {
        matches!(kind, Kind::Hello | Kind::Notice)
    }

    /// Takes a device's hello, reminder or notice. `send` gets a datagram that is full. Returns the notice for that device, if any.
    pub fn push(
        &mut self,
        now: Mono,
        relay: SocketAddr,
        frame: &[u8],
        send: impl FnOnce(SocketAddr, &[u8]),
    ) -> Option<[u8; Notice::LEN]> {
        if matches!(self.uplink, Uplink::Broken { until } if until <= now) {
            self.uplink = Uplink::Asked;
        }
        if frame.len() != Hello::LEN {
            let answered = Notice::parse(frame).ok().filter(|it| it.says == Says::AnsweredDirect)?;
            let was_let_go =
                matches!(self.uplink, Uplink::Broken { .. }) || self.last_scouts.contains(&answered.device);
            if was_let_go {
                self.uplink = Uplink::Broken { until: now + TWO_TRIES };
            }
            return None;
        }
        let lacks_welcomes = self.lacks_welcomes(now);
        if !self.bundle(now, relay, frame, send) || lacks_welcomes {
            self.pressed_until = now + RETRY;
        }
        let wait = Notice::about(frame, Says::Wait)?;
        let is_doubted = now < self.pressed_until || now >= self.silent_from;
        let lets_go = match self.uplink {
            Uplink::Answered => false,
            Uplink::Asked => is_doubted && self.takes_as_scout(now, wait.device),
            Uplink::Broken { .. } => true,
        };
        (is_doubted && !lets_go).then(|| wait.frame())
    }

    /// Notes a frame from a relay.
    #[inline]
    pub fn on_received(&mut self, now: Mono, kind: Kind) {
        match kind {
            Kind::Welcome => {
                (self.uplink, self.answered_until) = (Uplink::Answered, now + ROUND_TRIP);
                self.tally.2 += 1;
                self.last_scouts.clear();
            }
            Kind::Command => self.silent_from = now + COMMAND_SILENCE,
            _ => {}
        }
    }

    /// Sends the datagrams that have waited long enough.
    pub fn flush(&mut self, now: Mono, mut send: impl FnMut(SocketAddr, &[u8])) {
        while let Some(place) = self.open.iter().position(|it| it.due <= now) {
            self.send(place, &mut send);
        }
    }

    /// When [`Self::flush`] next has work.
    #[inline]
    pub fn next_due(&self) -> Option<Mono> {
        self.open.iter().map(|it| it.due).min()
    }

    fn takes_as_scout(&mut self, now: Mono, device: DeviceId) -> bool {
        let has_room = self.scouts.take(now);
        if has_room {
            self.last_scouts.truncate(KNOWN_SCOUTS - 1);
            self.last_scouts.push_front(device);
        }
        has_room
    }

    /// Ends the tally if that is due, and says whether a quarter of its hellos went unanswered, as when relays shed them.
    fn lacks_welcomes(&mut self, now: Mono) -> bool {
        now.since(self.tally.0) >= TALLY && {
            let (_, hellos, welcomes) = std::mem::replace(&mut self.tally, (now, 0, 0));
            4 * hellos.saturating_sub(welcomes) > hellos.max(FIT)
        }
    }

    /// False if the hello is dropped.
    fn bundle(
        &mut self,
        now: Mono,
        relay: SocketAddr,
        hello: &[u8],
        send: impl FnOnce(SocketAddr, &[u8]),
    ) -> bool {
        let place = match self.open.iter().position(|it| it.relay == relay) {
            Some(place) => place,
            None if self.datagrams.take(now) || now < self.answered_until && self.reserve.take(now) => {
                let linger = if self.datagrams.spent(now) > ROUTINE_DATAGRAMS { LONG_LINGER } else { LINGER };
                self.open.push(Open { relay, due: now + linger, bytes: Vec::with_capacity(MAX_DATAGRAM) });
                self.open.len() - 1
            }
            None => return false,
        };
        self.open[place].bytes.extend_from_slice(hello);
        if self.open[place].bytes.len() == FIT * Hello::LEN {
            self.send(place, send);
        }
        true
    }

    fn send(&mut self, place: usize, send: impl FnOnce(SocketAddr, &[u8])) {
        let Open { relay, bytes, .. } = self.open.swap_remove(place);
        send(relay, &bytes);
        self.tally.1 += bytes.len() / Hello::LEN;
        if self.uplink == Uplink::Answered {
            self.uplink = Uplink::Asked;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;

    #[derive(Debug, Default)]
    struct Seen {
        datagrams: usize,
        passed: usize,
        /// The hellos that got no notice.
        untold: usize,
    }

    /// So many hellos in each millisecond, for these relays by turns. Of the relays' frames, those come that are listed.
    fn play(hellos: &mut Hellos, ms: Range<u64>, each_ms: u16, relays: u16, come: &[Kind]) -> Seen {
        let (mut seen, mut turn) = (Seen::default(), 0);
        let hello = Hello { device: 7, counter: 9, ..Hello::default() }.seal(&nordlicht_wire::Key([0; 16]));
        for now in ms.map(|ms| Mono(ms * 1000)) {
            let mut send = |_, datagram: &[u8]| {
                (seen.datagrams, seen.passed) =
                    (seen.datagrams + 1, seen.passed + datagram.len() / Hello::LEN);
            };
            hellos.flush(now, &mut send);
            for _ in 0..each_ms {
                come.iter().for_each(|kind| hellos.on_received(now, *kind));
                turn = (turn + 1) % relays;
                match hellos.push(now, ([127, 0, 0, 1], turn).into(), &hello, &mut send) {
                    Some(it) => {
                        assert_eq!(Notice::parse(&it), Ok(Notice { says: Says::Wait, device: 7, counter: 9 }))
                    }
                    None => seen.untold += 1,
                }
            }
        }
        seen
    }

    fn report_direct_answer(hellos: &mut Hellos, ms: u64) {
        let notice = Notice { says: Says::AnsweredDirect, device: 7, counter: 9 }.frame();
        let relay = ([127, 0, 0, 1], 0).into();
        assert_eq!(hellos.push(Mono(ms * 1000), relay, &notice, |_, _| panic!("it is not for relays")), None);
    }

    const WELL: &[Kind] = &[Kind::Command, Kind::Welcome];

    #[test]
    fn a_routine_greeting_waits_only_briefly_and_gets_no_notice() {
        let mut hellos = Hellos::default();
        assert_eq!(play(&mut hellos, 0..40, 5, 2, WELL).untold, 200);
        assert_eq!(hellos.next_due(), Some(Mono(40_000)));
        assert_eq!(play(&mut hellos, 1000..1001, FIT as u16, 1, WELL).passed, 20 + FIT, "a full one leaves");
    }

    #[test]
    fn every_device_can_boot_at_once_or_greet_both_relays_in_each_third_second() {
        for (ms, each_ms) in [(200, 40), (20_000, 1)] {
            let mut hellos = Hellos::default();
            assert_eq!(play(&mut hellos, 0..ms, each_ms, 2, WELL).untold as u64, ms * u64::from(each_ms));
        }
    }

    #[test]
    fn a_storm_is_held_to_the_allowances_however_many_relays_it_is_for() {
        for (relays, come) in [(2, WELL), (2, &[][..]), (30, &[Kind::Command]), (5000, &[])] {
            let Seen { datagrams, passed, untold } =
                play(&mut Hellos::default(), 0..10_000, 20, relays, come);
            let reserve = if come == WELL { HELLO_RESERVE.most_in(10) } else { 0 };
            let most = (HELLO_DATAGRAMS.most_in(10) + reserve) as usize;
            assert!((most - 20..=most).contains(&datagrams), "{datagrams}");
            assert!(relays > 2 || passed == FIT * datagrams || passed > 18 * datagrams, "{passed}");
            // Until the first is dropped, commands give devices no cause to doubt it.
            let undoubted = if come.is_empty() { 0 } else { (200 + reserve as usize) * FIT };
            assert!(untold <= undoubted + SCOUTS.most_in(10) as usize, "{untold}");
        }
    }

    #[test]
    fn it_tells_devices_to_wait_while_relays_bring_commands_and_shed_hellos() {
        let mut hellos = Hellos::default();
        assert_eq!(play(&mut hellos, 0..400, 1, 2, &[Kind::Command]).untold, 400);
        assert!(play(&mut hellos, 400..1400, 1, 2, &[Kind::Command]).untold <= SCOUTS.most_in(1) as usize);
        play(&mut hellos, 1400..6000, 1, 2, WELL);
        assert_eq!(play(&mut hellos, 6000..7000, 1, 2, WELL).untold, 1000);
    }

    #[test]
    fn a_notice_counts_only_from_a_scout_and_only_for_a_while() {
        let mut hellos = Hellos::default();
        play(&mut hellos, 0..1000, 1, 2, &[]);
        let stray = Notice { says: Says::AnsweredDirect, device: 8, counter: 9 }.frame();
        hellos.push(Mono(1_000_000), ([127, 0, 0, 1], 0).into(), &stray, |_, _| {});
        assert!(play(&mut hellos, 1000..2000, 1, 2, &[]).untold <= 16);
        report_direct_answer(&mut hellos, 2000);
        assert_eq!(play(&mut hellos, 2000..8000, 1, 2, &[]).untold, 6000);
        assert!(play(&mut hellos, 9000..10_000, 1, 2, &[]).untold <= 16);
    }

    #[test]
    fn it_lets_all_go_only_while_a_scout_is_answered_and_it_is_not() {
        let mut hellos = Hellos::default();
        assert_eq!(play(&mut hellos, 0..1000, 1, 2, &[Kind::Welcome]).untold, 0);
        report_direct_answer(&mut hellos, 1000);
        assert!((8..=16).contains(&play(&mut hellos, 1000..2000, 1, 2, &[]).untold));
        report_direct_answer(&mut hellos, 2000);
        assert_eq!(play(&mut hellos, 2000..3000, 1, 2, &[]).untold, 1000);
        assert_eq!(play(&mut hellos, 3000..4000, 1, 2, &[Kind::Welcome]).untold, 0);
    }
}
