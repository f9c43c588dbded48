//! Reserved epochs that run out cost time, and no more.

use nordlicht_core::message::lease::{Answer, Ask, Request, Stamp, Voters};
use nordlicht_core::{Mono, Role};
use nordlicht_lease::{Grantor, Terms};
use nordlicht_wire::Epoch;

fn ask(grantor: &mut Grantor, second: u64, ask: Ask, ceiling: u64) -> Answer {
    let (now, voters) = (Mono(second * 1_000_000), Voters { current: vec![0], ..Voters::default() });
    let terms = Terms { voters, regions: 1, floor: Epoch(0), ceiling: Epoch(ceiling) };
    let stamp = Some(Stamp { boot: 1, clock: now });
    let request = Request { boot: 2, sent: now, stamp, settings: 0, asks: vec![(0, ask)] };
    grantor.on_request(now, Role::Controller.node(0), &request, &terms, &mut Vec::new()).unwrap().answers[0]
}

#[test]
fn a_region_is_busy_while_no_epoch_is_left_for_it() {
    let mut grantor = Grantor::new(Mono(0), 1);
    assert!(ask(&mut grantor, 1, Ask::Claim(Epoch(64)), 64).granted);
    assert!(ask(&mut grantor, 2, Ask::Watch, 64).busy_us > 0);
    assert_eq!(ask(&mut grantor, 3, Ask::Watch, 128).busy_us, 0);
}

#[test]
fn a_claim_beyond_the_ceiling_asks_for_one_more_block_however_high_it_is() {
    let mut grantor = Grantor::new(Mono(0), 1);
    for (second, ceiling) in [(1, 64), (2, 128)] {
        assert!(!ask(&mut grantor, second, Ask::Claim(Epoch(u64::MAX)), ceiling).granted);
        assert_eq!(grantor.used(), Epoch(ceiling));
    }
}
