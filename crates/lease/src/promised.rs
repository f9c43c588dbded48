//! To whom a coordinator has promised each region lately, whether or not the claim won. A controller can sign only
//! while a majority's promises stand, so the command log needs no answer from it for any other time.

use std::collections::BTreeMap;
use std::time::Duration;

use nordlicht_core::message::lease::{Promises, Reply, Voters};
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_wire::{HORIZON_WINDOWS, RegionId, WINDOW_MS, Window};

use crate::{PROMISE, SIT_OUT};

/// How far a controller's cluster time may be from the coordinator's.
const SKEW_MS: u64 = 100;
const KEPT: Duration = Duration::from_millis(HORIZON_WINDOWS * WINDOW_MS);

pub struct Promised {
    /// It knows of every promise that has stood since then.
    since: Mono,
    voters: Option<u64>,
    /// By region and controller: when the last promise ends at the latest.
    ends: BTreeMap<(RegionId, u16), Mono>,
}

impl Promised {
    pub fn new(booted: Mono) -> Self {
        Self { since: booted + SIT_OUT, voters: None, ends: BTreeMap::new() }
    }

    pub fn on_reply(&mut self, now: Mono, controller: u16, reply: &Reply) {
        for answer in reply.answers.iter().filter(|answer| answer.granted) {
            self.ends.insert((answer.region, controller), now + PROMISE);
        }
    }

    /// What aggregators are told.
    pub fn tell(
        &mut self,
        now: Mono,
        time: ClusterTime,
        voters: &Voters,
        (map_version, mapped_from): (u64, Window),
    ) -> Promises {
        // A majority of these voters need not have had a part in the leases of others.
        if self.voters.replace(voters.version) != Some(voters.version) {
            self.since = self.since.max(now);
        }
        self.ends.retain(|_, end| now.since(*end) < KEPT);
        let after = |at: Mono| {
            let (ahead_ms, ago_ms) =
                (at.since(now).as_millis() as u64, now.since(at).min(KEPT).as_millis() as u64);
            Window::of_ms((time.ms() + ahead_ms + SKEW_MS).saturating_sub(ago_ms)).plus(1)
        };
        Promises {
            voters: voters.clone(),
            map_version,
            mapped_from,
            known: after(self.since)..Window::of_ms(time.ms().saturating_sub(SKEW_MS)),
            none_from: self.ends.iter().map(|(to, end)| (*to, after(*end))).collect(),
        }
    }
}
