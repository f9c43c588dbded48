//! Offers one size of fleet for some seconds, whatever comes back, and counts the acks.

use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::ops::Range;
use std::time::Duration;

use anyhow::Result;
use hdrhistogram::Histogram;
use nordlicht_runtime::{DeviceSocket, RecvBatch};
use nordlicht_wire::{Kind, WINDOW_MS, Window, frames};
use serde::Serialize;

use crate::feeder::{Feeder, Flood, Outgoing};
use crate::fleet::Clock;

/// A feeder sends this often, as a concentrator about does. It divides a window.
const BUNDLE_MS: u64 = 40;
/// A thread sends from so many sockets. It divides [`BUNDLE_MS`], so a feeder keeps its socket.
const SOURCES: u64 = BUNDLE_MS;
/// Readings of the first windows don't count, since feeders may still be moving.
const WARM_UP_WINDOWS: u64 = 15;
pub const ON_TIME_MS: u64 = 1_000;
/// How long it goes on listening after its last reading.
const LISTEN_ON_FOR_MS: u64 = 2 * ON_TIME_MS;
/// A sender that is later than this is itself the limit.
const MOST_LAG_MS: u64 = 200;

#[derive(Serialize)]
pub struct Outcome {
    pub devices: u32,
    /// What each device has replayed with each new reading. Only the new ones are counted.
    pub replays: usize,
    pub offered_per_s: u64,
    pub acked_per_s: u64,
    /// The share of the offered readings that were acked within [`ON_TIME_MS`] of their sample.
    pub on_time: f64,
    /// The same for the readings of one second, where it was least.
    pub worst_second: f64,
    /// The feeders of which no reading was acked on time.
    pub starved_feeders: usize,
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
    /// By second of sampling: the readings that were offered, and those of them that were acked on time.
    seconds: Vec<[u64; 2]>,
    dropped_datagrams: u64,
    ack_ms: Histogram<u64>,
    lag_ms: Histogram<u64>,
}

impl Tally {
    fn new(counted_ms: &Range<u64>) -> Self {
        let histogram = || Histogram::new_with_max(3_600_000, 3).expect("the bounds are valid");
        let seconds = vec![[0; 2]; (counted_ms.end - counted_ms.start) as usize / 1000];
        Self { seconds, dropped_datagrams: 0, ack_ms: histogram(), lag_ms: histogram() }
    }

    fn add(&mut self, other: Self) {
        for (sum, [offered, on_time]) in self.seconds.iter_mut().zip(other.seconds) {
            *sum = [sum[0] + offered, sum[1] + on_time];
        }
        self.dropped_datagrams += other.dropped_datagrams;
        self.ack_ms += other.ack_ms;
        self.lag_ms += other.lag_ms;
    }
}

pub fn run(
    mut feeders: Vec<Feeder>,
    (devices, flood): (u32, Flood),
    clock: Clock,
    seconds: u64,
) -> Result<Outcome> {
    let first = Window::of_ms(clock.now_ms()).plus(1 + WARM_UP_WINDOWS).start_ms();
    let counted_ms = &(first..first + seconds * 1000);
    let share = feeders.len().div_ceil(std::thread::available_parallelism()?.get());
    let mut sum = Tally::new(counted_ms);
    std::thread::scope(|scope| {
        let spawn = |feeders| scope.spawn(move || drive(feeders, flood, clock, counted_ms));
        for thread in Vec::from_iter(feeders.chunks_mut(share).map(spawn)) {
            sum.add(thread.join().expect("a sender has panicked")?);
        }
        anyhow::Ok(())
    })?;
    let [offered, on_time] = [0, 1].map(|which| sum.seconds.iter().map(|it| it[which]).sum::<u64>());
    Ok(Outcome {
        devices,
        replays: flood.replays,
        offered_per_s: offered / seconds,
        acked_per_s: sum.ack_ms.len() / seconds,
        on_time: on_time as f64 / offered as f64,
        worst_second: sum
            .seconds
            .iter()
            .map(|[all, on_time]| *on_time as f64 / *all as f64)
            .fold(1.0, f64::min),
        starved_feeders: feeders.iter().filter(|feeder| feeder.is_starved()).count(),
        ack_p99_ms: sum.ack_ms.value_at_quantile(0.99),
        lag_p99_ms: sum.lag_ms.value_at_quantile(0.99),
        dropped_datagrams: sum.dropped_datagrams,
    })
}

/// One thread's part. Its feeders are numbered in a row, and take turns by the millisecond. Those of one turn send from
/// one socket, so that gateways see many sources.
fn drive(feeders: &mut [Feeder], flood: Flood, clock: Clock, counted_ms: &Range<u64>) -> Result<Tally> {
    let local = match feeders[0].gateway {
        SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
        SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
    };
    let sockets: Vec<_> = (0..SOURCES).map(|_| DeviceSocket::bind(local)).collect::<Result<_, _>>()?;
    let (mut tally, mut out, mut replies) = (Tally::new(counted_ms), Outgoing::default(), RecvBatch::new(8));
    let second_of = |ms: u64| counted_ms.contains(&ms).then(|| ((ms - counted_ms.start) / 1000) as usize);
    let mut turn_ms = counted_ms.start - WARM_UP_WINDOWS * WINDOW_MS;
    while turn_ms < counted_ms.end || clock.now_ms() < counted_ms.end + LISTEN_ON_FOR_MS {
        let mut has_more = false;
        for socket in &sockets {
            socket.recv(&mut replies);
            has_more |= replies.is_full();
            let now_ms = clock.now_ms();
            for (kind, frame) in replies.iter().flat_map(|(_, datagram)| frames(datagram).flatten()) {
                take_reply(feeders, kind, frame, |sampled_ms| {
                    let Some(second) = second_of(sampled_ms) else { return false };
                    let ack_ms = now_ms.saturating_sub(sampled_ms);
                    tally.ack_ms.saturating_record(ack_ms);
                    tally.seconds[second][1] += u64::from(ack_ms <= ON_TIME_MS);
                    ack_ms <= ON_TIME_MS
                });
            }
        }
        match clock.now_ms().checked_sub(turn_ms + BUNDLE_MS).filter(|_| turn_ms < counted_ms.end) {
            _ if has_more => {}
            Some(lag_ms) => {
                let socket = &sockets[(turn_ms % SOURCES) as usize];
                let sent = send_turn(feeders, turn_ms, flood, (socket, &mut out));
                if let Some(second) = second_of(turn_ms) {
                    tally.seconds[second][0] += sent;
                    tally.lag_ms.saturating_record(lag_ms);
                }
                turn_ms += 1;
            }
            None => std::thread::sleep(Duration::from_micros(500)),
        }
    }
    Ok(Tally { dropped_datagrams: sockets.iter().map(DeviceSocket::kernel_drops).sum(), ..tally })
}

/// The feeders whose turn it is send the stretch of [`BUNDLE_MS`] in which the turn lies. Returns its new readings.
fn send_turn(
    feeders: &mut [Feeder],
    turn_ms: u64,
    flood: Flood,
    (socket, out): (&DeviceSocket, &mut Outgoing),
) -> u64 {
    let (phase, mut sent) = ((turn_ms % WINDOW_MS / BUNDLE_MS * BUNDLE_MS) as u8, 0);
    let first = (turn_ms + BUNDLE_MS - u64::from(feeders[0].id) % BUNDLE_MS) % BUNDLE_MS;
    for feeder in feeders.iter_mut().skip(first as usize).step_by(BUNDLE_MS as usize) {
        sent += feeder.sample(Window::of_ms(turn_ms), phase..phase + BUNDLE_MS as u8, flood, out);
        socket.send(&mut out.frames);
        socket.send(&mut out.repeats);
    }
    sent
}

/// `saved` takes a reading's sample time, and says whether its ack counts and is on time.
fn take_reply(feeders: &mut [Feeder], kind: Kind, frame: &[u8], mut saved: impl FnMut(u64) -> bool) {
    let Some(seat) = kind.seat(frame) else { return };
    match (kind, feeders.get_mut(usize::from(seat.feeder.wrapping_sub(feeders[0].id)))) {
        (Kind::Ack, Some(feeder)) => {
            let mut is_served = false;
            feeder.on_ack(seat.index, frame, |sampled_ms| is_served |= saved(sampled_ms));
            feeder.is_served |= is_served;
        }
        (Kind::Route, Some(feeder)) => feeder.on_route(seat.index, frame),
        _ => {}
    }
}
