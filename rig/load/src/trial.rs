//! Offers one size of fleet for some seconds, whatever comes back, and counts the acks.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use nordlicht_runtime::{DeviceSocket, RecvBatch, SendBatch};
use nordlicht_wire::{Kind, WINDOW_MS, Window, frames};
use serde::Serialize;

use crate::feeder::Feeder;
use crate::fleet::Clock;

/// A feeder sends this often, as a concentrator about does. It divides a window.
const BUNDLE_MS: u64 = 40;
/// Readings of the first windows don't count, since feeders may still be moving.
const WARM_UP_WINDOWS: u64 = 15;
pub const ON_TIME_MS: u64 = 1_000;
/// How long it goes on listening after its last reading.
const PATIENCE_MS: u64 = 2 * ON_TIME_MS;
/// A sender that is later than this is itself the limit.
const MOST_LAG_MS: u64 = 200;

#[derive(Serialize)]
pub struct Outcome {
    pub devices: u32,
    pub offered_per_s: u64,
    pub acked_per_s: u64,
    /// The share of the offered readings that were acked within [`ON_TIME_MS`] of their sample.
    pub on_time: f64,
    /// Of those that were acked.
    pub ack_p99_ms: u64,
    /// How late the generator sent.
    pub lag_p99_ms: u64,
    /// Datagrams that the generator's own sockets had no room for.
    pub dropped_datagrams: u64,
}

impl Outcome {
    pub fn is_served(&self) -> bool {
        self.on_time >= 0.99
    }

    /// It says nothing of the cluster, since the generator fell behind.
    pub fn is_void(&self) -> bool {
        !self.is_served() && (self.lag_p99_ms > MOST_LAG_MS || self.dropped_datagrams > 0)
    }
}

struct Tally {
    offered: u64,
    dropped_datagrams: u64,
    ack_ms: Histogram<u64>,
    lag_ms: Histogram<u64>,
}

impl Tally {
    fn new() -> Self {
        let histogram = || Histogram::new_with_max(3_600_000, 3).expect("the bounds are valid");
        Self { offered: 0, dropped_datagrams: 0, ack_ms: histogram(), lag_ms: histogram() }
    }
}

pub fn run(mut feeders: Vec<Feeder>, devices: u32, clock: Clock, seconds: u64) -> Result<Outcome> {
    let first = Window::of_ms(clock.now_ms()).plus(1 + WARM_UP_WINDOWS).start_ms();
    let counted_ms = &(first..first + seconds * 1000);
    let share = feeders.len().div_ceil(std::thread::available_parallelism()?.get());
    let mut sum = Tally::new();
    std::thread::scope(|scope| {
        let spawn = |feeders| scope.spawn(move || drive(feeders, clock, counted_ms));
        for thread in Vec::from_iter(feeders.chunks_mut(share).map(spawn)) {
            let tally = thread.join().expect("a sender has panicked")?;
            sum.offered += tally.offered;
            sum.dropped_datagrams += tally.dropped_datagrams;
            sum.ack_ms += tally.ack_ms;
            sum.lag_ms += tally.lag_ms;
        }
        anyhow::Ok(())
    })?;
    Ok(Outcome {
        devices,
        offered_per_s: sum.offered / seconds,
        acked_per_s: sum.ack_ms.len() / seconds,
        on_time: sum.ack_ms.count_between(0, ON_TIME_MS) as f64 / sum.offered as f64,
        ack_p99_ms: sum.ack_ms.value_at_quantile(0.99),
        lag_p99_ms: sum.lag_ms.value_at_quantile(0.99),
        dropped_datagrams: sum.dropped_datagrams,
    })
}

/// One thread's part. Its feeders are numbered in a row, and take turns by the millisecond.
fn drive(feeders: &mut [Feeder], clock: Clock, counted_ms: &Range<u64>) -> Result<Tally> {
    let socket = DeviceSocket::bind(match feeders[0].gateway {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    })?;
    let (mut tally, mut out, mut replies) = (Tally::new(), SendBatch::default(), RecvBatch::new(64));
    let mut turn_ms = counted_ms.start - WARM_UP_WINDOWS * WINDOW_MS;
    while turn_ms < counted_ms.end || clock.now_ms() < counted_ms.end + PATIENCE_MS {
        let (has_replies, now_ms) = (socket.recv(&mut replies) > 0, clock.now_ms());
        for (kind, frame) in replies.iter().flat_map(|(_, datagram)| frames(datagram).flatten()) {
            take_reply(feeders, kind, frame, |sampled_ms| {
                if counted_ms.contains(&sampled_ms) {
                    tally.ack_ms.saturating_record(now_ms.saturating_sub(sampled_ms));
                }
            });
        }
        match now_ms.checked_sub(turn_ms + BUNDLE_MS).filter(|_| turn_ms < counted_ms.end) {
            _ if replies.is_full() => {}
            Some(lag_ms) => {
                let sent = sample(feeders, turn_ms, &mut out);
                socket.send(&mut out);
                if counted_ms.contains(&turn_ms) {
                    tally.offered += sent;
                    tally.lag_ms.saturating_record(lag_ms);
                }
                turn_ms += 1;
            }
            None if has_replies => {}
            None => std::thread::sleep(Duration::from_micros(500)),
        }
    }
    Ok(Tally { dropped_datagrams: socket.kernel_drops(), ..tally })
}

/// The feeders whose turn it is bundle the stretch of [`BUNDLE_MS`] in which the turn lies.
fn sample(feeders: &mut [Feeder], turn_ms: u64, out: &mut SendBatch) -> u64 {
    let phase = (turn_ms % WINDOW_MS / BUNDLE_MS * BUNDLE_MS) as u8;
    let due = feeders.iter_mut().filter(|feeder| u64::from(feeder.id) % BUNDLE_MS == turn_ms % BUNDLE_MS);
    due.map(|feeder| feeder.sample(Window::of_ms(turn_ms), phase..phase + BUNDLE_MS as u8, out)).sum()
}

fn take_reply(feeders: &mut [Feeder], kind: Kind, frame: &[u8], saved: impl FnMut(u64)) {
    let Some(seat) = kind.seat(frame) else { return };
    match (kind, feeders.get_mut(usize::from(seat.feeder.wrapping_sub(feeders[0].id)))) {
        (Kind::Ack, Some(feeder)) => feeder.on_ack(seat.index, frame, saved),
        (Kind::Route, Some(feeder)) => feeder.on_route(seat.index, frame),
        _ => {}
    }
}
