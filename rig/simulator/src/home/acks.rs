//! Gives devices their acks, and tells the record what those have settled.

use nordlicht_device::Event;
use nordlicht_record::Outcome;
use nordlicht_wire::{Ack, Key, Verdict};

use super::round::{Few, Homes, ROUND, Visit};
use super::{Home, World};
use crate::network::{ACK_BYTES, Network};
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
    /// Takes acks until it is full, and returns the visits that are left.
    #[inline(always)]
    fn collect<'a>(&mut self, mut homes: Homes, network: &mut Network, visits: &'a [Visit]) -> &'a [Visit] {
        let (lines, letters) = (&mut network.lines[..], &mut network.letters);
        for (done, &Visit { index, at_us, .. }) in visits.iter().enumerate() {
            let mailbox = &mut lines[index as usize].mailbox;
            while !mailbox.is_empty() {
                if self.frames.is_full() {
                    return &visits[done..];
                }
                let Some((arrived, frame)) = letters.take(mailbox, at_us / TICK_US) else { break };
                let home = homes.at(index);
                home.prefetch_for_ack();
                self.arrivals.push((index, arrived * TICK_US));
                self.frames.push(*frame);
                self.keys.push(*home.device.telemetry_key());
            }
        }
        &[]
    }

    #[inline(never)]
    fn deliver(&mut self, homes: Homes, world: &mut World) {
        let mut bodies = [None; ROUND];
        nordlicht_cipher::open_all(&self.frames, &self.keys, &mut bodies[..self.frames.len()]);
        self.pass_on(&bodies, homes, world);
        self.arrivals.clear();
        self.frames.clear();
        self.keys.clear();
    }

    #[inline(never)]
    fn pass_on(&self, bodies: &[Option<[u8; Ack::BODY]>], mut homes: Homes, world: &mut World) {
        for ((&(index, at_us), frame), body) in self.arrivals.iter().zip(&self.frames).zip(bodies) {
            if let Some(body) = body
                && let Ok(ack) = Ack::from_body(frame, body)
            {
                homes.at(index).take_ack(world, index, at_us, &ack);
            }
        }
    }
}

/// Empties each home's mailbox of the acks that have arrived by its visit.
#[inline(never)]
pub fn read(mut homes: Homes, world: &mut World, visits: &[Visit]) {
    let has_mail = |visit: &Visit| !world.network.lines[visit.index as usize].mailbox.is_empty();
    let Some(first) = visits.iter().position(has_mail) else { return };
    let (mut mail, mut visits) = (Mail::default(), &visits[first..]);
    while !visits.is_empty() {
        visits = mail.collect(homes.borrow(), &mut world.network, visits);
        mail.deliver(homes.borrow(), world);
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
            self.take_any_ack(world, index, now_us, ack);
        }
    }

    #[inline(always)]
    fn take_ack(&mut self, world: &mut World, index: u32, now_us: u64, ack: &Ack) {
        let floods = world.network.lines[index as usize].floods;
        let recorder = world
            .recorder
            .as_mut()
            .filter(|_| self.household.powered && ack.verdict == Verdict::Saved && !floods);
        let Some(mut acking) = recorder.and_then(|recorder| recorder.acking(index as usize, now_us)) else {
            return self.take_any_ack(world, index, now_us, *ack);
        };
        self.device.on_ack(
            self.household.clock.read(now_us),
            ack,
            #[inline(always)]
            |event| {
                if let Event::Acked(reading) = event {
                    acking.add(&reading);
                }
            },
        );
        let acked = acking.end();
        self.count_settled(world, index, [acked, 0]);
    }

    /// For a refusal, a device that floods or is traced, and a simulator without a record.
    #[cold]
    #[inline(never)]
    fn take_any_ack(&mut self, world: &mut World, index: u32, now_us: u64, ack: Ack) {
        if !self.household.powered {
            return;
        }
        let mut settling = world.recorder.as_mut().map(|recorder| recorder.settling(index as usize, now_us));
        let (mut counts, replay) = ([0; 2], &mut world.papers[index as usize].replay);
        let floods = world.network.lines[index as usize].floods;
        self.device.on_ack(
            self.household.clock.read(now_us),
            &ack,
            #[inline(always)]
            |event| {
                let (reading, outcome) = match event {
                    Event::Acked(reading) => (reading, Outcome::Acked),
                    Event::Refused(reading, refusal) => (reading, refusal.into()),
                    _ => return,
                };
                counts[usize::from(outcome != Outcome::Acked)] += 1;
                if floods && outcome == Outcome::Acked {
                    *replay = Some(reading);
                }
                if let Some(settling) = &mut settling {
                    settling.add(&reading, outcome);
                }
            },
        );
        drop(settling);
        self.count_settled(world, index, counts);
    }

    #[inline(always)]
    fn count_settled(&mut self, world: &mut World, index: u32, [acked, refused]: [u64; 2]) {
        world.hold(index, -((acked + refused) as i16));
        let live = &mut world.status.live;
        (live.acked, live.refused) = (live.acked + acked, live.refused + refused);
        if !self.household.acked && acked > 0 {
            (self.household.acked, live.attached) = (true, live.attached + 1);
        }
    }
}
