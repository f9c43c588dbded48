use std::time::Duration;

use nordlicht_wire::Credit;

fn p(name: &str, d: f32) -> f32 { std::env::var(name).map_or(d, |it| it.parse().unwrap()) }
const LEAST_CREDIT: f32 = 0.25;
const WORST_OFFER_PER_S: usize = 6_000_000;
const MOST: usize = 12;
const SLIGHT_OFFER_PER_S: usize = 600_000;
const MOST_FOR_FEW: usize = 40;

pub struct Budget {
    idle: Duration,
    ran: Duration,
    pub busy: f32,
    running: f32,
    pub is_hurried: bool,
    credit: f32,
    pub spent: u32,
    pub live: u32,
    used: f32,
    may_repair: bool,
    k: [f32; 8],
}

impl Budget {
    pub fn new() -> Self {
        let (idle, ran, busy, running, is_hurried, spent, live, used, may_repair) = Default::default();
        let k = [p("TARGET", 0.88), p("GAIN", 1.5), p("CUT", 0.9), p("SHED", 1.0), p("REPAIR", 1.0), p("LEAST", LEAST_CREDIT), p("REST", 1.0), p("ROOM", 2.0)];
        Self { idle, ran, busy, running, is_hurried, credit: 1.0, spent, live, used, may_repair, k }
    }

    pub fn rested(&mut self, idle: Duration) {
        self.idle += idle;
    }

    pub fn ran(&mut self, time: Duration) {
        self.ran += time;
    }

    pub fn beat(&mut self, elapsed: Duration, seats: usize) {
        let share = |time: &mut Duration| std::mem::take(time).div_duration_f32(elapsed).min(1.0);
        self.busy += (1.0 - share(&mut self.idle) - self.busy) / 6.0;
        self.running += (share(&mut self.ran) - self.running) / 6.0;
        self.may_repair = true;

        let credit_for = |offer_per_s: usize| offer_per_s / (5 * seats).max(1);
        let for_few = credit_for(SLIGHT_OFFER_PER_S).min(MOST_FOR_FEW);
        let most = credit_for(WORST_OFFER_PER_S).clamp(2, MOST).max(for_few) as f32;
        let dt = elapsed.as_secs_f32().min(0.1);
        self.used += (std::mem::take(&mut self.spent) as f32 / (5.0 * seats.max(1) as f32 * elapsed.as_secs_f32()) - self.used) / 6.0;
        let error = (self.k[0] - self.busy) / self.busy.max(0.1);
        let mut next = self.credit + (1.0 + self.credit) * self.k[1] * error * dt;
        if self.is_hurried && self.busy > self.k[0] {
            next *= self.k[2];
        }
        self.credit = next.clamp(self.k[5], most);
    }

    pub fn credit(&self) -> Credit {
        Credit((self.credit * 256.0) as u16)
    }

    pub fn credit_to_honour(&self) -> Credit {
        if self.is_hurried && self.busy > self.k[0] && self.k[3] > 0.0 { Credit((self.k[5] * 256.0) as u16) } else { self.credit() }
    }

    pub fn is_short_of_cores(&self) -> bool {
        if self.k[6] == 1.0 { self.busy - self.running > 0.3 } else if self.k[6] == 2.0 { self.busy > self.k[0] } else { false }
    }

    pub fn wants_threads(&self) -> bool {
        self.busy.midpoint(self.running) >= 0.5
    }

    pub fn take_repair(&mut self) -> bool {
        self.k[4] == 0.0 || self.busy < self.k[0] && !self.is_hurried || std::mem::take(&mut self.may_repair)
    }
}
