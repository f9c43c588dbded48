//! A charger that speaks OCPP 1.6J. It calls the agent, which is its central system. `docs/integrate/ocpp.md` is the manual.

mod answers;
mod door;
mod frame;
mod login;
mod meter;
mod session;

use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use serde::Deserialize;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_tungstenite::tungstenite::Message;
use tracing::info;

pub use self::door::Door;
use self::door::Socket;
use self::session::{News, Session, Time};
use crate::config::Within;
use crate::port::{Cadence, Port};
use crate::{ms_between, now};

/// A car may take so long to follow a limit.
pub const DELAY_MS: u16 = 5000;
/// Timeouts are checked this often.
const PULSE: Duration = Duration::from_millis(100);
/// A charger that has been silent for so long gets a ping,
const PING_MS: u64 = 3000;
/// and after so long it has gone. One that takes no bytes for as long has too.
const GONE_MS: u64 = 10_000;
/// An agent that ends waits this long for a charger to confirm the release.
const LAST_WAIT_MS: u64 = 2000;
/// That of OCPP's security paper. Nothing slows guessing down.
const SHORTEST_PASSWORD: usize = 16;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    id: String,
    password: String,
    #[serde(default)]
    connector: Within<1, 64>,
    #[serde(default)]
    min_current_a: Within<6, 80>,
    #[serde(default)]
    meter_s: Within<1, 60, 2>,
    #[serde(default)]
    profile_s: Within<10, 300, 30>,
    #[serde(default)]
    stack_level: Within<0, 1000, 1>,
    /// Without it, anybody may charge.
    id_tags: Option<Vec<String>>,
    #[serde(skip)]
    line: Line,
}

/// Where the door leaves a charger's newest connection.
#[derive(Default)]
struct Line {
    waiting: Mutex<Option<Socket>>,
    bell: Notify,
}

impl Line {
    fn swap(&self, socket: Option<Socket>) -> Option<Socket> {
        std::mem::replace(&mut self.waiting.lock().expect("nothing panics under it"), socket)
    }

    fn put(&self, socket: Socket) {
        self.swap(Some(socket));
        self.bell.notify_one();
    }

    /// Safe to cancel.
    async fn take(&self) -> Socket {
        loop {
            if let Some(socket) = self.swap(None) {
                return socket;
            }
            self.bell.notified().await;
        }
    }
}

impl Config {
    pub fn check(&self) -> Result<(), &'static str> {
        if self.id.is_empty() || self.id.contains([':', '/']) {
            Err("write the `id` that ends the charger's address, without : or /")
        } else if self.password.len() < SHORTEST_PASSWORD {
            Err("a charger's `password` needs at least 16 characters")
        } else {
            Ok(())
        }
    }

    pub fn overlaps(&self, other: &Self) -> bool {
        self.id == other.id
    }

    /// A profile is renewed halfway through its life. Cars take seconds to follow one, and chargers may keep each in flash.
    pub fn cadence(&self) -> Cadence {
        Cadence { renew_ms: 500 * u64::from(self.profile_s.0), apart_ms: 5000, least_change_w: 200.0 }
    }

    pub fn probe(&self) -> String {
        format!(
            "charger    {} calls the agent, so it can't be probed. Start the agent, and read its log",
            self.id
        )
    }
}

fn time() -> Time {
    Time { steady: now(), wall_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64 }
}

/// Serves the charger's connections, until one fails or the device has gone.
pub async fn serve(config: &Config, port: &mut Port) -> Result<()> {
    let mut socket = tokio::select! {
        socket = config.line.take() => socket,
        () = port.closed() => return Ok(()),
    };
    loop {
        info!("charger {} has connected", config.id);
        // A charger that calls again has given the old connection up, though that may still look open.
        socket = tokio::select! {
            outcome = converse(config, socket, port) => return outcome.with_context(|| format!("charger {}", config.id)),
            socket = config.line.take() => socket,
        };
        port.on_failure();
    }
}

async fn converse(config: &Config, mut socket: Socket, port: &mut Port) -> Result<()> {
    let (mut session, mut pulses) = (Session::new(config, now()), interval(PULSE));
    pulses.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut heard, mut pinged, mut ending) = (now(), now(), None);
    loop {
        let mut reply = None;
        tokio::select! {
            write = port.due(), if ending.is_none() => match write {
                Some(write) => {
                    session.on_write(write);
                    port.on_written(now(), write);
                }
                None => ending = Some(now()),
            },
            message = socket.next() => {
                heard = now();
                match message.transpose()? {
                    Some(Message::Text(text)) => reply = session.on_text(time(), &text).map(Message::text),
                    Some(Message::Close(_)) | None => bail!("it has hung up"),
                    Some(_) => {}
                }
            }
            _ = pulses.tick() => {
                ensure!(ms_between(heard, now()) < GONE_MS, "it has been silent for 10 s");
                if ms_between(heard.max(pinged), now()) >= PING_MS {
                    (reply, pinged) = (Some(Message::Ping(Default::default())), now());
                }
            }
        }
        match session.news.take() {
            Some(News::Measured(sample)) => port.report(sample),
            Some(News::Outdated) => port.on_outdated(),
            Some(News::Restarted) => port.on_failure(),
            None => {}
        }
        for message in reply.into_iter().chain(session.next_call(time()).map(Message::text)) {
            timeout(Duration::from_millis(GONE_MS), socket.send(message))
                .await
                .context("it takes no messages")??;
        }
        if ending.is_some_and(|at| session.is_released() || ms_between(at, now()) >= LAST_WAIT_MS) {
            return Ok(());
        }
    }
}
