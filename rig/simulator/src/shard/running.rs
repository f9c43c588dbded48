//! A shard's ties to the process, and what it does in one turn: obey an order, or work.

use std::sync::mpsc::{Receiver, TryRecvError};
use std::sync::{Arc, Mutex};

use nordlicht_record::Truth;
use nordlicht_runtime::true_monotonic_us;

use super::{PUBLISH_US, Shard};
use crate::pool::{Next, Turns};
use crate::protocol::Order;
use crate::status::Status;
use crate::wheel::TICK_US;

const COUNT_OVERFLOWS_US: u64 = 1_000_000;

pub struct Instruction {
    pub order: Arc<Order>,
    /// The boot count from now on, which is already in flash.
    pub boot: Option<u32>,
}

pub enum Report {
    Begun {
        id: u32,
        devices: u32,
    },
    Ended {
        id: u32,
    },
    /// With the name of its part of the record.
    Finished(anyhow::Result<String>),
}

/// It runs until it is told to finish, or the process has gone.
pub struct Running {
    /// `None` once it has finished.
    shard: Option<Shard>,
    instructions: Receiver<Instruction>,
    report: Box<dyn Fn(Report) + Send>,
    published: Arc<Mutex<Status>>,
    /// When it last ticked, published, and counted its overflows.
    ticked_us: u64,
    published_us: u64,
    counted_us: u64,
    overflows: u64,
    island: bool,
    zones: Vec<Truth>,
}

impl Running {
    pub fn new(
        shard: Shard,
        instructions: Receiver<Instruction>,
        report: Box<dyn Fn(Report) + Send>,
        published: Arc<Mutex<Status>>,
    ) -> Self {
        let (ticked_us, published_us, counted_us, overflows, island, zones) = Default::default();
        Self {
            shard: Some(shard),
            instructions,
            report,
            published,
            ticked_us,
            published_us,
            counted_us,
            overflows,
            island,
            zones,
        }
    }

    fn work(&mut self, now_us: u64) -> Next {
        let Some(shard) = &mut self.shard else { return Next::Never };
        if self.ticked_us == 0 {
            shard.schedule_boots();
        }
        let new_tick = now_us / TICK_US != self.ticked_us / TICK_US;
        if new_tick {
            shard.tick(now_us, now_us - std::mem::replace(&mut self.ticked_us, now_us), &mut self.zones);
        }
        let busy = shard.work(new_tick);
        if now_us >= self.counted_us + COUNT_OVERFLOWS_US && !busy {
            (self.counted_us, self.overflows) =
                (now_us, shard.world.network.overflows() + shard.down.overflows());
        }
        if now_us >= self.published_us + if self.island { TICK_US } else { PUBLISH_US } {
            self.published_us = now_us;
            shard.publish(
                now_us,
                self.overflows,
                &mut self.published.lock().expect("the process doesn't panic"),
            );
        }
        if busy { Next::AtOnce { oldest_us: shard.world.network.next_sweep_us() } } else { Next::Soon }
    }
}

impl Turns for Running {
    fn turn(&mut self) -> Next {
        let (Some(shard), now_us) = (&mut self.shard, true_monotonic_us()) else { return Next::Never };
        match self.instructions.try_recv() {
            Ok(Instruction { order, .. }) if *order == Order::Finish => {
                self.shard
                    .take()
                    .into_iter()
                    .for_each(|shard| (self.report)(Report::Finished(shard.finish(now_us))));
                return Next::Never;
            }
            Ok(instruction) => {
                self.island |= matches!(*instruction.order, Order::Island { .. });
                shard.obey(now_us, instruction).into_iter().for_each(&self.report);
            }
            Err(TryRecvError::Disconnected) => return Next::Never,
            Err(TryRecvError::Empty) => return self.work(now_us),
        }
        Next::AtOnce { oldest_us: now_us }
    }
}
