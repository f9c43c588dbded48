//! The commands that wait for their fan-out.

use std::collections::VecDeque;
use std::net::SocketAddr;

use nordlicht_core::Mono;
use nordlicht_wire::CommandHead;
use rustc_hash::FxHashSet;

use crate::Directory;

/// Beyond this the oldest is dropped. A command replaces its predecessor, so only as many regions fill it.
const MAX_WAITING: usize = 256;
/// Copies sent between two looks for a newer command.
const BATCH: usize = 64;

/// `T` is whatever its owner needs to send a command.
pub struct CommandQueue<T>(VecDeque<(CommandHead, T)>);

impl<T> Default for CommandQueue<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> CommandQueue<T> {
    /// Replaces what this command supersedes, and says whether another had to be dropped.
    ///
    /// One that seems superseded itself is queued too: without a key, a forged fence looks like a true one.
    pub fn push(&mut self, head: CommandHead, item: T) -> bool {
        self.0.retain(|(old, _)| !supersedes(&head, old));
        self.append(head, item)
    }

    fn append(&mut self, head: CommandHead, item: T) -> bool {
        let overflows = self.0.len() == MAX_WAITING && self.pop().is_some();
        self.0.push_back((head, item));
        overflows
    }

    pub fn pop(&mut self) -> Option<T> {
        self.0.pop_front().map(|(_, item)| item)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

fn supersedes(new: &CommandHead, old: &CommandHead) -> bool {
    let feeders = |head: &CommandHead| (head.region, head.first_feeder, head.last_feeder);
    feeders(old) == feeders(new) && old.fence <= new.fence
}

/// A command, and the listeners that it has yet to reach.
struct Copies {
    signed: Vec<u8>,
    listeners: Vec<SocketAddr>,
}

impl CommandQueue<Copies> {
    /// Listeners that still wait for an older command keep their places, and get this one. So commands may come faster
    /// than they can be sent, and starve nobody. Says whether another had to be dropped.
    fn owe(&mut self, head: CommandHead, signed: &[u8], mut listeners: Vec<SocketAddr>) -> bool {
        for (old, copies) in self.0.iter_mut().filter(|(old, _)| supersedes(&head, old)) {
            (*old, copies.signed) = (head, signed.to_vec());
            let waiting = FxHashSet::from_iter(&copies.listeners);
            listeners.retain(|it| !waiting.contains(it));
        }
        if let Some((_, last)) = self.0.back_mut().filter(|(old, _)| supersedes(&head, old)) {
            last.listeners.append(&mut listeners);
        }
        !listeners.is_empty() && self.append(head, Copies { signed: signed.to_vec(), listeners })
    }
}

/// The copies for the links that a command may be for, and then those for the others, since headers can be false or old.
#[derive(Default)]
pub struct FanOuts([CommandQueue<Copies>; 2]);

impl FanOuts {
    /// Takes a command from a relay, and says whether another had to be dropped before it reached its own links.
    pub fn on_command(&mut self, now: Mono, directory: &mut Directory, signed: &[u8]) -> bool {
        let Some(head) = directory.fan_out.admit(signed) else { return false };
        let [own, others] = directory.listeners(now, &head);
        self.0[1].owe(head, signed, others);
        self.0[0].owe(head, signed, own)
    }

    pub fn send_batch(&mut self, send: impl FnOnce(&[u8], &[SocketAddr])) {
        let CommandQueue(queue) = &mut self.0[usize::from(!self.is_urgent())];
        let Some((_, Copies { signed, listeners })) = queue.front_mut() else { return };
        send(signed, listeners.drain(..listeners.len().min(BATCH)).as_slice());
        queue.pop_front_if(|(_, copies)| copies.listeners.is_empty());
    }

    /// Whether a link may be waiting for a command of its own.
    pub fn is_urgent(&self) -> bool {
        !self.0[0].is_empty()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(CommandQueue::is_empty)
    }
}

#[cfg(test)]
mod tests {
    use nordlicht_wire::{
        Command, FeederRegion, Fence, Join, Key, Kind, MAX_DATAGRAM, Seat, Servers, SigningKey,
    };

    use super::*;

    fn head(first_feeder: u16, seq: u64) -> CommandHead {
        let fence = Fence { seq, ..Fence::default() };
        CommandHead { first_feeder, last_feeder: first_feeder, fence, ..CommandHead::default() }
    }

    #[test]
    fn a_command_replaces_only_older_ones_for_the_same_feeders() {
        let mut queue = CommandQueue::default();
        for (feeder, seq) in [(0, 1), (1, 2), (0, 4), (0, 3)] {
            assert!(!queue.push(head(feeder, seq), seq));
        }
        assert_eq!(Vec::from_iter(std::iter::from_fn(|| queue.pop())), [2, 4, 3]);
        assert_eq!(
            (0..MAX_WAITING as u16 + 2).filter(|&feeder| queue.push(head(feeder, 9), feeder.into())).count(),
            2
        );
        assert_eq!(queue.pop(), Some(2));
    }

    #[test]
    fn a_newer_command_cuts_a_fan_out_short_and_the_second_relays_copy_does_not() {
        let (mut queue, mut directory, mut sent) = (FanOuts::default(), Directory::default(), Vec::new());
        for port in 0..150 {
            directory.on_frame(Mono(0), ([127, 0, 0, 1], port).into(), Kind::Vote, &[]).unwrap();
        }
        for seq in [1, 2, 2, 2, 2] {
            let (key, buffer) = (SigningKey::from_bytes(&[1; 32]), &mut [0; MAX_DATAGRAM]);
            queue.on_command(
                Mono(0),
                &mut directory,
                Command::sign(&head(0, seq), &[], &[], &[], &key, buffer),
            );
            queue.send_batch(|signed, to| {
                sent.push((Command::parse(signed).unwrap().head.fence.seq, to.len()))
            });
        }
        assert_eq!(sent, [(1, 64), (2, 64), (2, 64), (2, 22)]);
    }

    #[test]
    fn commands_that_come_faster_than_they_can_be_sent_reach_every_link_in_turn() {
        let (mut queue, mut directory, mut newest) =
            (FanOuts::default(), Directory::default(), [[0; 300]; 2]);
        for port in 0..300 {
            directory.on_frame(Mono(0), ([127, 0, 0, 1], port).into(), Kind::Vote, &[]).unwrap();
        }
        for seq in 1..100 {
            let (key, buffer) = (SigningKey::from_bytes(&[1; 32]), &mut [0; MAX_DATAGRAM]);
            let head = CommandHead { region: seq as u16 % 2, ..head(0, seq) };
            queue.on_command(Mono(0), &mut directory, Command::sign(&head, &[], &[], &[], &key, buffer));
            queue.send_batch(|signed, to| {
                let CommandHead { region, fence, .. } = Command::parse(signed).unwrap().head;
                assert!(fence.seq + 1 >= seq, "only each region's newest command is sent");
                to.iter().for_each(|link| newest[usize::from(region)][usize::from(link.port())] = seq);
            });
            assert!(newest.as_flattened().iter().all(|served| seq - served <= 20), "at command {seq}");
        }
    }

    #[test]
    fn with_many_regions_every_link_gets_its_own_command_before_any_gets_another() {
        let (mut queue, mut directory) = (FanOuts::default(), Directory::default());
        directory.regions = crate::Regions::new(&Vec::from_iter(0..12));
        for port in 0..1200 {
            let seat = Seat { feeder: port % 12, index: port.into() };
            let join = Join { seat, servers: Servers::Gateways, boot: 1, counter: 1 }.seal(&Key([0; 16]));
            directory.on_frame(Mono(0), ([127, 0, 0, 1], port).into(), Kind::Join, &join).unwrap();
            directory.regions.on_answer(FeederRegion { feeder: seat.feeder, region: Some(seat.feeder) });
        }
        // Both relays bring each region's command.
        for region in (0..12).chain(0..12) {
            let head = CommandHead { region, last_feeder: 11, ..head(0, 1) };
            let (key, buffer) = (SigningKey::from_bytes(&[1; 32]), &mut [0; MAX_DATAGRAM]);
            assert!(!queue.on_command(
                Mono(0),
                &mut directory,
                Command::sign(&head, &[], &[], &[], &key, buffer)
            ));
        }
        let mut is_own = Vec::new();
        while !queue.is_empty() {
            queue.send_batch(|signed, to| {
                let region = Command::parse(signed).unwrap().head.region;
                is_own.extend(to.iter().map(|link| link.port() % 12 == region));
            });
        }
        assert!(is_own == [vec![true; 1200], vec![false; 11 * 1200]].concat());
    }
}
