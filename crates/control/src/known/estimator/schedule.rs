//! Whose votes are due when. A member is due at its seat's phase plus its usual delay, once its relay has reported.

use std::hash::BuildHasher;

use nordlicht_wire::phase_ms;
use rustc_hash::FxBuildHasher;

use super::members::Members;
use super::rule::Poll;
use super::{STALL_US, WINDOW_US};

/// A vote is missing once it is this much later than usual.
const JITTER_US: u64 = 1000;
/// Members up to this much slower than the region's median are equally quick, so that being first gains little.
const TIE_US: i32 = 2000;
/// The longest span of the quick members. Over a longer one, all members give more votes.
const QUICK_VOTES: usize = 200;

#[derive(Clone, Copy)]
struct Slot {
    /// Into each window.
    due_us: u32,
    delay_us: i32,
    row: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Voters {
    /// The quicker half of each feeder's members. So no feeder has more say for its links.
    Quick,
    All,
}

#[derive(Default)]
pub struct Schedule {
    /// By [`Voters`], each in the order in which they are due.
    slots: [Vec<Slot>; 2],
    pub median_delay_us: i32,
    /// By relay: how far it has reported.
    reported_us: Vec<u64>,
}

impl Schedule {
    pub fn members(&self) -> usize {
        self.slots[Voters::All as usize].len()
    }

    pub fn on_report(&mut self, relay: u16, until_us: u64) {
        self.reported_us.resize(self.reported_us.len().max(usize::from(relay) + 1), 0);
        self.reported_us[usize::from(relay)] = until_us;
    }

    /// Lists the members that were heard from `since_us` on. It must follow any move of the rows.
    pub fn rebuild(&mut self, members: &Members, since_us: u64) {
        let [quick, all] = &mut self.slots;
        all.clear();
        all.extend((0..).zip(&members.rows).filter(|(_, it)| it.sampled_us >= since_us).map(
            |(row, member)| {
                let delay_us = member.usual_delay_us();
                let due_us =
                    (i32::from(phase_ms(member.seat)) * 1000 + delay_us).rem_euclid(WINDOW_US as i32) as u32;
                Slot { due_us, delay_us, row }
            },
        ));
        let middle = all.len() / 2;
        if !all.is_empty() {
            self.median_delay_us = all.select_nth_unstable_by_key(middle, |slot| slot.delay_us).1.delay_us;
        }
        all.sort_by_cached_key(|slot| {
            let member = &members.rows[slot.row as usize];
            let lot = FxBuildHasher.hash_one((member.seat, member.rank)) as u16;
            (member.feeder, slot.delay_us.max(self.median_delay_us + TIE_US), lot)
        });
        quick.clear();
        let mut listed = 0;
        let feeder = |slot: &Slot| members.rows[slot.row as usize].feeder;
        for slots in all.chunk_by(|a, b| feeder(a) == feeder(b)) {
            listed += slots.len();
            quick.extend(&slots[..listed * crate::known::knob(1, 50) as usize / 100 - quick.len()]);
        }
        self.slots.iter_mut().for_each(|slots| slots.sort_unstable_by_key(|slot| slot.due_us));
    }

    /// Adds the votes that were due, from the newest back, for at most one window.
    pub fn poll(&self, voters: Voters, members: &Members, now_us: u64, poll: &mut Poll) {
        let slots = &self.slots[voters as usize];
        let reported = |relay: u16| self.reported_us.get(usize::from(relay)).copied().unwrap_or(0);
        // Every feeder has been reported by one of its relays up to `newest_us`, and by both up to `both_us`.
        let (mut newest_us, mut both_us) = (now_us, now_us);
        for [one, other] in members.feeders.iter().map(|feeder| feeder.relays.map(reported)) {
            if one.max(other) + STALL_US > now_us {
                (newest_us, both_us) = (newest_us.min(one.max(other)), both_us.min(one.min(other)));
            }
        }
        let (start_us, phase_us) = (newest_us + JITTER_US, ((newest_us + JITTER_US) % WINDOW_US) as u32);
        let (earlier, later) = slots.split_at(slots.partition_point(|slot| slot.due_us <= phase_us));
        let limit = if voters == Voters::Quick { QUICK_VOTES.min(slots.len()) } else { slots.len() };
        let mut span_ends = 1;
        for (listed, slot) in (1..=limit).zip(earlier.iter().rev().chain(later.iter().rev())) {
            let age_us =
                u64::from(phase_us + if slot.due_us > phase_us { WINDOW_US as u32 } else { 0 } - slot.due_us);
            let (due_us, member) = (start_us.saturating_sub(age_us), &members.rows[slot.row as usize]);
            let is_reported = due_us <= both_us + JITTER_US || {
                let [one, other] = members.feeders[usize::from(member.feeder)].relays;
                member.relay == if reported(one) >= reported(other) { one } else { other }
            };
            let behind_us =
                due_us.saturating_sub(member.sampled_us.saturating_add_signed(slot.delay_us.into()));
            if is_reported && !members.abstains(member) {
                if behind_us < WINDOW_US / 2 {
                    poll.add(Some(member.mhz));
                } else if behind_us <= WINDOW_US
                    && (2 * JITTER_US..2 * JITTER_US + STALL_US).contains(&age_us)
                {
                    poll.add(None);
                }
            }
            if listed == span_ends || listed == limit {
                let usual = slots.len() as f32 * age_us as f32 / WINDOW_US as f32;
                poll.end_span(due_us, listed as f32 / (usual + usual.sqrt() + 1.0));
                span_ends += 1 + listed / 32;
            }
        }
    }
}
