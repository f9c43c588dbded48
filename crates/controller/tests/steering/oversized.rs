//! An inverter of 800 W states all its figures in mW, beside 19 homes. A second feeder has 20 homes. Each has a limit of 80 kW.
//! A park of 800 kW would say the same, so the inverter is over its feeder's rating, and has no ticket.

use nordlicht_controller::steering::{Asked, Steering};
use nordlicht_core::message::census::{Claims, Oversized, Return};
use nordlicht_core::message::power::Headroom;
use nordlicht_core::settings::Droop;
use nordlicht_core::{ClusterTime, Mono, Roster, Settings};
use nordlicht_wire::Class;

/// What the homes of each feeder truly draw. Each would draw 2 kW, and has 3 kW of headroom.
fn homes_w(response: i16, dispatch_w: Option<i64>) -> [i64; 2] {
    let (mut steering, settings) = (Steering::default(), Settings::new(1, Droop::default()));
    let now = Mono(1_000_000);
    steering.configure(now, 0, &Roster::numbered(&[20; 2], 1), &settings);
    let mut all = [19, 20].map(|homes| {
        let mut claims = Claims { seats: homes as u32, baseline_w: 2000 * homes, ..Claims::default() };
        claims.headroom[Class::Battery as usize] = Headroom { up_w: 3000 * homes, down_w: 3000 * homes };
        claims
    });
    all[0].oversized = Oversized { devices: 1, example: 19, demand_w: [0, 800_000] };
    let return_of =
        |(feeder, it): (_, Claims)| Return { feeder, round: 99, claims: it.into(), ..Return::default() };
    steering.on_returns(now, 0, (0..).zip(all).map(return_of));
    // The devices that have yet to greet have had their time.
    steering.follow(now, None, |_| [0.0; 2]);
    let now = Mono(now.0 + 4_000_000);
    steering.on_returns(now, 0, (0..).zip(all).map(return_of).map(|it| Return { round: 139, ..it }));
    steering.follow(now, None, |_| [0.0; 2]);
    let asked = Asked { response, offset: steering.offset(dispatch_w), share: response };
    let told = steering.decide(now, ClusterTime(now.0), Some(asked));
    [(0, 19), (1, 20)].map(|(feeder, homes)| {
        let limit = told.limits.iter().find(|it| it.feeder == feeder);
        homes
            * (2000 - 3 * i64::from(limit.map_or(told.wanted[0], |it| told.wanted[0].clamp(it.low, it.high))))
    })
}

#[test]
fn its_feeder_gets_no_relief_and_no_push_towards_the_limit_that_a_real_park_would_pass() {
    assert_eq!(homes_w(0, None), [38_000, 40_000]);
    assert_eq!(homes_w(1000, None), [38_000, -20_000]);
    assert!((76_000..78_000).contains(&homes_w(-1000, None)[0]));
}

#[test]
fn it_neither_takes_a_part_of_a_dispatch_nor_adds_to_the_droop() {
    let at_rest_w: i64 = homes_w(0, None).iter().sum();
    for (response, dispatch_w, asked_w) in [(0, Some(-30_000), -30_000), (-100, None, -11_700)] {
        let given_w = at_rest_w - homes_w(response, dispatch_w).iter().sum::<i64>();
        assert!(given_w.abs_diff(asked_w) < 200, "{given_w} W for {asked_w}");
    }
}
