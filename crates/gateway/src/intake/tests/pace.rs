//! Which commits ack a seat's live readings.

use super::*;

impl Bench {
    /// 400 ms pass, in which seat 0 samples twice. It commits the readings that `arrive`.
    fn round(&mut self, arrive: [bool; 2]) -> Receipts {
        for arrives in arrive {
            self.now_ms += 200;
            if arrives {
                self.take(&[sealed(reading(0, NOW_MS as i64 - self.now_ms as i64))]);
            }
        }
        self.commit()
    }

    /// How many readings each round's ack names, if commits take so long. Every fingerprint must be right.
    fn named(&mut self, commit_ms: u64, rounds: &[[bool; 2]]) -> Vec<usize> {
        let named = |&arrive| {
            let receipts = self.round(arrive);
            assert!(self.intake.pace.on_saved(&receipts, ClusterTime((self.now_ms + commit_ms) * 1000)));
            let counted = receipts.named as usize;
            let ack = receipts.sent().iter().map(|(_, frame)| opened(frame)).at_most_one().ok().unwrap();
            let sampled = (0..200).map(|step| reading(0, -200 * step));
            let named =
                sampled.filter(|it| ack.is_some_and(|ack| ack.covers(it.head.window(), 0))).collect_vec();
            let fingerprint = named.iter().map(Reading::print).fold(0, u32::wrapping_add);
            assert_eq!((ack.map_or(0, |it| it.fingerprint), counted), (fingerprint, named.len()));
            counted
        };
        rounds.iter().map(named).collect()
    }
}

const BOTH: [bool; 2] = [true; 2];

#[test]
fn a_good_link_gets_its_first_ack_at_once_and_then_one_for_two_commits() {
    assert_eq!(bench().named(20, &[BOTH; 5]), [2, 0, 4, 0, 4]);
    assert_eq!(bench().named(20, &[BOTH, BOTH, [false; 2]]), [2, 0, 2], "even if it has fallen silent");
}

#[test]
fn no_ack_waits_while_commits_are_slow() {
    assert_eq!(bench().named(150, &[BOTH; 4]), [2; 4]);
}

#[test]
fn a_link_that_has_lost_a_reading_gets_every_ack_for_ten_seconds() {
    let mut bench = bench();
    assert_eq!(bench.named(20, &[BOTH, [false, true]]), [2, 1]);
    assert_eq!(bench.named(20, &[BOTH; 25]), [2; 25]);
    assert_eq!(bench.named(20, &[BOTH; 2]), [0, 4]);
}

#[test]
fn a_gap_that_the_gateway_has_caused_is_not_held_against_a_link() {
    let mut bench = bench();
    bench.named(20, &[BOTH, [false, true], [false; 2]]);
    bench.intake.pace.forgive();
    assert_eq!(bench.named(20, &[BOTH; 4]), [2, 2, 0, 4]);
}

#[test]
fn an_ack_may_not_leave_if_the_commit_that_it_waited_from_was_lost() {
    let mut bench = bench();
    bench.named(20, &[BOTH]);
    let (_lost, next) = (bench.round(BOTH), bench.round(BOTH));
    assert!(!bench.intake.pace.on_saved(&next, ClusterTime(bench.now_ms * 1000)));
}
