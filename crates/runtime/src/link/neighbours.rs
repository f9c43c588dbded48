//! Whether gateways reach each other. Their copies show that only for those that are paired, and a rolling restart
//! must know whether another pair would work.

use std::sync::Arc;
use std::time::{Duration, Instant};

use nordlicht_core::message::member::{MemberMessage, Report};
use nordlicht_core::{Message, NodeId, Role, lock};

use super::Links;

/// To each side, in the ring of their numbers. So up to five gateways all greet each other, and more cost no more.
const REACH: usize = 2;
const EVERY: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct Greetings {
    sent: Option<Instant>,
    pub heard: Option<Instant>,
}

impl Links {
    /// A gateway calls it for each report. It returns its neighbours, and whether it hears each.
    pub fn greet_neighbours(self: &Arc<Self>) -> Box<[(u16, bool)]> {
        let (mut peers, now, mut due) = (lock(&self.peers), Instant::now(), Vec::new());
        let is_within =
            |at: Option<Instant>, span| at.is_some_and(|at| now.saturating_duration_since(at) < span);
        let gateways = peers.iter().filter(|(id, peer)| id.role == Role::Gateway && peer.listed);
        let neighbours = neighbours(self.me, &Vec::from_iter(gateways.map(|(id, _)| *id)));
        let heard = peers.iter_mut().filter(|(id, _)| neighbours.contains(id)).map(|(id, peer)| {
            if !is_within(peer.greetings.sent, EVERY) {
                peer.greetings.sent = Some(now);
                due.push(*id);
            }
            (id.index, is_within(peer.greetings.heard, Report::UNHEARD_AFTER))
        });
        let (heard, greeting) = (heard.collect(), Message::Member(MemberMessage::Greeting));
        drop(peers);
        self.send(due.into_iter().map(|to| (to, &greeting)));
        heard
    }
}

fn neighbours(me: NodeId, ring: &[NodeId]) -> Vec<NodeId> {
    let Some(mine) = ring.iter().position(|it| *it == me) else { return Vec::new() };
    let is_near = |apart: usize| (1..=REACH).contains(&apart.min(ring.len() - apart));
    (0..ring.len()).filter(|place| is_near(place.abs_diff(mine))).map(|place| ring[place]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn neighbours_are_mutual_and_at_most_four() {
        for count in 1..12 {
            let ring = Vec::from_iter((0..count).map(|it| Role::Gateway.node(3 * it)));
            for &me in &ring {
                let mine = neighbours(me, &ring);
                assert_eq!(mine.len(), (ring.len() - 1).min(4));
                assert!(mine.iter().all(|other| neighbours(*other, &ring).contains(&me)));
            }
        }
    }
}
