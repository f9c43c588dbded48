//! The distinct commands that have reached a shard. Its devices share their parsing, and one check of each signature.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};

use nordlicht_device::Terms;
use nordlicht_wire::{Command, CommandHead, FeederId, Fence, VerifyingKey};

/// Commands kept at most. A held or replayed command that has been pushed out is lost.
const MAX_KEPT: usize = 200_000;
/// The copies of one command come within this many others. A later one is only kept and checked twice.
const RECENT: usize = 64;

pub type CommandId = u32;

self_cell::self_cell!(
    struct Bytes {
        owner: Box<[u8]>,
        #[covariant]
        dependent: Terms,
    }
);

pub struct Received {
    bytes: Bytes,
    pub at_us: u64,
    signed: OnceCell<bool>,
}

impl Received {
    #[inline(always)]
    pub fn terms(&self) -> &Terms<'_> {
        self.bytes.borrow_dependent()
    }

    #[inline]
    pub fn is_signed(&self, verifier: &Verifier) -> bool {
        *self.signed.get_or_init(|| verifier.is_signed(self))
    }
}

/// What a command tells the devices of one feeder to do. A renewal has the gist of the command before it.
#[derive(Clone, Copy, PartialEq)]
pub struct Gist(CommandHead, [i16; 2]);

impl Gist {
    pub fn of(command: &Command, feeder: FeederId) -> Self {
        let fence = Fence { seq: 0, ..command.head.fence };
        let orders = command.orders_for(feeder);
        // No meter can contradict a response of 0, whatever frequency it answers.
        let frequency_mhz = if command.head.response == 0 { 0 } else { command.head.frequency_mhz };
        Self(
            CommandHead { fence, frequency_mhz, estimate_mhz: 0, accept_us: 0, boost: 0, ..command.head },
            orders,
        )
    }

    /// Whether it changes nothing for a device that doesn't vote. A growing fleet's quota falls with most commands.
    pub fn renews(self, last: Self) -> bool {
        self.0.quota <= last.0.quota && Self(CommandHead { quota: last.0.quota, ..self.0 }, self.1) == last
    }
}

/// Checks signatures for all of a process's shards, and remembers the latest results.
pub struct Verifier {
    key: VerifyingKey,
    recent: Mutex<VecDeque<(Box<[u8]>, bool)>>,
}

impl Verifier {
    pub fn new(key: VerifyingKey) -> Self {
        Self { key, recent: Mutex::default() }
    }

    /// It never waits for another thread, which may be stalled.
    #[cold]
    fn is_signed(&self, received: &Received) -> bool {
        let bytes = received.bytes.borrow_owner();
        let look_up = |recent: MutexGuard<VecDeque<(Box<[u8]>, bool)>>| {
            recent.iter().find(|(known, _)| known == bytes).map(|&(_, signed)| signed)
        };
        self.recent.try_lock().ok().and_then(look_up).unwrap_or_else(|| {
            let signed = received.terms().command.verify(&self.key).is_ok();
            if let Ok(mut recent) = self.recent.try_lock() {
                recent.truncate(RECENT - 1);
                recent.push_front((bytes.clone(), signed));
            }
            signed
        })
    }
}

#[derive(Default)]
pub struct Commands {
    first: CommandId,
    kept: VecDeque<Received>,
    pub overflows: u64,
}

impl Commands {
    /// `None` if the bytes are no command.
    pub fn add(&mut self, now_us: u64, bytes: &[u8]) -> Option<CommandId> {
        let mut recent = self.kept.iter().rev().take(RECENT).map(|kept| &kept.bytes.borrow_owner()[..]);
        let back = recent.position(|kept| kept.last_chunk::<8>() == bytes.last_chunk() && kept == bytes);
        if back.is_none() {
            let bytes = Bytes::try_new(bytes.into(), |bytes| Command::parse(bytes).map(Terms::of)).ok()?;
            if self.kept.len() == MAX_KEPT {
                self.overflows += 1;
                self.drop_oldest();
            }
            self.kept.push_back(Received { bytes, at_us: now_us, signed: OnceCell::new() });
        }
        Some(self.first.wrapping_add((self.kept.len() - 1 - back.unwrap_or(0)) as CommandId))
    }

    #[inline]
    pub fn get(&self, id: CommandId) -> Option<&Received> {
        self.kept.get(id.wrapping_sub(self.first) as usize)
    }

    /// Oldest first.
    pub fn iter(&self) -> impl Iterator<Item = (CommandId, &Received)> {
        (0..).map(|index| self.first.wrapping_add(index)).zip(&self.kept)
    }

    pub fn forget_before(&mut self, us: u64) {
        while self.kept.front().is_some_and(|oldest| oldest.at_us < us) {
            self.drop_oldest();
        }
    }

    fn drop_oldest(&mut self) {
        self.kept.pop_front();
        self.first = self.first.wrapping_add(1);
    }
}
