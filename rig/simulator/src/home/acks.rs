//! Gives devices their acks, and tells the record what those have settled.

use nordlicht_device::Event;
use nordlicht_record::Outcome;
use nordlicht_wire::{Ack, Key};

use super::round::{Few, Homes, ROUND, Visit};
use super::{Home, World};
use crate::network::ACK_BYTES;
use crate::wheel::TICK_US;

/// Acks that are opened together.
#[derive(Default)]
struct Mail {
    /// A home, and the time of the arrival.
    arrivals: Few<(u32, u64)>,
    frames: Few<[u8; ACK_BYTES]>,
    keys: Few<Key>,
}

impl Mail {
    #[inline(never)]
    fn deliver(&mut self, mut homes: Homes, world: &mut World) {
        let mut bodies = [None; ROUND];
        nordlicht_cipher::open_all(&self.frames, &self.keys, &mut bodies[..self.frames.len()]);
        for ((&(index, at_us), frame), body) in self.arrivals.iter().zip(&self.frames).zip(&bodies) {
            if let Some(body) = body
                && let Ok(ack) = Ack::from_body(frame, body)
            {
                homes.at(index).take_ack(world, index, at_us, &ack);
            }
        }
        self.arrivals.clear();
        self.frames.clear();
        self.keys.clear();
    }
}

/// Empties each home's mailbox of the acks that have arrived by its visit.
#[inline(never)]
pub fn read(mut homes: Homes, world: &mut World, visits: &[Visit]) {
    let mut mail = Mail::default();
    for &Visit { index, at_us, .. } in visits {
        while !world.network.lines[index as usize].mailbox.is_empty() {
            if mail.frames.is_full() {
                mail.deliver(homes.borrow(), world);
            }
            let Some((arrived, frame)) = world.network.take_ack(index, at_us / TICK_US) else { break };
            mail.arrivals.push((index, arrived * TICK_US));
            mail.frames.push(*frame);
            mail.keys.push(*homes.at(index).device.telemetry_key());
        }
    }
    if !mail.frames.is_empty() {
        mail.deliver(homes, world);
    }
}

impl Home {
    #[inline(always)]
    pub(super) fn read_acks(&mut self, world: &mut World, index: u32, now_us: u64) {
        if !world.network.lines[index as usize].mailbox.is_empty() {
            read(Homes::one(self, index), world, &[Visit::new(index, now_us, 0)]);
        }
    }

    /// Takes an ack that has not waited in its mailbox.
    #[inline(never)]
    pub fn hear_ack(&mut self, world: &mut World, index: u32, now_us: u64, frame: &[u8]) {
        if let Ok(ack) = Ack::open(frame, self.device.telemetry_key()) {
            self.take_ack(world, index, now_us, &ack);
        }
    }

    #[inline(always)]
    fn take_ack(&mut self, world: &mut World, index: u32, now_us: u64, ack: &Ack) {
        if !self.household.powered {
            return;
        }
        let mut settling = world.recorder.as_mut().map(|recorder| recorder.settling(index as usize, now_us));
        let (mut acked, mut refused) = (0, 0);
        let replay = &mut world.papers[index as usize].replay;
        let floods = world.network.lines[index as usize].floods;
        self.device.on_ack(
            self.household.clock.read(now_us),
            ack,
            #[inline(always)]
            |event| {
                let (reading, outcome, count) = match event {
                    Event::Acked(reading) => (reading, Outcome::Acked, &mut acked),
                    Event::Refused(reading, refusal) => (reading, refusal.into(), &mut refused),
                    _ => return,
                };
                *count += 1;
                if floods && outcome == Outcome::Acked {
                    *replay = Some(reading);
                }
                if let Some(settling) = &mut settling {
                    settling.add(&reading, outcome);
                }
            },
        );
        drop(settling);
        world.hold(index, -((acked + refused) as i16));
        let live = &mut world.status.live;
        (live.acked, live.refused) = (live.acked + acked, live.refused + refused);
        if !self.household.acked && acked > 0 {
            (self.household.acked, live.attached) = (true, live.attached + 1);
        }
    }
}
