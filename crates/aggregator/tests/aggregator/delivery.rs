//! The verdict on a dispatch and on products, held against what the devices truly give.

use std::sync::Arc;

use nordlicht_aggregator::query::{Question, decode_parts, encode_parts};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Region;
use nordlicht_core::message::power::{ClassPower, FeederPower, Headroom, PowerMessage, Reach};
use nordlicht_core::products::{Activated, Booking, Product, Quarter};
use nordlicht_core::settings::Dispatch;
use nordlicht_core::{ClusterTime, Message, Role, Settings};

use crate::world::{SIZES, World};

const HEADROOM_W: f64 = 1e6;
const ASKED_W: i64 = 400_000;

/// The devices of region 1. Shares are of their headroom.
#[derive(Clone, Copy, Debug)]
struct Fleet {
    /// No window has these. They are a few large ones.
    unheard: f64,
    /// What those give, and the heard ones, of what they are told.
    strengths: [f64; 2],
    /// These are heard to hold no command, and the others make up for them.
    deaf: f64,
    relief_w: f64,
}

const SOUND: Fleet = Fleet { unheard: 0.0, strengths: [1.0; 2], deaf: 0.0, relief_w: 0.0 };

fn headroom(share: f64) -> Headroom {
    Headroom { up_w: (share * HEADROOM_W) as i64, down_w: (share * HEADROOM_W) as i64 }
}

fn commanded() -> World {
    let mut world = World::after(2.0);
    (world.holder, world.standing.reserve[0]) = (Some(0), headroom(1.0));
    world
}

fn settings(world: &mut World) -> &mut Settings {
    let map = Arc::make_mut(&mut world.map);
    map.version += 1;
    &mut map.settings
}

fn dispatch(world: &mut World, ramp_s: u32) {
    let (from, until) = (world.view(0).time, ClusterTime(1 << 60));
    let (power_w, streamed, trial) = (ASKED_W, None, None);
    settings(world).regions[1].dispatch =
        Some(Dispatch { power_w, earlier_w: 0, from, until, ramp_s, reserve_w: 0, streamed, trial });
    world.dispatch.1 = ASKED_W;
}

fn sell(world: &mut World, product: Product, [watts, asked_w]: [i64; 2]) {
    let now = Quarter::of(world.view(0).time);
    let quarters = now..Quarter(now.0 + 4);
    let booking = Booking { region: 1, product, quarters, watts, trigger: None, droop: None };
    settings(world).schedules = world.map.settings.schedules.clone().with(now, &[booking]).unwrap();
    world.standing.products = vec![Activated { product, committed_w: watts, asked_w }];
}

/// Returns what the devices truly add to their relief, and the region as another aggregator shows it.
fn play(world: &mut World, Fleet { unheard, strengths, deaf, relief_w }: Fleet) -> (f64, Region) {
    let order = world.holder.map_or(0.0, |_| (ASKED_W as f64 + relief_w) / (HEADROOM_W * (1.0 - deaf)));
    world.activation = (1000.0 * order).round() as i16;
    world.dispatch.0 = if world.dispatch.1 == 0 { 0 } else { world.activation };
    let heard_w = order * HEADROOM_W * (1.0 - unheard - deaf) * strengths[1];
    let mut classes = [ClassPower::default(); 4];
    classes[0] = ClassPower { offered: headroom(1.0 - unheard), delivered_w: heard_w as i64 };
    let reach = Reach { counted: headroom(1.0), relief_w: relief_w as i64 };
    for _ in 0..30 {
        let power =
            FeederPower { feeder: 3, window: world.window().minus(1), known_eighths: 8 * SIZES[3], classes };
        world.deliver(Role::Gateway.node(1), 0, Message::Power(PowerMessage::Feeders(vec![power])));
        let reach = PowerMessage::Reach { region: 1, time: world.view(0).time, reach };
        world.deliver(Role::Controller.node(0), 0, Message::Power(reach));
        world.run_s(0.2);
    }
    let (view, of) = (world.view(0), (Scope::Regions, &[1][..]));
    let part = world.ask(0, of, &Question::Window(view.current), None).unwrap().remove(0);
    let part = decode_parts(&encode_parts(&vec![Ok(part)])).remove(0).unwrap();
    let true_w = heard_w + order * HEADROOM_W * unheard * strengths[0] - relief_w;
    (true_w, view.region(part.windows.windows[0], part.response))
}

#[test]
fn no_power_that_is_given_is_called_missed_and_none_that_lacks_goes_unmarked() {
    let (mut dispatched, mut selling) = (commanded(), commanded());
    dispatch(&mut dispatched, 0);
    sell(&mut selling, Product::FcrN, [ASKED_W; 2]);
    for unheard in [0.0, 0.02, 0.08, 0.3] {
        for strengths in [[1.0, 1.0], [0.0, 1.0], [1.0, 0.9], [0.0, 0.3], [0.0, 1.1], [1.0, 1.7]] {
            for (deaf, relief_w) in [(0.0, 0.0), (0.2, 0.0), (0.0, 44_000.0), (0.2, -100_000.0)] {
                let fleet = Fleet { unheard, strengths, deaf, relief_w };
                let (true_w, one) = play(&mut dispatched, fleet);
                let other = play(&mut selling, fleet).1;
                assert_eq!([one.window.asked_w, other.window.asked_w], [Some(ASKED_W as f64); 2]);
                let (off, sold) = ((true_w / ASKED_W as f64 - 1.0).abs(), other.schedule.unwrap());
                for marks in
                    [(one.dispatch_missed, one.dispatch_unconfirmed), (sold.missed, sold.unconfirmed)]
                {
                    let may_be_unsure = (off - 0.05).abs() < 1.3 * unheard + 0.02;
                    assert!(
                        marks == (off > 0.05, false) || marks == (false, true) && may_be_unsure,
                        "{fleet:?} is {off} off, and has {marks:?}"
                    );
                }
            }
        }
    }
}

#[test]
fn a_large_relief_hides_no_miss_and_keeps_no_dispatch_unconfirmed() {
    let mut world = commanded();
    dispatch(&mut world, 0);
    for (strength, is_missed) in [(1.0, false), (0.96, true)] {
        let shown = play(&mut world, Fleet { strengths: [strength; 2], relief_w: 550_000.0, ..SOUND }).1;
        assert_eq!((shown.dispatch_missed, shown.dispatch_unconfirmed), (is_missed, false), "{strength}");
    }
}

#[test]
fn ffr_may_be_exceeded_by_what_the_slow_devices_add_and_by_no_more() {
    let mut world = commanded();
    sell(&mut world, Product::Ffr, [ASKED_W; 2]);
    world.standing.reserve[..2].copy_from_slice(&[0.8, 0.2].map(headroom));
    for (strength, is_missed) in [(0.9, true), (1.0, false), (1.25, false), (1.4, true)] {
        let schedule = play(&mut world, Fleet { strengths: [strength; 2], ..SOUND }).1.schedule.unwrap();
        assert_eq!((schedule.missed, schedule.unconfirmed), (is_missed, false), "{strength}");
    }
}

#[test]
fn a_dispatch_that_no_command_carries_is_missed() {
    let mut world = commanded();
    dispatch(&mut world, 0);
    assert!(!play(&mut world, SOUND).1.dispatch_missed);
    world.holder = None;
    assert!(play(&mut world, SOUND).1.dispatch_missed);
}

#[test]
fn a_dispatch_shows_what_it_asks_on_its_ramp_under_a_sale_and_in_a_stop() {
    let mut world = commanded();
    let shown = |world: &mut World| {
        let Region { dispatch, dispatch_missed, .. } = play(world, SOUND).1;
        dispatch.map(|it| (it.asked_w.unwrap(), it.clamped_to_w, dispatch_missed)).unwrap()
    };
    dispatch(&mut world, 12);
    assert_eq!(shown(&mut world), (200_000, None, false));
    for free_w in [100_000, 0] {
        sell(&mut world, Product::FcrDUp, [1_000_000 - free_w, 0]);
        assert_eq!(shown(&mut world), (free_w, Some(free_w), true));
    }
    settings(&mut world).emergency_stop = true;
    assert_eq!(shown(&mut world), (0, None, false));
}
