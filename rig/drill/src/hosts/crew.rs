//! What the hosts of one drill tell each other: readiness, the start time, resolved selectors and the time.
//!
//! Every other host probes the first, which answers. Both datagrams carry whole states, so any may be lost.

use std::collections::BTreeMap;
use std::net::{SocketAddr, UdpSocket};
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nordlicht_record::{Host, Micros};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::clock::Offset;
use crate::now;
use crate::play::Resolved;
use crate::rig::Interrupt;

const PROBE_EVERY: Duration = Duration::from_millis(20);
/// Hosts are started by hand, in any order.
const MEET_LIMIT: Duration = Duration::from_secs(600);

/// How far one host has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Starting,
    /// Its gateways have their unsealed readings.
    Written,
    Steady,
    Drained,
    /// Its simulator has completed its record.
    Finished,
    /// It has read its simulator's feeders back from storage.
    ReadBack,
    /// It has seen the drill's end, and needs no more answers.
    Left,
    Failed,
}

/// How far the first host lets the drill go.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cue {
    #[default]
    WarmUp,
    /// The servers are ready for devices.
    Attach,
    Play,
    Finish,
    ReadBack,
    Leave,
    Abandon,
}

#[derive(Serialize, Deserialize)]
struct Probe {
    host: usize,
    sent: Micros,
    stage: Stage,
    /// How many resolved faults it has.
    resolved: usize,
}

#[derive(Serialize, Deserialize)]
struct Answer {
    host: usize,
    probe_sent: Micros,
    answered: Micros,
    cue: Cue,
    zero: Option<Micros>,
    wall_step_us: Option<i64>,
    /// The next resolved fault: its place in the order of resolving, its index and its target.
    resolved: Option<(usize, usize, Resolved)>,
}

#[derive(Default)]
struct State {
    stages: BTreeMap<usize, Stage>,
    cue: Cue,
    /// On the first host's clock.
    zero: Option<Micros>,
    wall_step_us: Option<i64>,
    resolved: Vec<(usize, Resolved)>,
    offset: Offset,
    answered_at: Option<Micros>,
}

/// One host's end. A drill on one machine has a crew of one, with no socket.
pub struct Crew {
    me: usize,
    state: Arc<Mutex<State>>,
}

impl Crew {
    pub fn alone() -> Self {
        Self { me: 0, state: Arc::default() }
    }

    pub fn join(me: usize, first: SocketAddr, own: SocketAddr, key: [u8; 32]) -> Result<Self> {
        let socket = UdpSocket::bind(own).with_context(|| format!("cannot listen on {own}"))?;
        socket.set_read_timeout(Some(PROBE_EVERY))?;
        let crew = Self { me, state: Arc::default() };
        let line = Line { socket, key, state: Arc::downgrade(&crew.state), buffer: vec![0; 1 << 16] };
        std::thread::spawn(move || if me == 0 { line.answer() } else { line.probe(me, first) });
        Ok(crew)
    }

    /// Waits for the first host's answer, and returns how far the drill has come.
    pub fn meet(&self, interrupt: &Interrupt) -> Result<Cue> {
        let since = Instant::now();
        while self.answered_at().is_none() {
            ensure!(
                since.elapsed() < MEET_LIMIT && interrupt.signal().is_none(),
                "the first host has not answered"
            );
            std::thread::sleep(PROBE_EVERY);
        }
        Ok(self.cue())
    }

    pub fn is_first(&self) -> bool {
        self.me == 0
    }

    pub fn reach(&self, stage: Stage) {
        self.state().stages.insert(self.me, stage);
    }

    /// Only the first host hears of the others.
    pub fn stage(&self, host: usize) -> Stage {
        self.state().stages.get(&host).copied().unwrap_or_default()
    }

    pub fn give(&self, cue: Cue) {
        self.state().cue = cue;
    }

    pub fn cue(&self) -> Cue {
        self.state().cue
    }

    pub fn step_wall_clocks(&self, by_us: i64) {
        self.state().wall_step_us = Some(by_us);
    }

    /// What all servers add to their wall clocks, once the first host has said.
    pub fn wall_step_us(&self) -> Option<i64> {
        self.state().wall_step_us
    }

    pub fn start_at(&self, zero: Micros) {
        let mut state = self.state();
        (state.zero, state.cue) = (Some(zero), Cue::Play);
    }

    /// Time 0 on this host's clock, once it is known. It doesn't change after that, but its error may.
    pub fn zero(&self) -> Option<Host> {
        let mut state = self.state();
        let zero = state.zero?;
        let (offset, error_us) = if self.is_first() { (0, 0) } else { state.offset.fix()? };
        Some(Host { zero_us: zero - offset, error_us })
    }

    pub fn publish(&self, fault: usize, resolved: Resolved) {
        self.state().resolved.push((fault, resolved));
    }

    pub fn resolved(&self, fault: usize) -> Option<Resolved> {
        self.state().resolved.iter().find(|entry| entry.0 == fault).map(|entry| entry.1.clone())
    }

    /// When the first host last answered this one.
    pub fn answered_at(&self) -> Option<Micros> {
        self.state().answered_at
    }

    fn state(&self) -> MutexGuard<'_, State> {
        lock(&self.state)
    }
}

fn lock(state: &Mutex<State>) -> MutexGuard<'_, State> {
    state.lock().expect("nothing panics while it holds the crew's state")
}

/// The socket's thread. It ends with the [`Crew`].
struct Line {
    socket: UdpSocket,
    key: [u8; 32],
    state: Weak<Mutex<State>>,
    buffer: Vec<u8>,
}

impl Line {
    fn answer(mut self) {
        while let Some(state) = self.state.upgrade() {
            let Some((probe, from)) = self.receive::<Probe>(b"probe") else { continue };
            let mut state = lock(&state);
            let stage = state.stages.entry(probe.host).or_default();
            *stage = probe.stage.max(*stage);
            let resolved = state
                .resolved
                .get(probe.resolved)
                .map(|(fault, target)| (probe.resolved, *fault, target.clone()));
            let answer = Answer {
                host: probe.host,
                probe_sent: probe.sent,
                answered: now(),
                cue: state.cue,
                zero: state.zero,
                wall_step_us: state.wall_step_us,
                resolved,
            };
            self.send(b"answer", &answer, from);
        }
    }

    fn probe(mut self, host: usize, first: SocketAddr) {
        while let Some(state) = self.state.upgrade() {
            let sent = now();
            let probe = {
                let state = lock(&state);
                Probe {
                    host,
                    sent,
                    stage: state.stages.get(&host).copied().unwrap_or_default(),
                    resolved: state.resolved.len(),
                }
            };
            self.send(b"probe", &probe, first);
            // An answer may take longer than the time between probes, so any that comes is taken.
            while now() - sent < PROBE_EVERY.as_micros() as Micros {
                let Some((answer, _)) =
                    self.receive::<Answer>(b"answer").filter(|(answer, _)| answer.host == host)
                else {
                    continue;
                };
                let (received, mut state) = (now(), lock(&state));
                state.offset.observe(answer.probe_sent, answer.answered, received);
                state.answered_at = Some(received);
                state.cue = answer.cue.max(state.cue);
                state.zero = state.zero.or(answer.zero);
                state.wall_step_us = state.wall_step_us.or(answer.wall_step_us);
                if let Some((_, fault, target)) =
                    answer.resolved.filter(|next| next.0 == state.resolved.len())
                {
                    state.resolved.push((fault, target));
                    break;
                }
            }
        }
    }

    fn send(&self, kind: &[u8], message: &impl Serialize, to: SocketAddr) {
        // A datagram that can't be sent is as one that was lost: the next probe repeats it.
        let _ = self.socket.send_to(&seal(&self.key, kind, message), to);
    }

    fn receive<T: DeserializeOwned>(&mut self, kind: &[u8]) -> Option<(T, SocketAddr)> {
        let (length, from) = self.socket.recv_from(&mut self.buffer).ok()?;
        Some((open(&self.key, kind, &self.buffer[..length])?, from))
    }
}

fn tag(key: &[u8; 32], kind: &[u8], body: &[u8]) -> blake3::Hash {
    blake3::Hasher::new_keyed(key).update(kind).update(body).finalize()
}

fn seal(key: &[u8; 32], kind: &[u8], message: &impl Serialize) -> Vec<u8> {
    let body = postcard::to_stdvec(message).expect("these types always encode");
    [tag(key, kind, &body).as_bytes(), &body[..]].concat()
}

fn open<T: DeserializeOwned>(key: &[u8; 32], kind: &[u8], datagram: &[u8]) -> Option<T> {
    let (claimed, body) = datagram.split_first_chunk::<32>()?;
    (tag(key, kind, body) == *claimed).then(|| postcard::from_bytes(body).ok())?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_drills_own_key_opens_a_datagram() {
        let datagram = seal(&[1; 32], b"probe", &7u32);
        assert_eq!(open(&[1; 32], b"probe", &datagram), Some(7u32));
        assert_eq!(open::<u32>(&[2; 32], b"probe", &datagram), None);
        assert_eq!(open::<u32>(&[1; 32], b"answer", &datagram), None);
    }

    proptest::proptest! {
        #[test]
        fn garbage_is_no_answer(datagram: Vec<u8>) {
            proptest::prop_assert!(open::<Answer>(&[1; 32], b"answer", &datagram).is_none());
        }
    }
}
