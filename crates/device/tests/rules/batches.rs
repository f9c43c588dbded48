//! Live batches.

use crate::bench::*;

impl Bench {
    /// Runs for so many windows, and counts the readings that each sends. If `acks_come`, they allow batches.
    fn batched(&mut self, windows: usize, acks_come: bool) -> Vec<usize> {
        let window = |_| {
            let before = self.readings_sent().len();
            self.obeys_next();
            self.run_ms(200);
            let sent = self.readings_sent().split_off(before);
            for (_, reading) in sent.iter().filter(|_| acks_come) {
                let ack = Ack::of(&reading.head, reading.print(), Verdict::Saved, Credit::whole(4));
                self.receive(&Ack { allows_batches: true, ..ack }.seal(&TELEMETRY, 0));
            }
            sent.len()
        };
        (0..windows).map(window).collect()
    }

    /// It has just sent a full batch.
    fn batching(rank: u8) -> Self {
        let mut bench = Self::served(SEAT, rank);
        assert!((0..20).any(|_| bench.batched(1, true) == [5]));
        bench.wires.sent.clear();
        bench
    }

    pub fn count_sent(&self, kind: Kind) -> usize {
        self.wires.sent.iter().filter(|sent| sent.2[0] & 0xF0 == kind as u8).count()
    }
}

#[test]
fn each_reading_is_sent_once_in_a_batch_and_each_vote_at_once() {
    let mut bench = Bench::batching(0);
    bench.wires.events.clear();
    assert_eq!(bench.batched(10, true), [0, 0, 0, 0, 5, 0, 0, 0, 0, 5]);
    assert!(bench.readings_sent().into_iter().map(|(_, reading)| reading).eq(bench.sampled()));
    assert_eq!([Kind::LiveBatch, Kind::Vote, Kind::Join].map(|kind| bench.count_sent(kind)), [2, 10, 0]);
}

#[test]
fn a_change_of_power_or_state_is_sent_at_once_and_noise_is_not() {
    let usual = Values::new(100, 50_000, State::new(Class::Battery, true, 0));
    let faulty = Values { state: usual.state.with_mode(Mode::Fault), ..usual };
    for (values, sent) in
        [(Values { power_w: 150, ..usual }, 0), (Values { power_w: 151, ..usual }, 2), (faulty, 2)]
    {
        let mut bench = Bench::batching(u8::MAX);
        bench.batched(1, true);
        bench.wires.next_values = Some(values);
        assert_eq!(bench.batched(1, true), [sent]);
    }
}

#[test]
fn a_second_after_an_unacked_batch_it_stops_batching_and_looks_for_its_gateway() {
    let mut bench = Bench::batching(u8::MAX);
    assert_eq!((bench.batched(9, false), bench.count_sent(Kind::Join)), (vec![0, 0, 0, 0, 5, 0, 0, 0, 0], 0));
    assert_eq!((bench.batched(4, false), bench.count_sent(Kind::Join)), (vec![5, 1, 1, 1], 2));
}

#[test]
fn an_ack_that_does_not_allow_batches_ends_them_with_the_next_reading() {
    let mut bench = Bench::batching(u8::MAX);
    bench.batched(6, false);
    let oldest = bench.device.unacked().next().unwrap();
    bench.give(Verdict::Saved, &oldest);
    assert_eq!(bench.batched(2, false), [2, 1]);
}
