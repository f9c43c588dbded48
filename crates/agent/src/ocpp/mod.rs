//! A charger that speaks OCPP 1.6J. It calls the agent, which is its central system. `docs/integrate/ocpp.md` is the manual.

mod allowance;
mod answers;
mod connector;
mod door;
mod frame;
mod limiter;
mod login;
mod meter;
mod session;
mod settings;

use std::sync::Mutex;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, bail, ensure};
use futures_util::{SinkExt, StreamExt};
use nordlicht_device::DeviceTime;
use serde::Deserialize;
use tokio::sync::Notify;
use tokio::time::{MissedTickBehavior, interval, timeout};
use tokio_tungstenite::tungstenite::Message;
use tracing::info;

pub use self::door::Door;
use self::door::Socket;
use self::session::News;
pub use self::session::Session;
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
const LAST_WAIT_MS: u64 = 5000;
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
    stack_level: Option<Within<0, 1000>>,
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

    /// A profile is renewed halfway through its life.
    pub fn cadence(&self) -> Cadence {
        Cadence { renew_ms: 500 * u64::from(self.profile_s.0), least_change_w: 200.0 }
    }

    pub fn probe(&self) -> String {
        format!(
            "charger    {} calls the agent, so it can't be probed. Start the agent, and read its log",
            self.id
        )
    }
}

#[derive(Clone, Copy)]
struct Time {
    steady: DeviceTime,
    /// Since 1970.
    wall_ms: i64,
}

fn time() -> Time {
    Time { steady: now(), wall_ms: UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as i64 }
}

/// Serves the charger's connections, until one fails or the device has gone.
pub async fn serve(config: &Config, session: &mut Session<'_>, port: &mut Port) -> Result<()> {
    let mut socket = tokio::select! {
        socket = config.line.take() => socket,
        () = port.closed() => return Ok(()),
    };
    loop {
        info!("charger {} has connected", config.id);
        // A charger that calls again has given the old connection up, though that may still look open.
        socket = tokio::select! {
            outcome = converse(session, socket, port) => return outcome.with_context(|| format!("charger {}", config.id)),
            socket = config.line.take() => socket,
        };
        port.on_failure();
    }
}

async fn converse(session: &mut Session<'_>, mut socket: Socket, port: &mut Port) -> Result<()> {
    session.on_connected(now());
    let mut pulses = interval(PULSE);
    pulses.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut heard, mut pinged, mut ending) = (now(), now(), None);
    loop {
        let mut reply = None;
        tokio::select! {
            write = port.due(), if ending.is_none() => match write {
                Some(write) => {
                    session.on_write(now(), write);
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
        let call = session.next_call(time());
        port.set_held(session.is_limited());
        for news in session.news.drain(..) {
            match news {
                News::Sample(sample) => port.report(sample),
                News::Outdated => port.on_outdated(),
                News::Restarted => port.on_failure(),
            }
        }
        for message in reply.into_iter().chain(call.map(Message::text)) {
            timeout(Duration::from_millis(GONE_MS), socket.send(message))
                .await
                .context("it takes no messages")??;
        }
        if ending.is_some_and(|at| !session.may_hold() || ms_between(at, now()) >= LAST_WAIT_MS) {
            return Ok(());
        }
    }
}
