//! An order that is in force binds its region's holders, and troubles no other region.

use nordlicht_core::message::lease::{Ask, Request, Stamp, Voters};
use nordlicht_core::{Mono, Role};
use nordlicht_lease::{Grantor, PROMISE, Terms};
use nordlicht_wire::{Epoch, RegionId};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

/// `by` is a controller, with the version of its settings.
fn grants(grantor: &mut Grantor, now: Mono, by: (u16, u64), ask: (RegionId, Ask)) -> bool {
    let terms = Terms { voters: Voters::default(), regions: 2, floor: Epoch(0), ceiling: Epoch(u64::MAX) };
    let stamp = Some(Stamp { boot: 1, clock: now });
    let request = Request { boot: 2, sent: now, stamp, settings: by.1, asks: vec![ask] };
    let reply = grantor.on_request(now, Role::Controller.node(by.0), &request, &terms, &mut Vec::new());
    reply.unwrap().answers[0].granted
}

#[test]
fn a_holder_that_lacks_one_regions_order_loses_just_that_region() {
    let mut grantor = Grantor::new(Mono(0), 1);
    let mut play = |ms: std::ops::Range<u64>, version| {
        grantor.on_settings(Mono(ms.start * 1000), version, |region| region == 0);
        let step = |now| {
            let granted =
                [0, 1].map(|region| grants(&mut grantor, now, (0, 1), (region, Ask::Renew(Epoch(1)))));
            (granted, grantor.settings_in_force(now))
        };
        Vec::from_iter(ms.step_by(20).map(|ms| Mono(ms * 1000)).map(step)).pop().unwrap()
    };
    assert_eq!(play(1000..2000, 1), ([true, true], 1));
    assert_eq!(play(2000..3000, 2), ([true, true], 1));
    assert_eq!(play(3000..3200, 2), ([false, true], 1));
    assert_eq!(play(3200..3220, 2), ([false, true], 2));
}

#[test]
fn no_promise_stands_without_an_order_of_its_region_that_has_been_in_force() {
    let mut lagging = 0;
    for seed in 0..200 {
        let (rng, mut grantor) = (&mut SmallRng::seed_from_u64(seed), Grantor::new(Mono(0), 1));
        let (mut now, mut fetched, mut in_force) = (Mono(1_000_000), [0; 2], 0);
        // The region of each order from version 1 on, and each region's holder, epoch, version and end.
        let (mut orders, mut promises) = (Vec::new(), [(0, Epoch(0), 0, Mono(0)); 2]);
        for _ in 0..2000 {
            now = Mono(now.0 + rng.random_range(1..60_000));
            let (region, controller) = (rng.random_range(0..2), rng.random_range(0..2));
            let (has, promise) = (&mut fetched[usize::from(controller)], &mut promises[usize::from(region)]);
            match rng.random_range(0..12) {
                0 | 1 => {
                    orders.push(region);
                    grantor.on_settings(now, orders.len() as u64, |it| it == region);
                }
                2 => *has = rng.random_range(*has..=orders.len() as u64),
                3..=5 => in_force = grantor.settings_in_force(now).max(in_force),
                _ => {
                    let holds = promise.0 == controller && now < promise.3;
                    let epoch = promise.1.plus((!holds).into());
                    let ask = if holds { Ask::Renew(epoch) } else { Ask::Claim(epoch) };
                    if grants(&mut grantor, now, (controller, *has), (region, ask)) {
                        *promise = (controller, epoch, *has, now + PROMISE);
                    }
                }
            }
            for (region, (.., has, _)) in (0..).zip(promises).filter(|(_, it)| now < it.3 && it.2 < in_force)
            {
                lagging += 1;
                assert!(!orders[has as usize..in_force as usize].contains(&region), "seed {seed}");
            }
        }
    }
    assert!(lagging > 1000, "{lagging}");
}
