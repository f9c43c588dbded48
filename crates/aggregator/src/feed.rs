//! One gateway's stream of windows: noticing what was lost, and asking for it again.

use std::time::Duration;

use nordlicht_core::Mono;
use nordlicht_core::message::windows::WindowsMessage;
use nordlicht_wire::{HORIZON_WINDOWS, WINDOW_MS, Window};

/// A gateway speaks ten times a second, so this is three missed in a row.
const SILENT_AFTER: Duration = Duration::from_millis(300);
/// A healthy gateway has published all of a window this long after its end.
pub const LAST_PIECE_MS: u64 = 600;
/// Windows that were still being published when a gateway fell silent.
const UNSETTLED_WINDOWS: u64 = LAST_PIECE_MS / WINDOW_MS + 1;
/// A refill first covers only these, so that live views don't wait for ten minutes of windows.
const FIRST_REFILL_WINDOWS: u64 = 50;
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// For which windows the aggregator holds all that one gateway has published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Touch {
    pub from: Window,
    /// [`Window::NEVER`] unless the gateway has fallen silent.
    pub until: Window,
}

impl Touch {
    pub const NONE: Self = Self { from: Window::NEVER, until: Window(0) };
    pub const ALL: Self = Self { from: Window(0), until: Window::NEVER };

    /// The windows that both vouch for.
    pub fn and(self, other: Self) -> Self {
        Self { from: self.from.max(other.from), until: self.until.min(other.until) }
    }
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
    heard: Mono,
    /// The last time at which nothing was missing.
    whole_at: Window,
    whole_from: Window,
    /// Windows before this were missed for longer than a gateway keeps them.
    lost_until: Window,
    refill: Option<Refill>,
    last_id: u64,
}

impl Feed {
    /// `boot` is the aggregator's, and keeps its refills apart from those of its earlier lives.
    pub fn new(boot: u64) -> Self {
        Self {
            newest: None,
            heard: Mono(0),
            whole_at: Window(0),
            whole_from: Window::NEVER,
            lost_until: Window(0),
            refill: None,
            last_id: boot >> 1,
        }
    }

    /// Notes one `Publish`, and returns whether any before it was lost.
    pub fn on_publish(&mut self, now: Mono, window: Window, boot: u64, seq: u64, refilled: u64) -> bool {
        if self.newest.is_some_and(|newest| newest.0 == boot && seq <= newest.1) {
            return false;
        }
        let gap = self.newest != Some((boot, seq.wrapping_sub(1)));
        (self.newest, self.heard) = (Some((boot, seq)), now);
        if gap {
            self.lose(window);
        } else if let Some(done) = self.refill.take_if(|refill| refill.id == refilled) {
            if done.whole {
                let horizon = window.minus(HORIZON_WINDOWS);
                self.lost_until = if self.whole_at < horizon { horizon } else { self.lost_until };
                self.whole_from = self.lost_until;
            } else {
                self.whole_from = done.from;
                self.ask(Window(0), true);
            }
        }
        if self.refill.is_none() {
            self.whole_at = window;
        }
        gap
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

    pub fn refill_due(&mut self, now: Mono) -> Option<WindowsMessage> {
        let refill = self.refill.as_mut().filter(|refill| now >= refill.ask)?;
        refill.ask = now + ASK_AGAIN_AFTER;
        Some(WindowsMessage::Refill { id: refill.id, from: refill.from })
    }

    pub fn seen(&self) -> Option<WindowsMessage> {
        self.newest.map(|(boot, seq)| WindowsMessage::Seen { boot, seq })
    }

    /// How long ago it spoke, unless that is long enough to count as silence.
    pub fn pause(&self, now: Mono) -> Option<Duration> {
        Some(now.since(self.heard)).filter(|pause| *pause < SILENT_AFTER)
    }

    pub fn touch(&self, now: Mono, window: Window) -> Touch {
        let silence = now.since(self.heard);
        let heard_in = window.minus(Window::of_ms(silence.as_millis() as u64).0);
        let until = if silence < SILENT_AFTER { Window::NEVER } else { heard_in.minus(UNSETTLED_WINDOWS) };
        Touch { from: self.whole_from, until }
    }
}
