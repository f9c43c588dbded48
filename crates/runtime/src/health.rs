//! What a supervisor needs of a server: a check that its main loop turns, and an end on SIGTERM.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use signal_hook::consts::{SIGINT, SIGTERM};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{interval, sleep, timeout};

/// Every main loop turns at least this often.
pub const BEAT: Duration = Duration::from_secs(1);
/// Counted in looks and not in time, so that a process which was paused as a whole is not called stuck.
const MOST_MISSED_BEATS: u32 = 5;
const MAX_CALLERS: usize = 64;
const CALL: Duration = Duration::from_secs(2);

static HAS_TURNED: AtomicBool = AtomicBool::new(false);

/// The main loop calls this at each turn.
#[inline]
pub fn beat() {
    HAS_TURNED.store(true, Relaxed);
}

/// For a process whose main loop is a Tokio runtime.
pub async fn keep_beating() {
    loop {
        beat();
        sleep(BEAT).await;
    }
}

/// Answers every HTTP request with 200 while the main loop turns, and with 503 before and after.
pub fn serve(address: SocketAddr) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listener = runtime.block_on(async { crate::Listener::bind(address, MAX_CALLERS) });
    let mut listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let serve = async move {
        let (mut looks, mut missed) = (interval(BEAT), MOST_MISSED_BEATS);
        looks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                _ = looks.tick() => missed = if HAS_TURNED.swap(false, Relaxed) { 0 } else { missed.saturating_add(1) },
                (tcp, _, mut place) = listener.accept() => {
                    let call = timeout(CALL, answer(tcp, missed < MOST_MISSED_BEATS));
                    tokio::spawn(async move { place.as_stranger(call).await });
                }
            }
        }
    };
    std::thread::Builder::new().name("health".into()).spawn(move || runtime.block_on(serve))?;
    Ok(())
}

/// The request is read only so that the caller gets no reset.
async fn answer(mut tcp: TcpStream, is_turning: bool) -> io::Result<u64> {
    let status = if is_turning { "200 OK" } else { "503 Starting or stuck" };
    tcp.read_u8().await?;
    tcp.write_all(format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n").as_bytes())
        .await?;
    tcp.shutdown().await?;
    tokio::io::copy(&mut tcp, &mut tokio::io::sink()).await
}

/// For a process with nothing to save. As the first of a container, it would get no signal that it has no handler for.
pub fn end_on_signal() -> io::Result<()> {
    for signal in [SIGTERM, SIGINT].into_iter().filter(|_| std::process::id() == 1) {
        signal_hook::flag::register_conditional_shutdown(signal, 128 + signal, Arc::new(true.into()))?;
    }
    Ok(())
}
