//! Sealing and opening the urgent lane's datagrams.
//!
//! ```text
//! kind:1  generation:2  sender:3  session:8  counter:8  ciphertext  tag:16
//! ```
//!
//! The cipher is AEGIS-128L, under a key for each ordered pair of nodes. The nonce is the session, drawn at
//! each start, and the counter. So there is no handshake, and nothing to save.

use std::collections::VecDeque;
use std::sync::Arc;

use aegis::aegis128l::Aegis128L;
use nordlicht_core::NodeId;
use rustc_hash::FxHashMap;

use super::tls::VERSION;
use super::{id_bytes, id_from_bytes};
use crate::config::LinkSecrets;
use crate::random;

/// The two kinds. A coordinator or controller has a socket for each, and is woken only by the first.
pub const WAKES: u8 = 1;
const WAITS: u8 = 2;
const HEADER: usize = 22;
const NONCE_AT: usize = 6;
const TAG: usize = 16;
/// The starts of one peer whose datagrams can't be replayed. Only whoever has its key can add one, of about 100 bytes.
const SESSIONS: usize = 1 << 18;

/// A message of another link version might decode as something else, so it must not open.
fn key(secrets: &LinkSecrets, generation: u16, peer: NodeId, sender: NodeId) -> Option<[u8; 16]> {
    let keys = secrets.accepts.iter().find(|keys| keys.generation == generation)?;
    keys.pair_key(peer).derive(format_args!("{VERSION} from {sender}")).0.first_chunk().copied()
}

fn cipher(key: &[u8; 16], header: &[u8]) -> Aegis128L<TAG> {
    Aegis128L::new(key, header[NONCE_AT..].try_into().expect("a header ends in the nonce"))
}

pub struct Sealer {
    me: NodeId,
    secrets: Arc<LinkSecrets>,
    session: [u8; 8],
    /// Each peer's key and last counter. Entries are never removed, or a counter would repeat.
    peers: FxHashMap<NodeId, ([u8; 16], u64)>,
    datagram: Vec<u8>,
}

impl Sealer {
    pub fn new(me: NodeId, secrets: LinkSecrets) -> Self {
        Self {
            me,
            secrets: secrets.into(),
            session: random(),
            peers: FxHashMap::default(),
            datagram: Vec::new(),
        }
    }

    pub fn opener(&self) -> Opener {
        Opener { secrets: self.secrets.clone(), peers: FxHashMap::default(), plain: Vec::new() }
    }

    /// Gives the opener this one's keys. It goes on refusing replays under those that stay.
    pub fn update(&self, opener: &mut Opener) {
        opener.secrets = self.secrets.clone();
        opener
            .peers
            .retain(|&(from, generation), it| key(&self.secrets, generation, from, from) == Some(it.key));
    }

    /// The generation of keys that the node speaks, and how many it accepts.
    pub fn generations(&self) -> (u16, usize) {
        (self.secrets.speaks, self.secrets.accepts.len())
    }

    pub fn seal(&mut self, to: NodeId, plain: &[u8], can_wait: bool) -> &[u8] {
        let kind = if can_wait { WAITS } else { WAKES };
        let Self { me, secrets, session, peers, datagram } = self;
        let (key, counter) = peers.entry(to).or_insert_with(|| {
            (key(secrets, secrets.speaks, to, *me).expect("a node accepts what it speaks"), 0)
        });
        *counter += 1;
        datagram.clear();
        let (generation, counter) = (secrets.speaks.to_le_bytes(), counter.to_le_bytes());
        for part in [&[kind][..], &generation, &id_bytes(*me), session, &counter, plain] {
            datagram.extend_from_slice(part);
        }
        let (header, body) = datagram.split_at_mut(HEADER);
        let tag = cipher(key, header).encrypt_in_place(body, header);
        datagram.extend_from_slice(&tag);
        datagram
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Refused {
    Forged,
    Replayed,
}

pub struct Opener {
    secrets: Arc<LinkSecrets>,
    /// Only an authentic datagram adds an entry.
    peers: FxHashMap<(NodeId, u16), Heard>,
    plain: Vec<u8>,
}

struct Heard {
    key: [u8; 16],
    /// One for each kind, since any number of those that wait may be overtaken by one that wakes.
    sessions: FxHashMap<[u8; 8], [Session; 2]>,
    /// In the order in which they were first heard, which no replay changes.
    starts: VecDeque<[u8; 8]>,
}

#[derive(Default)]
struct Session {
    highest: u64,
    /// Bit `n` is set if `highest - n` has come.
    seen: u128,
}

impl Opener {
    pub fn open(&mut self, datagram: &[u8]) -> Result<(NodeId, &[u8]), Refused> {
        let (header, rest) = datagram.split_first_chunk::<HEADER>().ok_or(Refused::Forged)?;
        let (body, tag) = rest.split_last_chunk::<TAG>().ok_or(Refused::Forged)?;
        let [kind @ (WAKES | WAITS), low, high, role, index_low, index_high, nonce @ ..] = *header else {
            return Err(Refused::Forged);
        };
        let from = id_from_bytes([role, index_low, index_high]).ok_or(Refused::Forged)?;
        let generation = u16::from_le_bytes([low, high]);
        let known = self.peers.get(&(from, generation)).map(|heard| heard.key);
        let key = known.or_else(|| key(&self.secrets, generation, from, from)).ok_or(Refused::Forged)?;
        self.plain.clear();
        self.plain.extend_from_slice(body);
        cipher(&key, header).decrypt_in_place(&mut self.plain, tag, header).map_err(|_| Refused::Forged)?;

        let heard = self.peers.entry((from, generation)).or_insert_with(|| Heard {
            key,
            sessions: FxHashMap::default(),
            starts: VecDeque::new(),
        });
        let ([session, counter], _) = nonce.as_chunks::<8>() else { unreachable!("a nonce has 16 bytes") };
        let fresh = heard.session(*session)[usize::from(kind == WAITS)].is_new(u64::from_le_bytes(*counter));
        if fresh { Ok((from, &self.plain)) } else { Err(Refused::Replayed) }
    }
}

impl Heard {
    fn session(&mut self, id: [u8; 8]) -> &mut [Session; 2] {
        if !self.sessions.contains_key(&id) {
            self.starts.push_back(id);
            if self.starts.len() > SESSIONS {
                self.starts.pop_front().and_then(|oldest| self.sessions.remove(&oldest));
            }
        }
        self.sessions.entry(id).or_default()
    }
}

impl Session {
    /// Notes the counter. One that 128 others have overtaken counts as a replay.
    fn is_new(&mut self, counter: u64) -> bool {
        let shifted = |bits: u128, by: u64| bits.unbounded_shl(by.min(128) as u32);
        if counter > self.highest {
            self.seen = shifted(self.seen, counter - self.highest);
            self.highest = counter;
        }
        let unseen = shifted(1, self.highest - counter) & !self.seen;
        self.seen |= unseen;
        unseen != 0
    }
}
