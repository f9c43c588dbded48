//! Which windows may have changed, by the regions' live stream.

use std::ops::Range;
use std::sync::{Arc, Mutex, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::Result;
use nordlicht_api::client::{Client, Scope};
use nordlicht_core::catalogue::settled_before;
use nordlicht_core::lock;
use nordlicht_core::ranges::merged;
use nordlicht_wire::{RegionId, Window};
use rustc_hash::FxHashMap;

use crate::follow::cluster::persist;

/// An event comes five times a second, so after this long another aggregator is tried.
const SILENCE: Duration = Duration::from_secs(2);
/// A stream that is given up ends with its next event, or at the latest after this long.
const STREAM_LASTS: Duration = Duration::from_secs(3600);

/// A region, or all, and some of its windows.
pub type Hint = (Option<RegionId>, Range<Window>);

pub struct Hints {
    client: Client,
    /// The first window that has not been current yet.
    current: Window,
    heard: Arc<Mutex<Heard>>,
    listener: Option<JoinHandle<Result<()>>>,
}

#[derive(Default)]
struct Heard {
    /// None until the stream is open.
    at: Option<Instant>,
    current: Window,
    revised: FxHashMap<RegionId, Vec<(Window, Window)>>,
    /// It has begun since the last call, so nothing is known of the time before.
    is_new: bool,
}

impl Hints {
    pub fn new(client: Client) -> Self {
        let mut hints = Self { client, current: Window(0), heard: Arc::default(), listener: None };
        hints.listen();
        hints
    }

    fn listen(&mut self) {
        self.heard = Arc::default();
        let (client, heard) = (self.client.clone(), Arc::downgrade(&self.heard));
        self.listener = Some(std::thread::spawn(move || listen(&client, &heard)));
    }

    /// The end of the current window, and what has changed since the last call.
    pub fn take(&mut self) -> Result<(Window, Vec<Hint>)> {
        let (mut heard, mut hints) = (lock(&self.heard), Vec::new());
        // All that could still be revised when the last stream was heard.
        let since = settled_before(self.current);
        if heard.current > Window(0) && std::mem::take(&mut heard.is_new) {
            hints.push((None, since..heard.current));
        }
        for (region, times) in heard.revised.drain() {
            hints.extend(times.into_iter().map(|(from, to)| (Some(region), from.max(since)..to)));
        }
        self.current = self.current.max(heard.current);
        let is_silent = heard.at.is_some_and(|at| at.elapsed() > SILENCE);
        drop(heard);
        if let Some(ended) = self.listener.take_if(|it| it.is_finished()) {
            ended.join().expect("the listener doesn't panic")?;
        }
        if is_silent || self.listener.is_none() {
            self.listen();
        }
        Ok((self.current, hints))
    }
}

fn listen(client: &Client, heard: &Weak<Mutex<Heard>>) -> Result<()> {
    let events = persist(|| Ok(client.live(Scope::Regions, STREAM_LASTS)?))?;
    if let Some(heard) = heard.upgrade() {
        *lock(&heard) = Heard { at: Some(Instant::now()), is_new: true, ..Heard::default() };
    }
    for event in events.map_while(Result::ok) {
        let Some(heard) = heard.upgrade() else { break };
        let mut heard = lock(&heard);
        (heard.at, heard.current) = (Some(Instant::now()), Window::of_ms(event.window_end));
        let windows = event.windows.iter().map(|it| (it.id, it.window_start, it.window_end));
        for (region, from, to) in windows.chain(event.revised.iter().map(|it| (it.region, it.from, it.to))) {
            heard.revised.entry(region).or_default().push((Window::of_ms(from), Window::of_ms(to)));
        }
        heard.revised.values_mut().for_each(|times| *times = merged(times.drain(..)));
    }
    Ok(())
}
