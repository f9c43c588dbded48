//! What a coordinator tells aggregators covers every moment in which a promise of its own can have stood.

use nordlicht_core::message::lease::{Answer, Reply, Stamp, Voters};
use nordlicht_core::{ClusterTime, Mono};
use nordlicht_lease::Promised;
use nordlicht_wire::{Epoch, Window};

const ZERO_MS: u64 = 1_800_000_000_000;

fn window(ms: u64) -> Window {
    Window::of_ms(ZERO_MS + ms)
}

#[test]
fn it_names_a_claim_that_was_never_renewed_and_knows_nothing_of_earlier_boots_or_voters() {
    let mut promised = Promised::new(Mono(0));
    let tell = |promised: &mut Promised, ms: u64, version| {
        promised.tell(
            Mono(ms * 1000),
            ClusterTime((ZERO_MS + ms) * 1000),
            &Voters { version, ..Voters::default() },
            (1, Window(0)),
        )
    };
    assert!(tell(&mut promised, 0, 1).known.is_empty());
    let answer = |region, granted| Answer { region, granted, epoch: Epoch(1), busy_us: 0, last_holder: None };
    let (stamp, answers) = (Stamp { boot: 1, clock: Mono(0) }, vec![answer(0, false), answer(1, true)]);
    promised.on_reply(
        Mono(2_000_000),
        7,
        &Reply { boot: 2, sent: Mono(0), stamp, voters: Voters::default(), answers },
    );

    let told = tell(&mut promised, 9000, 1);
    assert_eq!(told.known, window(400)..window(8800));
    assert_eq!(Vec::from_iter(told.none_from), [((1, 7), window(2400))]);
    assert!(tell(&mut promised, 10_000, 2).known.start > window(10_000));
    let told = tell(&mut promised, 700_000, 2);
    assert!(told.none_from.is_empty() && told.known.start > window(100_000));
}
