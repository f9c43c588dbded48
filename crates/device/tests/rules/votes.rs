use nordlicht_wire::Vote;

use crate::bench::*;

/// How many relays get its vote of the last window.
fn relays_voted_to(bench: &Bench) -> usize {
    let votes = bench.wires.sent.iter().filter(|(.., frame)| Vote::peek(frame).is_ok());
    std::collections::BTreeSet::from_iter(votes.map(|(to, ..)| *to)).len()
}

#[test]
fn it_votes_through_both_relays_only_under_the_highest_quota() {
    let relays = [16, 128, u8::MAX].map(|quota| {
        let mut bench = Bench::served(SEAT, 0);
        bench.head.quota = quota;
        bench.hellos(2, [true; 2]);
        relays_voted_to(&bench)
    });
    assert_eq!(relays, [1, 1, 2]);
}

#[test]
fn or_if_it_has_no_command_and_only_the_other_relay_answers() {
    let relays = [[true, false], [false, true], [true, true], [false, false]].map(|is_dead| {
        let mut bench = Bench::served(SEAT, 0);
        let own_first = [0, 1].map(|it| bench.relays[(SEAT.index as usize + it) % 2]);
        bench.dead = (0..2).filter(|it| is_dead[*it]).map(|it| own_first[it]).collect();
        bench.hellos(20, [true, false]);
        (0..4).map(|_| (bench.hellos(1, [true, false]), relays_voted_to(&bench)).1).min()
    });
    assert_eq!(relays, [2, 1, 1, 1].map(Some));
}

#[test]
fn without_commands_it_rests_while_the_way_to_its_relays_is_full() {
    let votes = [(9, 10), (9, 250), (2, 250)].map(|(rank, delay_ms)| {
        let mut bench = Bench::served(SEAT, rank);
        bench.delay_ms = delay_ms;
        bench.hellos(20, [true, false]);
        let calm: usize = (0..16).map(|_| (bench.hellos(1, [true, false]), relays_voted_to(&bench)).1).sum();
        bench.wires.meter_mhz = -300;
        bench.hellos(1, [true, false]);
        (calm, relays_voted_to(&bench))
    });
    assert_eq!(votes, [(16, 1), (2, 1), (16, 1)]);
}
