//! A region's megawatts: at every step, across a restart, and from the other aggregator.

use std::ops::Range;
use std::sync::Arc;

use nordlicht_aggregator::query::Question;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{Aggregate, Step};
use nordlicht_core::disk::MemoryDisk;
use nordlicht_core::message::power::{ClassPower, FeederPower, Headroom, PowerMessage};
use nordlicht_core::products::{Activated, Product};
use nordlicht_core::{Message, NodeState, Role};
use nordlicht_wire::Window;

use crate::history::set_state;
use crate::world::{Controller, SIZES, World};

/// Half of feeder 3's devices have reported. Its region is asked for an activation of 0.5.
fn run_s(world: &mut World, seconds: u64) {
    run_keeping(world, seconds, false);
}

/// The gateway repeats these windows if it `keeps` them.
fn run_keeping(world: &mut World, seconds: u64, keeps: bool) {
    let headroom = |up_w| Headroom { up_w, down_w: 2 * up_w };
    let batteries = ClassPower { offered: headroom(1_000_000), delivered_w: 390_000 };
    world.standing.reserve[0] = headroom(if world.map.settings.emergency_stop { 0 } else { 800_000 });
    let classes = [batteries, ClassPower::default(), ClassPower::default(), ClassPower::default()];
    for _ in 0..5 * seconds {
        let power =
            FeederPower { feeder: 3, window: world.window().minus(1), known_eighths: 4 * SIZES[3], classes };
        world.powers.extend(keeps.then_some(power));
        for index in Vec::from_iter((0..2).filter(|index| !world.cuts.contains(&(1, *index)))) {
            world.deliver(Role::Gateway.node(1), index, Message::Power(PowerMessage::Feeders(vec![power])));
        }
        world.run_s(0.2);
    }
}

fn read(world: &World, index: usize, step: Step, (from_s, to_s): (u64, u64)) -> Vec<Aggregate> {
    let windows = world.read_of(index, (Scope::Regions, &[1]), step, World::span(from_s, to_s)).unwrap();
    assert_eq!(windows.len() as u64, (to_s - from_s) * 5 / step.windows());
    windows
}

fn assert_known(world: &World, index: usize, seconds: (u64, u64)) {
    for window in Step::ALL.into_iter().flat_map(|step| read(world, index, step, seconds)) {
        let figures = [window.reserve_up_w, window.reserve_down_w, window.asked_w, window.delivered_w];
        assert_eq!(figures, [8e5, 16e5, 5e5, 39e4].map(Some), "{window:?}");
        assert_eq!(window.class_balance.unwrap().battery.delivered_w, 39e4);
        assert!((0.49..0.5).contains(&window.headroom_coverage.unwrap()), "{window:?}");
    }
}

#[test]
fn they_outlast_a_restart_and_memory_and_come_from_the_other_aggregator() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_s(&mut world, 130);
    assert_known(&world, 0, (60, 120));
    world.kill(0);
    run_s(&mut world, 120);
    world.start(0);
    run_s(&mut world, 60);
    assert_known(&world, 0, (60, 300));
    run_s(&mut world, 800);
    assert_known(&world, 0, (60, 300));
}

#[test]
fn they_are_unknown_for_silent_devices_and_for_a_time_without_aggregators() {
    let mut world = World::after(20.0);
    let figures = |window: &Aggregate| [window.headroom_coverage, window.reserve_up_w, window.asked_w];
    assert_eq!(figures(&read(&world, 0, Step::Second, (10, 11))[0]), [Some(0.0), None, None]);
    (0..2).for_each(|index| world.kill(index));
    run_s(&mut world, 10);
    world.start(0);
    run_s(&mut world, 60);
    assert_eq!(figures(&read(&world, 0, Step::Second, (25, 26))[0]), [None; 3]);
}

#[test]
fn a_minute_adds_up_the_windows_that_have_megawatts_and_is_not_scaled_up_for_the_others() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_s(&mut world, 90);
    (0..2).for_each(|index| world.kill(index));
    run_s(&mut world, 4);
    world.start(0);
    run_s(&mut world, 60);
    let (minute, parts) =
        (read(&world, 0, Step::Minute, (60, 120))[0], read(&world, 0, Step::Window, (60, 120)));
    let mean_w = parts.iter().filter_map(|it| it.delivered_w).sum::<f64>() / 300.0;
    assert!(mean_w < 37e4 && minute.delivered_w == Some(mean_w.round()), "{mean_w} {minute:?}");
}

#[test]
fn an_owner_that_was_cut_off_from_a_gateway_gets_the_megawatts_from_the_other() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_s(&mut world, 60);
    world.cuts = vec![(1, 0)];
    run_s(&mut world, 60);
    world.cuts.clear();
    run_s(&mut world, 1000);
    assert_known(&world, 1, (60, 120));
    assert_known(&world, 0, (60, 120));
}

#[test]
fn they_come_from_the_gateways_if_both_owners_were_gone_or_cut_off() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_keeping(&mut world, 70, true);
    (0..2).for_each(|index| world.kill(index));
    run_keeping(&mut world, 60, true);
    world.disks[0].restore(&Default::default());
    world.start(0);
    run_keeping(&mut world, 20, true);
    world.cuts = vec![(1, 0)];
    world.controllers[0].as_mut().unwrap().cuts.push(0);
    run_keeping(&mut world, 40, true);
    world.cuts.clear();
    run_keeping(&mut world, 20, true);
    world.controllers[0].as_mut().unwrap().cuts.clear();
    run_keeping(&mut world, 50, true);
    assert_known(&world, 0, (60, 240));
}

#[test]
fn commands_that_come_late_correct_what_was_asked_and_it_is_unknown_meanwhile() {
    for (cut_s, activation) in [(1, -500), (6, 1000), (6, -500), (30, 0)] {
        let mut world = World::after(2.0);
        world.holder = Some(0);
        run_keeping(&mut world, 60, true);
        world.controllers[0].as_mut().unwrap().cuts.push(0);
        world.activation = activation;
        run_keeping(&mut world, cut_s, true);
        let asked = |world: &World, index, step, seconds| {
            Vec::from_iter(read(world, index, step, seconds).iter().map(|window| window.asked_w))
        };
        let truth = Some(f64::from(activation) * if activation < 0 { 2e3 } else { 1e3 });
        for step in [Step::Window, Step::Second].into_iter().filter(|_| cut_s > 4) {
            let shown = asked(&world, 0, step, (63, 66));
            assert!(shown.iter().all(|watts| [None, truth].contains(watts)), "{shown:?}");
        }
        world.controllers[0].as_mut().unwrap().cuts.clear();
        // The second time, the owners have compared their disks.
        for seconds in [60, 700] {
            run_keeping(&mut world, seconds, true);
            assert_eq!(asked(&world, 1, Step::Second, (63, 64)), [truth]);
            for step in Step::ALL {
                assert_eq!(asked(&world, 0, step, (60, 120)), asked(&world, 1, step, (60, 120)));
            }
        }
    }
}

#[test]
fn a_reserve_that_is_made_up_later_is_the_one_that_the_controller_gave_then() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_keeping(&mut world, 70, true);
    world.kill(1);
    world.cuts = vec![(1, 0)];
    run_keeping(&mut world, 60, true);
    Arc::make_mut(&mut world.map).settings.emergency_stop = true;
    run_keeping(&mut world, 5, true);
    world.kill(0);
    world.start(0);
    world.cuts.clear();
    run_keeping(&mut world, 20, true);
    assert_known(&world, 0, (60, 120));
    assert_eq!(read(&world, 0, Step::Second, (150, 151))[0].reserve_down_w, Some(0.0));
}

#[test]
fn the_reserve_stands_while_no_gateway_knows_any_headroom() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_s(&mut world, 10);
    world.run_s(5.0);
    for window in read(&world, 0, Step::Window, (13, 15)) {
        assert_eq!(
            [window.reserve_up_w, window.headroom_coverage, window.delivered_w],
            [Some(8e5), Some(0.0), None]
        );
    }
}

#[test]
fn a_dispatch_is_marked_if_the_controller_foresees_a_shortfall_or_the_meters_show_one() {
    let mut world = World::after(2.0);
    (world.holder, world.reporting[1], world.reporting[3]) = (Some(0), 0, SIZES[3] / 2);
    // The devices deliver 390 kW.
    let mut is_missed = |asked_w, shortfall_w, seconds| {
        (world.activation, world.dispatch, world.standing.shortfall_w) = (400, (400, asked_w), shortfall_w);
        run_s(&mut world, seconds);
        let question = Question::Window(world.view(0).current);
        let part = world.ask(0, (Scope::Regions, &[1]), &question, None).unwrap().remove(0);
        part.response.unwrap().dispatch_missed
    };
    assert!(!is_missed(400_000, 10_000, 6));
    assert!(is_missed(400_000, 30_000, 1));
    assert!(!is_missed(650_000, 0, 1), "it has just been ordered");
    assert!(is_missed(650_000, 0, 4));
    assert!(is_missed(300_000, 0, 6), "too much is no better");
    assert!(!is_missed(0, 0, 1));
}

#[test]
fn products_are_missed_by_a_twentieth_of_what_is_sold_and_never_by_the_blur_of_the_baselines() {
    let mut world = World::after(2.0);
    (world.holder, world.reporting[1], world.reporting[3]) = (Some(0), 0, SIZES[3] / 2);
    // The devices deliver 390 kW, and a thousandth asks 1 kW.
    for (committed_w, activation, is_missed) in
        [(400_000, 368, false), (400_000, 360, true), (800_000, 420, false), (800_000, 440, true)]
    {
        world.activation = activation;
        world.standing.products =
            vec![Activated { product: Product::FcrN, committed_w, asked_w: 1000 * i64::from(activation) }];
        run_s(&mut world, 4);
        let question = Question::Window(world.view(0).current);
        let part = world.ask(0, (Scope::Regions, &[1]), &question, None).unwrap().remove(0);
        assert_eq!(part.response.unwrap().products_missed, is_missed, "{activation}");
    }
}

#[test]
fn what_slow_meters_give_between_their_readings_is_no_miss() {
    let mut world = World::after(2.0);
    (world.holder, world.reporting[1], world.reporting[3]) = (Some(0), 0, SIZES[3] / 2);
    // The windows show 390 kW, from 1 MW of headroom.
    let mut is_missed = |asked_w, slow_w: i64| {
        (world.activation, world.dispatch) = (400, (400, asked_w));
        world.standing.reserve[3].up_w = 200_000 + slow_w;
        run_s(&mut world, 6);
        let question = Question::Window(world.view(0).current);
        let part = world.ask(0, (Scope::Regions, &[1]), &question, None).unwrap().remove(0);
        part.response.unwrap().dispatch_missed
    };
    assert!(!is_missed(650_000, 1_000_000));
    assert!(is_missed(650_000, 333_000), "more lacks than their part");
    assert!(is_missed(300_000, 1_000_000), "they explain no excess");
}

/// All but `asked_w` and the reserve, which need the commands.
fn assert_rebuilt(world: &World, seconds: (u64, u64)) {
    for window in Step::ALL.into_iter().flat_map(|step| read(world, 0, step, seconds)) {
        let figures = [window.reserve_up_w, window.delivered_w, window.asked_w];
        assert_eq!(figures, [None, Some(39e4), None], "{window:?}");
        assert!((0.49..0.5).contains(&window.headroom_coverage.unwrap()), "{window:?}");
    }
}

#[test]
fn they_come_from_gateways_and_controllers_long_after_both_owners_went_with_or_without_their_disks() {
    for (loses_disks, restarts) in [(false, false), (true, false), (true, true)] {
        let (mut world, disk) = (World::after(2.0), Arc::new(MemoryDisk::new()));
        world.controllers[0] = Some(Controller::on(&disk));
        world.holder = Some(0);
        run_keeping(&mut world, 130, true);
        (0..2).for_each(|index| world.kill(index));
        run_keeping(&mut world, 120, true);
        Arc::make_mut(&mut world.map).settings.emergency_stop = true;
        run_keeping(&mut world, 800, true);
        disk.power_cut();
        world.controllers[0] = Some(Controller::on(&disk));
        if loses_disks {
            world.disks[0].restore(&Default::default());
        }
        if restarts {
            // It has counted the readings again, and has none of the megawatts yet.
            let powers = std::mem::take(&mut world.powers);
            world.start(0);
            world.run_s(60.0);
            world.kill(0);
            world.powers = powers;
        }
        world.start(0);
        world.run_s(90.0);
        assert_known(&world, 0, (60, 240));
        let stopped = read(&world, 0, Step::Minute, (300, 360))[0];
        assert_eq!([stopped.reserve_up_w, stopped.delivered_w], [Some(0.0), Some(39e4)]);
        let Range { start, end } = World::span(60, 300);
        let (range, page) = (start.start_ms()..end.start_ms(), |range| world.commands(0, range, usize::MAX));
        let logged = page(range.clone());
        assert!(logged.gaps.is_empty() && !logged.stale, "{:?}", logged.gaps);
        assert!(logged.commands.iter().map(|it| &it.seq).eq(world.signed.range(range).map(|(_, seq)| seq)));
    }
}

#[test]
fn a_gateway_that_was_down_is_asked_once_it_is_back_and_the_commands_come_from_the_disk() {
    for away_s in [30.0, 900.0] {
        let mut world = World::after(2.0);
        world.holder = Some(0);
        run_keeping(&mut world, 70, true);
        world.kill(1);
        world.cuts = vec![(1, 0)];
        run_keeping(&mut world, 60, true);
        set_state(&mut world, 1, NodeState::Down);
        world.kill(0);
        world.controllers = [(); 2].map(|()| Some(Default::default()));
        world.start(0);
        world.run_s(away_s);
        world.cuts.clear();
        set_state(&mut world, 1, NodeState::Up);
        world.run_s(90.0);
        assert_known(&world, 0, (60, 120));
    }
}

#[test]
fn a_start_asks_again_for_the_chunks_that_lack_a_part_of_theirs() {
    let mut world = World::after(2.0);
    (0..2).for_each(|index| world.kill(index));
    run_keeping(&mut world, 900, true);
    let all = world.powers.clone();
    world.powers.iter_mut().for_each(|power| power.known_eighths /= 2);
    world.start(0);
    world.run_s(60.0);
    assert!(read(&world, 0, Step::Minute, (60, 120))[0].headroom_coverage.is_some_and(|it| it < 0.25));
    world.kill(0);
    world.powers = all;
    world.start(0);
    world.run_s(60.0);
    assert_rebuilt(&world, (60, 120));
}

#[test]
fn while_history_lags_no_old_chunk_is_asked_for_or_dropped() {
    let mut world = World::after(2.0);
    (0..2).for_each(|index| world.kill(index));
    run_keeping(&mut world, 2400, true);
    (world.makes_up, world.repeats) = (0, 0);
    world.start(0);
    world.run_s(90.0);
    assert!(world.repeats < 120, "{} of 240 chunks, 60 of them recent", world.repeats);
    world.makes_up = 1;
    world.run_s(90.0);
    assert_rebuilt(&world, (60, 1680));
}

#[test]
fn no_gateway_is_asked_to_repeat_the_power_of_a_silent_feeder() {
    let mut world = World::after(2.0);
    (world.holder, world.reporting) = (Some(0), [0, 0, 0, SIZES[3]]);
    run_s(&mut world, 60);
    world.repeats = 0;
    run_s(&mut world, 60);
    assert_eq!(world.repeats, 0);
}

/// Gives an aggregator a part of feeder 1's window, as a gateway does that has had some of its devices.
fn give_part(world: &mut World, index: usize, window: Window, (known_eighths, delivered_w): (u32, i64)) {
    let mut part = FeederPower { feeder: 1, window, known_eighths, ..FeederPower::default() };
    part.classes[0].delivered_w = delivered_w;
    world.deliver(Role::Gateway.node(1), index, Message::Power(PowerMessage::Feeders(vec![part])));
}

fn delivered(world: &World, step: Step, seconds: (u64, u64)) -> [Vec<Option<f64>>; 2] {
    [0, 1].map(|index| read(world, index, step, seconds).iter().map(|it| it.delivered_w).collect())
}

#[test]
fn of_two_equal_parts_both_owners_keep_the_same_whichever_comes_first() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_s(&mut world, 23);
    let window = world.window().minus(1);
    for (index, watts) in [(0, 1000), (0, 2000), (1, 2000), (1, 1000)] {
        give_part(&mut world, index, window, (8, watts));
    }
    run_s(&mut world, 5);
    let [one, other] = delivered(&world, Step::Window, (24, 26));
    assert!(one == other && one.contains(&Some(392e3)), "{one:?} {other:?}");
}

#[test]
fn owners_whose_chunks_weigh_the_same_still_even_out_their_megawatts() {
    // Each has heard another part of one window, or a part of another window.
    for (back, expected) in [(0, [0, 1]), (1, [1, 1])] {
        let mut world = World::after(2.0);
        world.holder = Some(0);
        run_s(&mut world, 83);
        let window = world.window().minus(1);
        give_part(&mut world, 0, window, (8, 1000));
        give_part(&mut world, 1, window.minus(back), (8, 2000));
        run_s(&mut world, 70);
        let [one, other] = delivered(&world, Step::Window, (84, 86));
        let count = |watts| one.iter().filter(|it| **it == Some(watts)).count();
        assert!(one == other && [391e3, 392e3].map(count) == expected, "{one:?} {other:?}");
    }
}

#[test]
fn one_owners_devices_and_the_others_commands_make_up_what_was_asked() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    run_keeping(&mut world, 78, true);
    world.controllers[0].as_mut().unwrap().cuts.push(0);
    world.cuts = vec![(1, 1)];
    run_keeping(&mut world, 20, true);
    // The controller loses its log, and the owner that has heard it never hears the gateway.
    world.controllers[0] = Some(Controller::default());
    run_keeping(&mut world, 160, true);
    for index in 0..2 {
        for window in read(&world, index, Step::Window, (85, 95)) {
            assert_eq!([window.asked_w, window.delivered_w], [5e5, 39e4].map(Some), "{index} {window:?}");
        }
    }
}

#[test]
fn a_new_owner_asks_for_the_megawatts_that_a_fetched_chunk_lacks() {
    let mut world = World::after(2.0);
    (0..2).for_each(|index| world.kill(index));
    run_keeping(&mut world, 900, true);
    let powers = std::mem::take(&mut world.powers);
    world.start(1);
    world.run_s(60.0);
    world.powers = powers;
    world.disks[0].restore(&Default::default());
    world.start(0);
    world.run_s(60.0);
    assert_rebuilt(&world, (60, 120));
}
