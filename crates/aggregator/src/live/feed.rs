//! One gateway's stream of a region's windows: noticing what was lost, and asking for it again.

use std::ops::RangeInclusive;
use std::time::Duration;

use nordlicht_api::reply::StaleCause;
use nordlicht_core::catalogue::{SPAN_WINDOWS, settled_before};
use nordlicht_core::message::windows::Watermark;
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::{FeederId, HORIZON_WINDOWS, WINDOW_MS, Window};

use crate::window::doubts::Doubts;

/// A gateway speaks ten times a second, so this is three missed in a row.
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// A gateway that has died is replaced sooner, and a late reading may take about this long to be counted anyway.
pub const BACKLOG_AFTER: Duration = Duration::from_millis(1500);
/// A healthy gateway has published all of a window this long after its end.
pub const LAST_PIECE_MS: u64 = 600;
/// Windows that were still being published when a gateway fell silent.
const UNSETTLED_WINDOWS: u64 = LAST_PIECE_MS / WINDOW_MS + 1;
/// A refill first covers only these, so that live views don't wait for ten minutes of windows.
const FIRST_REFILL_WINDOWS: u64 = 50;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// How far a gateway's clock may be ahead of another node's.
pub const AHEAD_WINDOWS: u64 = 10;

/// The first window that every gateway still has in its ledgers at `window`. Earlier ones must be counted again.
pub fn republished_from(window: Window) -> Window {
    settled_before(window.plus(AHEAD_WINDOWS))
}

/// The first window for which any gateway may still ack a reading after `window`. Its clock may be behind.
pub fn open_from(window: Window) -> Window {
    settled_before(window.minus(AHEAD_WINDOWS))
}

/// The same after the moment `at`. Cluster time is `time` by `now`.
pub fn open_after(at: Mono, (now, time): (Mono, ClusterTime)) -> Window {
    open_from(time.minus(now.since(at)).window())
}

/// Where a `Publish` stands in its stream.
#[derive(Clone, Copy)]
pub struct Head {
    pub boot: u64,
    pub seq: u64,
    pub refilled: u64,
    /// The earliest that the gateway can have sent it.
    pub made: Mono,
}

struct Refill {
    id: u64,
    from: Window,
    /// This is the second of its two parts.
    whole: bool,
    ask: Mono,
}

pub struct Feed {
    /// The boot and number of the newest `Publish`.
    newest: Option<(u64, u64)>,
    /// The earliest that the gateway can have sent it.
    made: Mono,
    /// The same for the newest word by placements that this aggregator has.
    heard: Mono,
    watermark: Option<Watermark>,
    /// The first window that it could still revise when last nothing was missing.
    open_while_whole: Window,
    /// It has published every window from here on since its stream last broke.
    pub whole_from: Window,
    /// Windows before this may have been revised unheard, and the gateway no longer had them.
    lost_until: Window,
    refill: Option<Refill>,
    last_id: u64,
    /// The windows for which its region's readings may wait on their devices.
    pub wait: u64,
}

impl Feed {
    /// Its refills are numbered from `last_id` on.
    pub fn new(last_id: u64) -> Self {
        Self {
            newest: None,
            made: Mono(0),
            heard: Mono(0),
            watermark: None,
            open_while_whole: Window(0),
            whole_from: Window::NEVER,
            lost_until: Window(0),
            refill: None,
            last_id,
            wait: 0,
        }
    }

    pub fn boot(&self) -> Option<u64> {
        self.newest.map(|(boot, _)| boot)
    }

    /// Notes one `Publish`, and returns whether any before it was lost.
    pub fn on_publish(&mut self, window: Window, Head { boot, seq, refilled, .. }: Head) -> bool {
        if self.newest.is_some_and(|newest| newest.0 == boot && seq <= newest.1) {
            return false;
        }
        let gap = self.newest != Some((boot, seq.wrapping_sub(1)));
        self.newest = Some((boot, seq));
        if gap {
            self.lose(window);
        } else if let Some(done) = self.refill.take_if(|refill| refill.id == refilled) {
            if done.whole {
                let kept_from = republished_from(window);
                if self.open_while_whole < kept_from {
                    self.lost_until = kept_from;
                }
                self.whole_from = self.lost_until;
            } else {
                self.whole_from = done.from;
                self.ask(Window(0), true);
            }
        }
        if self.refill.is_none() {
            // A gateway names the commits that have been under way for half a span.
            let is_prompt = self.watermark.as_ref().is_some_and(|word| !word.may_withhold());
            self.open_while_whole =
                if is_prompt { window.minus(HORIZON_WINDOWS + SPAN_WINDOWS) } else { open_from(window) };
        }
        gap
    }

    /// A message speaks for the time when it was sent, and not for owners that only a newer map names. The map of the one
    /// before may have come since, so a run of moves is no silence.
    pub fn hear(&mut self, made: Mono, epoch: u64, watermark: Watermark) {
        let words = self.watermark.iter().zip([self.made]).chain([(&watermark, made)]);
        self.heard =
            words.filter(|(word, _)| word.epoch <= epoch).fold(self.heard, |heard, it| heard.max(it.1));
        (self.made, self.watermark) = (made, Some(watermark));
    }

    /// The time of its newest word, if that says that it has nothing of a feeder left to compare or pass on.
    pub fn has_cleared(
        &self,
        feeder: FeederId,
        now: Mono,
        epochs: &RangeInclusive<u64>,
    ) -> Option<ClusterTime> {
        let word = self.word(now, epochs)?;
        word.uncompared.binary_search(&feeder).is_err().then_some(word.time)
    }

    /// Its newest word, if that is recent and by the placements of one of these `epochs`.
    pub fn word(&self, now: Mono, epochs: &RangeInclusive<u64>) -> Option<&Watermark> {
        self.pause(now).and(self.watermark.as_ref()).filter(|word| epochs.contains(&word.epoch))
    }

    /// Whether it is heard, and may yet publish a feeder that it lost with the map of version `epoch`.
    pub fn is_parting(&self, feeder: FeederId, epoch: u64, now: Mono) -> bool {
        let word = self.pause(now).and(self.watermark.as_ref());
        word.is_some_and(|word| word.epoch < epoch || word.parting.binary_search(&feeder).is_ok())
    }

    /// The first window that may be incomplete if the stream breaks off here. What is lost may be a backlog of any
    /// window, or the word that one is withheld.
    pub fn lacks_if_broken(&self, now: Mono, window: Window) -> Window {
        let lacking = self.newest.map_or(Window::NEVER, |_| self.lacks_from(now, window));
        lacking.min(settled_before(window))
    }

    /// The first window that may be incomplete. A backlog that was missed may have passed the horizon since.
    pub fn lacks_from(&self, now: Mono, window: Window) -> Window {
        let (until, is_refilled) =
            (self.owned_until(now, window), self.whole_from <= window.minus(HORIZON_WINDOWS));
        if is_refilled { until } else { until.min(self.open_while_whole) }
    }

    /// Whether all that it has said has come, up to the window before this one.
    pub fn is_whole_by(&self, window: Window) -> bool {
        let has_spoken = self.watermark.as_ref().is_some_and(|word| word.time.window().plus(1) >= window);
        has_spoken && self.refill.is_none()
    }

    /// Something that the gateway published is missing. It may have revised any window within the horizon.
    pub fn lose(&mut self, window: Window) {
        self.whole_from = Window::NEVER;
        self.ask(window.minus(FIRST_REFILL_WINDOWS), false);
    }

    fn ask(&mut self, from: Window, whole: bool) {
        self.last_id += 1;
        self.refill = Some(Refill { id: self.last_id, from, whole, ask: Mono(0) });
    }

    /// The id and first window of the refill to ask for.
    pub fn refill_due(&mut self, now: Mono) -> Option<(u64, Window)> {
        let refill = self.refill.as_mut().filter(|refill| now >= refill.ask)?;
        refill.ask = now + ASK_AGAIN_AFTER;
        Some((refill.id, refill.from))
    }

    /// How long ago it spoke, unless that is long enough to count as silence.
    pub fn pause(&self, now: Mono) -> Option<Duration> {
        Some(now.since(self.heard)).filter(|pause| *pause < SILENT_AFTER)
    }

    /// For how long it may have acked readings that no window counts, and that no mark stands for. That includes
    /// the time for which it may withhold totals without a word.
    pub fn unmarked_for(&self, now: Mono) -> Option<Duration> {
        let may_withhold = self.watermark.as_ref().is_some_and(Watermark::may_withhold);
        Some(self.unmarked_silence(now)? + Watermark::NAMED_AFTER * u32::from(may_withhold))
    }

    /// How long ago it spoke, unless that is long enough to cast doubt on every window that it may revise.
    fn unmarked_silence(&self, now: Mono) -> Option<Duration> {
        Some(now.since(self.heard)).filter(|silence| *silence < BACKLOG_AFTER)
    }

    /// The first window that it was still publishing when it fell silent, or [`Window::NEVER`] while it is heard.
    pub fn silent_from(&self, now: Mono, window: Window) -> Window {
        let silent = Window::of_ms(now.since(self.heard).as_millis() as u64).0;
        if self.pause(now).is_some() {
            Window::NEVER
        } else {
            window.minus(silent + UNSETTLED_WINDOWS + self.wait)
        }
    }

    /// The same for the feeders that it owns. While it isn't heard, it may be acking any window that it had not settled.
    fn owned_until(&self, now: Mono, window: Window) -> Window {
        let silent_from = self.silent_from(now, window);
        if self.unmarked_silence(now).is_some() { silent_from } else { settled_before(silent_from) }
    }

    /// Adds those that it leaves of a feeder that it owns.
    pub fn doubt(&self, now: Mono, window: Window, doubts: &mut Doubts) {
        doubts.add(StaleCause::CatchingUp, Window(0)..self.whole_from);
        doubts.add(StaleCause::GatewayUnheard, self.owned_until(now, window)..Window::NEVER);
    }
}
