//! The gateways that wait for excerpts of the registers.
//!
//! Each has one place in a queue, and all share one budget. So a relay's work for gateways is bounded, however many of
//! them restart or ask too often, and one that is dead or slow costs nothing.

use std::collections::VecDeque;

use nordlicht_core::message::census::Ask;
use nordlicht_core::{Mono, NodeId};

/// The places of the logs that all gateways together may read. That is over twice the hellos that a relay takes.
const PLACES_PER_MS: usize = 400;
/// Hellos wait while excerpts are made, so no more are read in one go.
const PLACES_AT_ONCE: usize = 4096;

pub struct Request {
    pub gateway: NodeId,
    pub asked: Mono,
    pub feeders: Vec<Ask>,
}

#[derive(Default)]
pub struct Readers {
    waiting: VecDeque<Request>,
    /// How many places may be read, as of `refilled`.
    budget: usize,
    refilled: Mono,
}

impl Readers {
    /// A gateway that is waiting already keeps its place, with the new request.
    pub fn add(&mut self, request: Request) {
        match self.waiting.iter_mut().find(|it| it.gateway == request.gateway) {
            Some(earlier) => *earlier = request,
            None => self.waiting.push_back(request),
        }
    }

    /// Answers requests in their order. `answer` takes what it reads from the room that it is given.
    pub fn serve(&mut self, now: Mono, mut answer: impl FnMut(Request, &mut usize)) {
        let elapsed_us = now.since(std::mem::replace(&mut self.refilled, now)).as_micros() as usize;
        self.budget = PLACES_AT_ONCE.min(self.budget + elapsed_us * PLACES_PER_MS / 1000);
        // With less room than this, an answer would hardly be worth its message.
        while self.budget >= PLACES_AT_ONCE / 2
            && let Some(request) = self.waiting.pop_front()
        {
            let feeders = request.feeders.len();
            answer(request, &mut self.budget);
            self.budget = self.budget.saturating_sub(feeders);
        }
    }
}
