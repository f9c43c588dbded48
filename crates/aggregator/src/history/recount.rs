//! Has the gateways count again, from their logs, each chunk that left memory without being final.
//!
//! That happens in an outage of over ten minutes. All gateways are asked, whichever feeders they hold now, and the
//! highest revision stands. So one good copy is enough. A chunk's number is also that of the gateways' span.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use nordlicht_core::message::history::Recounted;
use nordlicht_core::message::query::QueryMessage;
use nordlicht_core::{ClusterMap, Message, Mono, NodeId, NodeState, Outbox, Role};
use nordlicht_wire::Window;

use crate::chunk::{Chunk, ChunkKey, Grade};
use crate::recent::{FINAL_WINDOWS, KEPT_WINDOWS};
use crate::reply::Step;

const FIRST_PATIENCE: Duration = Duration::from_millis(500);
const LONGEST_PATIENCE: Duration = Duration::from_secs(8);
/// After a start, what is not final is refused for at most this long. Gateways of 0.2.0 never answer.
const AWAITED_FOR: Duration = Duration::from_secs(30);
/// The gateways rest this many times as long as they took, so that the work costs live readings little.
const REST: u32 = 2;
const CHUNKS_PER_TICK: usize = 1000;

/// One chunk on its way from the gateways.
struct Count {
    chunk: Chunk,
    answered: BTreeSet<NodeId>,
    /// Those whose retention has left the span alone.
    whole: BTreeSet<NodeId>,
    /// No gateway holds anything from this chunk up to the one in hand.
    empty_from: u64,
    asked: Mono,
    /// Zero until they have been asked.
    patience: Duration,
    is_second_pass: bool,
}

#[derive(Default)]
pub struct Recount {
    gateways: BTreeSet<NodeId>,
    running: BTreeSet<NodeId>,
    /// The chunks that this round has yet to look at, from the end.
    round: Range<u64>,
    /// The next round takes the chunks from this one on.
    next_from: u64,
    /// The end of the newest round, and so of all.
    until: u64,
    count: Option<Count>,
    rest_until: Mono,
    awaited_until: Option<Mono>,
}

impl Recount {
    /// A gateway that returns may bring readings, and one that is removed is no longer missed.
    pub fn follow(&mut self, map: &ClusterMap) {
        let all = || map.with_role(Role::Gateway);
        let gateways = all().map(|(node, _)| node).collect();
        let running: BTreeSet<_> =
            all().filter(|(_, it)| it.state != NodeState::Down).map(|(node, _)| node).collect();
        if gateways != self.gateways || !running.is_subset(&self.running) {
            self.start_over();
        }
        (self.gateways, self.running) = (gateways, running);
    }

    pub fn start_over(&mut self) {
        self.next_from = 0;
    }

    /// Whether an earlier life of this aggregator may have shown more than history has so far.
    pub fn is_awaited(&self, now: Mono) -> bool {
        self.awaited_until.is_none_or(|until| now < until)
    }

    /// Whether the next tick has work that waits for nobody.
    pub fn is_busy(&self, now: Mono) -> bool {
        self.count.is_none() && !self.round.is_empty() && now >= self.rest_until
    }

    pub fn on_recounted(&mut self, from: NodeId, answer: &Recounted) {
        let Some(count) = self.count.as_mut().filter(|it| it.chunk.key.number == answer.span) else { return };
        let key = count.chunk.key;
        for new in answer.windows.iter().filter(|new| key.windows().contains(&new.window)) {
            Arc::make_mut(&mut count.chunk.rows[key.row_of(new.window)].1)
                .revise(new.feeder.into(), new.totals);
        }
        count.answered.insert(from);
        count.whole.extend(answer.is_whole.then_some(from));
        count.empty_from = count.empty_from.max(answer.empty_from);
    }

    /// Returns a chunk to save. Retention has removed all before `kept_from`.
    pub fn tick(
        &mut self,
        now: Mono,
        (kept_from, window): (Window, Window),
        is_final: impl Fn(ChunkKey) -> bool,
        out: &mut Outbox,
    ) -> Option<Chunk> {
        let number = |window| ChunkKey::containing(Step::Window, window).number;
        if self.round.is_empty() {
            // What is in memory gets its chance to become final there, and at a start nothing that old is.
            let age = if self.awaited_until.is_none() { FINAL_WINDOWS } else { KEPT_WINDOWS + 50 };
            self.until = self.until.max(number(window.minus(age)));
            self.round = std::mem::replace(&mut self.next_from, self.until)..self.until;
            self.awaited_until.get_or_insert(now + AWAITED_FOR);
        }
        self.round.start = self.round.start.max(number(kept_from));
        if self.is_busy(now) {
            let key = |number| ChunkKey { step: Step::Window, number };
            let open = self.round.by_ref().rev().take(CHUNKS_PER_TICK).map(key).find(|key| !is_final(*key));
            self.count = open.map(Count::new);
            self.round.end += u64::from(open.is_some());
        }
        let counted = self.count.take_if(|count| count.ask(now, &self.running, out));
        if let Some(count) = &counted {
            self.round.end = count.empty_from.min(count.chunk.key.number);
            self.rest_until = now + now.since(count.asked).min(LONGEST_PATIENCE) * REST;
        }
        if self.round.is_empty() && counted.is_none() {
            self.count = None;
            // Gateways may start later than this node.
            if self.next_from > 0 && self.gateways.len() <= self.running.len() + 1 {
                self.awaited_until = Some(Mono(0));
            }
        }
        counted?.graded(&self.gateways)
    }
}

impl Count {
    fn new(key: ChunkKey) -> Self {
        let (answered, whole, empty_from, asked, patience, is_second_pass) = Default::default();
        Self { chunk: Chunk::empty(key), answered, whole, empty_from, asked, patience, is_second_pass }
    }

    /// Asks those who owe an answer, when that is due. True once nobody does.
    fn ask(&mut self, now: Mono, running: &BTreeSet<NodeId>, out: &mut Outbox) -> bool {
        if running.is_subset(&self.answered) {
            if self.patience <= FIRST_PATIENCE || self.is_second_pass {
                return true;
            }
            // One was still passing readings on, so those who answered before it may have more now.
            (self.answered, self.patience, self.is_second_pass) = (BTreeSet::new(), Duration::ZERO, true);
        }
        if now.since(self.asked) >= self.patience {
            (self.asked, self.patience) = (now, (self.patience * 2).clamp(FIRST_PATIENCE, LONGEST_PATIENCE));
            for gateway in running.difference(&self.answered) {
                out.send(*gateway, Message::Query(QueryMessage::Recount { span: self.chunk.key.number }));
            }
        }
        false
    }

    /// None without readings: the cluster may have been off.
    fn graded(mut self, gateways: &BTreeSet<NodeId>) -> Option<Chunk> {
        let grade = match gateways.difference(&self.whole).count() {
            0 => Grade::Final,
            1 => Grade::Open,
            _ => Grade::Stale,
        };
        self.chunk.rows.iter_mut().for_each(|row| row.0 = grade);
        Some(self.chunk).filter(|chunk| chunk.summary().readings > 0)
    }
}
