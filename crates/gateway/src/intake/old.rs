//! A feeder's old readings. They wait here for the [lane](crate::gateway), which takes many at a time. So the ledger's
//! bits stay in the cache, and each window gets one full plane.
//!
//! A frame is authenticated before it waits, so a forged one takes no room. Nothing else knows of a waiting reading: to the
//! ledger, the acks and the copy it is still on its way.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::ops::Range;

use nordlicht_store::{Block, Cell};
use nordlicht_wire::{Batch, Interval, MAX_AHEAD_MS, Reading, ReadingHead, Seat, SeatId, Stretch, WINDOW_MS};

use super::acks::{LiveBit, Note, note_printed};
use super::admission::{Admission, Wanted};
use super::readings::Taking;
use super::summaries::{Sum, print};
use super::turn::Turn;
use super::{Context, Intake, Sender, row};
use crate::counters::Counters;

/// What the lane asks of each feeder's queue.
#[derive(Clone, Copy, Default)]
pub struct Limits {
    /// Too many old readings wait, of all feeders together. Only a feeder in its turn may queue more than its ration.
    pub is_full: bool,
    /// The thread is behind with urgent work, so live readings may have grown old in its sockets.
    pub is_late: bool,
    /// No reading that was sampled before this has grown old there, so its device has sent it as an old one.
    pub resent_before_ms: u64,
    /// A step takes no further frame once it has so many readings.
    pub step: usize,
}

/// What is left of a frame's header, and where its readings are in the step.
struct Frame {
    from: SocketAddr,
    seat: SeatId,
    boot: u32,
    report: u8,
    cells: Range<u32>,
}

/// The readings that are taken together.
struct Step {
    frames: Vec<Frame>,
    cells: Vec<Cell>,
}

#[derive(Default)]
pub struct Old {
    steps: VecDeque<Step>,
    /// The readings in those, in all and by seat. The list is empty while none waits.
    queued: usize,
    by_seat: Vec<u16>,
    pub turn: Turn,
    pub taken: Taken,
}

/// What the lane has taken for the next commit. As with the intake's cells, the ledger has only its bits.
#[derive(Default)]
pub struct Taken {
    pub blocks: Vec<Block>,
    pub(super) notes: Vec<Note>,
    pub(super) sums: Vec<Sum>,
    pub readings: u64,
}

impl Old {
    pub fn queued(&self) -> usize {
        self.queued
    }

    /// Whether another frame of this seat may wait. The first half of the queue's limit is for any seat, and each has its
    /// own share beyond that. So a device that ignores its credit can't take its neighbours' room.
    #[inline]
    pub fn has_room(&self, seat: SeatId, seats: usize, lane: Limits) -> bool {
        if lane.is_full && !self.turn.is_under_way() {
            return self.queued < self.turn.ration();
        }
        let limit = self.turn.limit();
        let own = || self.by_seat.get(seat as usize).map_or(0, |count| usize::from(*count));
        2 * self.queued < limit || own() * seats < limit
    }

    /// The same for a frame that was sent live. While the thread is late, its readings cost less if they come again in a batch.
    #[inline]
    pub fn has_room_for_late(&self, seat: SeatId, seats: usize, lane: Limits) -> bool {
        !self.sheds_late(lane) && self.has_room(seat, seats, lane)
    }

    /// Whether such frames are shed whatever their seat.
    #[inline]
    pub fn sheds_late(&self, lane: Limits) -> bool {
        lane.is_late && self.queued >= self.turn.ration()
    }

    #[inline]
    fn push(&mut self, from: SocketAddr, [seats, most]: [usize; 2], readings: impl Iterator<Item = Reading>) {
        let mut readings = readings.peekable();
        let Some(head) = readings.peek().map(|it| it.head) else { return };
        let step = match self.steps.back_mut() {
            Some(step) if step.cells.len() < most => step,
            _ => {
                let readings = most.min(self.turn.expected());
                let (frames, cells) =
                    (Vec::with_capacity(readings / 8), Vec::with_capacity(readings + Batch::MAX));
                self.steps.push_back_mut(Step { frames, cells })
            }
        };
        let (seat, start) = (head.seat.index, step.cells.len());
        step.cells.extend(readings.map(|it| Cell::from(row(&it.head, it.values))));
        let (cells, count) = (start as u32..step.cells.len() as u32, step.cells.len() - start);
        step.frames.push(Frame { from, seat, boot: head.boot, report: head.report, cells });
        self.by_seat.resize(seats, 0);
        self.by_seat[seat as usize] = self.by_seat[seat as usize].saturating_add(count as u16);
        self.queued += count;
        self.turn.on_arrived(count, head.window());
    }

    fn pop(&mut self) -> Option<Step> {
        let step = self.steps.pop_front()?;
        self.queued -= step.cells.len();
        self.turn.on_taken(step.cells.len());
        if self.queued == 0 {
            self.by_seat = Vec::new();
        } else {
            for Frame { seat, cells, .. } in &step.frames {
                self.by_seat[*seat as usize] =
                    self.by_seat[*seat as usize].saturating_sub(cells.len() as u16);
            }
        }
        Some(step)
    }
}

impl Intake {
    /// Has the authentic readings of one frame wait, which must be dated in the past. Returns how many they are.
    #[inline]
    pub(super) fn queue_old(
        &mut self,
        from: SocketAddr,
        readings: impl Iterator<Item = Reading>,
        context: &mut Context<'_>,
    ) -> usize {
        let before = self.old.queued;
        self.old.push(from, [self.seat_states.len(), context.lane.step], readings);
        context.worker.counters.backlog_queued += (self.old.queued - before) as u64;
        self.old.queued - before
    }

    /// Makes one step of the waiting readings part of the next commit. Returns how many that step had.
    #[inline(never)]
    pub fn take_old(&mut self, context: &mut Context<'_>) -> usize {
        let Some(Step { mut frames, cells }) = self.old.pop() else { return 0 };
        // One ack then covers all of a seat's frames.
        frames.sort_unstable_by_key(|it| (it.seat, it.cells.start));
        let admission =
            Admission::new(context.time, context.time_is_sure, Wanted::ALL, context.table, context.vouched);
        // A younger reading may still share a live ack, or add to a window of power, so it goes the way of live ones.
        let plain_ms = admission.plain_ms(self.all_enrolled_from..self.first.minus(LiveBit::WINDOWS_BEFORE));
        let (seats, latest_ms) = (self.seat_states.len(), context.time.window().end_ms() + MAX_AHEAD_MS);
        let taking = &mut Taking::of_old(admission, Sender::of(frames[0].from));
        let (mut new, cells_before) = (std::mem::take(&mut context.worker.old_cells), self.cells.len());
        new.clear();
        for (index, frame) in frames.iter().enumerate() {
            frames.get(index + 2).inspect(|later| self.warm_seat(later.seat as usize));
            (taking.source, taking.sender) = (self.source(frame.from, true), Sender::of(frame.from));
            let (seat, ends, mut newest) = (frame.seat, self.seat_states[frame.seat as usize].ends, None);
            for cell in &cells[frame.cells.start as usize..frame.cells.end as usize] {
                let row = cell.row();
                let head = ReadingHead {
                    seat: Seat { feeder: self.feeder, index: seat },
                    time_ms: row.window.0 * WINDOW_MS + u64::from(row.offset_ms),
                    interval: row.interval,
                    boot: frame.boot,
                    report: frame.report,
                };
                let is_plain = !ends
                    && plain_ms.contains(&head.time_ms)
                    && row.values.is_valid()
                    && !row.values.is_carried;
                if is_plain
                    && let Some(mut claims) = context.ledger.claims(&head, seats, true)
                    && claims.is_free(seat)
                {
                    claims.claim(seat);
                    new.push(*cell);
                    let (print, Taken { notes, sums, .. }) = (print(&row), &mut self.old.taken);
                    note_printed(notes, (&row, print), taking.source, row.interval == Interval::Ms200);
                    Sum::add(sums, (Stretch::of(row.window), seat), print);
                    newest = Some((head, row.values));
                } else {
                    self.take_opened(&Reading { head, values: row.values }, taking, context);
                }
            }
            if let Some((head, values)) = newest {
                self.headrooms.seats(seats)[seat as usize].on_reading(&head, &values, latest_ms);
                self.headrooms.dormant.wake([seat].into_iter());
            }
        }
        self.old.taken.blocks.extend(context.worker.encoder.encode_cells(self.feeder, &mut new));
        self.old.taken.readings += new.len() as u64;
        let Counters { frames_opened, backlog_accepted, backlog_in_bulk, .. } = &mut context.worker.counters;
        [frames_opened, backlog_accepted, backlog_in_bulk].into_iter().for_each(|it| *it += new.len() as u64);
        let accepted = (new.len() + self.cells.len() - cells_before) as u32;
        (self.accepted, self.backlog) = (self.accepted + accepted, self.backlog + accepted);
        context.worker.old_cells = new;
        cells.len()
    }
}
