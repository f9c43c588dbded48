//! Windows that are still in memory.

use std::collections::BTreeMap;

use std::sync::Arc;

use nordlicht_aggregator::Unknown;
use nordlicht_aggregator::history::Retention;
use nordlicht_aggregator::query::Question;
use nordlicht_api::client::Scope;
use nordlicht_api::reply::Step;
use nordlicht_core::catalogue::Tenure;
use nordlicht_core::message::member::{FeederReport, GatewayReport, MemberMessage, Reached, Report};
use nordlicht_core::message::windows::{FeederWindow, Publish, RegionWindows, Watermark, WindowsMessage};
use nordlicht_core::{ClusterTime, Message, Mono, NodeInfo, Role, Roster, Totals};

use crate::world::{SIZES, World};

fn world() -> World {
    World::new(Retention::default())
}

#[test]
fn the_current_window_is_whole_as_soon_as_its_last_piece_is_in() {
    let mut world = world();
    for _ in 0..20 {
        world.run_s(0.1);
        for region in world.current(0, Scope::Regions).unwrap() {
            assert_eq!(
                (region.coverage, region.partial, region.stale, region.is_final),
                (1.0, false, false, false)
            );
            assert_eq!(region.window(), world.window().minus(3));
        }
    }
}

#[test]
fn nor_is_it_current_sooner_when_each_fast_device_has_only_its_first_reading_in() {
    let mut world = world();
    world.slots = 8;
    // From the first window in which they report faster.
    world.run_s(0.1);
    for _ in 0..20 {
        world.run_s(0.1);
        for region in world.current(0, Scope::Regions).unwrap() {
            assert_eq!((region.revision, region.window()), (8 * region.enrolled, world.window().minus(3)));
        }
    }
}

#[test]
fn leases_survive_a_site_only_if_those_who_are_left_hear_each_other() {
    let mut world = world();
    let map = Arc::make_mut(&mut world.map);
    let nodes = [Role::Coordinator.node(1), Role::Coordinator.node(2), Role::Controller.node(1)];
    for (node, site) in nodes.into_iter().zip(["b", "c", "b"]) {
        map.nodes.insert(node, NodeInfo { site: site.into(), ..map.nodes[&Role::Gateway.node(0)].clone() });
    }
    map.version += 1;
    world.run_s(0.5);
    let mut survives = |unheard: [&[u16]; 3]| {
        for (node, unheard) in nodes.into_iter().zip(unheard) {
            let own = Report { unheard_coordinators: unheard.into(), ..Default::default() };
            world.deliver(node, 0, Message::Member(MemberMessage::Report(own)));
        }
        let view = world.view(0);
        view.site_losses(&view.copies)[0].leases_survive
    };
    assert!(survives([&[], &[], &[]]) && survives([&[0], &[0], &[0]]));
    assert!(!survives([&[], &[], &[2]]) && !survives([&[2], &[1], &[]]));
}

#[test]
fn a_relay_that_hears_no_device_or_that_a_feeder_does_not_hear_does_not_count_as_a_survivor() {
    let mut world = world();
    let map = Arc::make_mut(&mut world.map);
    for (index, site) in [(0, "a"), (1, "b")] {
        let info = NodeInfo { site: site.into(), ..map.nodes[&Role::Gateway.node(0)].clone() };
        map.nodes.insert(Role::Relay.node(index), info);
    }
    map.placements.iter_mut().for_each(|it| it.relays = [0, 1]);
    map.version += 1;
    let mut hellos = [0; 2];
    let steps = [
        (1, None, 60, true),
        (0, None, 60, false),
        (1, None, 1, true),
        (1, Some(2), 1, false),
        (1, None, 1, true),
    ];
    for (heard, unreached, seconds, survives) in steps {
        for _ in 0..seconds {
            world.run_s(1.0);
            let owned = vec![FeederReport {
                feeder: 0,
                epoch: 1,
                offered_per_s: 5,
                accepted_per_s: 5,
                backlog_per_s: 0,
                agreed: true,
            }];
            let own =
                Report { gateway: Some(GatewayReport { owned, ..Default::default() }), ..Default::default() };
            world.deliver(Role::Gateway.node(0), 0, Message::Member(MemberMessage::Report(own)));
            for relay in 0..2 {
                hellos[relay] += [1, heard][relay];
                let unreached = Vec::from_iter(unreached.filter(|_| relay == 1));
                let own = Report {
                    reached: Box::new(Reached {
                        frames: hellos[relay],
                        feeders: 4,
                        unreached,
                        ..Reached::default()
                    }),
                    ..Default::default()
                };
                world.deliver(Role::Relay.node(relay as u16), 0, Message::Member(MemberMessage::Report(own)));
            }
        }
        let view = world.view(0);
        let losses = Vec::from_iter(view.site_losses(&view.copies).iter().map(|it| it.relays_survive));
        assert_eq!(losses, [survives, true]);
    }
    // The controller in the relay's own site is the one that counts.
    let map = Arc::make_mut(&mut world.map);
    map.nodes.entry(Role::Controller.node(1)).and_modify(|it| it.site = "b".into());
    map.version += 1;
    world.run_s(0.5);
    for reached in [[true, false], [false, true]] {
        for (controller, reached) in (0..).zip(reached) {
            let own = Report { peers: [(0, true), (1, reached)].into(), ..Default::default() };
            world.deliver(Role::Controller.node(controller), 0, Message::Member(MemberMessage::Report(own)));
        }
        let view = world.view(0);
        let losses = Vec::from_iter(view.site_losses(&view.copies).iter().map(|it| it.relays_survive));
        assert_eq!(losses, [reached[1], true]);
    }
}

#[test]
fn a_stream_of_many_feeders_lifts_their_marks_faster_than_they_came() {
    let mut world = world();
    let sizes = [&SIZES[..], &[0; 996]].concat();
    (world.roster, world.gateways_roster) = (Roster::numbered(&sizes, 2), 2);
    world.roster.version = 2;
    let map = Arc::make_mut(&mut world.map);
    map.placements.resize(1000, map.placements[0]);
    (map.version, map.roster_version) = (map.version + 1, 2);
    world.run_s(20.0);
    let view = world.view(0);
    let (region, ids) = (view.served(0).unwrap(), Vec::from_iter((0..1000).step_by(2)));
    let marked = Vec::from_iter(ids.iter().map(|id| (*id, World::span(5, 10))));
    let lifted = region.lifted(&region.groups(Scope::Feeders, &ids), &marked);
    let oldest = World::span(5, 5).start..World::span(5, 5).start.plus(4);
    assert_eq!(lifted.len(), 4 * 500);
    assert!(lifted.iter().all(|it| !it.stale && oldest.contains(&it.window())));
}

#[test]
fn silent_feeders_are_published_on_time_and_count_in_their_region() {
    let mut world = world();
    world.reporting[2] = 0;
    world.run_s(2.0);
    let region = world.current(0, Scope::Regions).unwrap()[0];
    assert_eq!((region.devices, region.enrolled, region.coverage, region.partial), (10, 30, 0.333333, true));

    world.reporting = [0; 4];
    world.run_s(2.0);
    for _ in 0..10 {
        world.run_s(0.1);
        let view = world.view(0);
        assert!(view.time.ms() - view.current.end_ms() < 900);
        for feeder in world.current(0, Scope::Feeders).unwrap() {
            assert_eq!((feeder.coverage, feeder.partial, feeder.stale), (0.0, true, false));
            assert_eq!(feeder.frequency_hz, None);
        }
    }
}

#[test]
fn coverage_is_never_rounded_up() {
    let mut world = world();
    for (devices, coverage, partial) in [(2999, 0.999666, false), (2700, 0.9, false), (2699, 0.899666, true)]
    {
        world.reporting[3] = devices;
        world.run_s(2.0);
        let feeder = world.current(0, Scope::Feeders).unwrap()[3];
        assert_eq!((feeder.coverage, feeder.partial), (coverage, partial));
    }
}

#[test]
fn the_revision_with_more_readings_stands_and_live_streams_repeat_it() {
    let mut world = world();
    world.reporting[0] = 4;
    world.run_s(3.0);
    let (before, window) = (world.view(0), world.window().minus(8));
    let news = |world: &World, told_at| {
        let (first, last) = (before.current, world.view(0).current);
        let question = Question::News { stream: 1, first, told: first, last, marked: Vec::new() };
        world.ask(0, (Scope::Feeders, &[0]), &question, told_at).unwrap().remove(0).windows.windows
    };
    assert_eq!(news(&world, None).len(), 1);
    world.publish(0, window, 9);
    world.publish(0, window, 7);
    world.run_s(0.2);
    assert_eq!(world.assert_exact(0, Step::Window, window..window.plus(1))[0].revision, 9);

    let (after, news) = (world.view(0), news(&world, Some(before.time)));
    let news: Vec<_> = news.iter().map(|told| (told.window(), told.revision)).collect();
    assert_eq!(news, [(window, 9), (after.current, 4)]);
}

#[test]
fn only_gateways_publish() {
    let mut world = world();
    let window = world.window().minus(5);
    let totals = Totals { readings: 99, ..Totals::default() };
    let windows = vec![FeederWindow { feeder: 0, window, totals }];
    let time = ClusterTime(world.window().start_ms() * 1_000);
    let watermark = Watermark { time, epoch: 1, ..Watermark::default() };
    let regions = vec![RegionWindows { region: 0, seq: 1, refilled: 0, windows, watermark }];
    let publish = WindowsMessage::Publish(Publish {
        boot: 0,
        regions,
        made: Default::default(),
        compared_from: Default::default(),
    });
    world.deliver(Role::Relay.node(0), 0, Message::Windows(publish));
    world.assert_exact(0, Step::Window, window..window.plus(1));
}

#[test]
fn a_cut_off_aggregator_marks_only_what_it_cannot_know_and_then_refills() {
    let mut world = world();
    world.reporting[2] = 5;
    world.run_s(60.0);
    world.cuts.push((1, 0));
    world.publish(2, World::span(10, 11).start, 20);
    for _ in 0..30 {
        world.run_s(0.1);
        let (mine, truth) = (world.current(0, Scope::Feeders).unwrap(), &world.saved);
        for feeder in mine {
            let whole = feeder.revision == u64::from(truth[&(feeder.window(), feeder.id)].readings);
            assert!(if feeder.id < 2 { whole && !feeder.stale } else { whole || feeder.stale }, "{feeder:?}");
        }
    }
    assert!(world.current(1, Scope::Regions).unwrap().iter().all(|region| !region.stale));

    world.cuts.clear();
    world.run_s(1.0);
    assert!(world.assert_exact(0, Step::Window, World::span(1, 65)).iter().all(|feeder| !feeder.stale));
}

#[test]
fn a_restarted_aggregator_refuses_until_it_knows_what_it_published_before() {
    let mut world = world();
    world.run_s(30.0);
    world.kill(0);
    world.compared = false;
    world.start(0);
    world.run_s(0.3);
    assert!(matches!(world.current(0, Scope::Regions), Err(Unknown::Refilling)));

    // The gateways have answered its refill, but with nothing, since they have restarted too.
    world.run_s(3.0);
    assert!(matches!(world.read(0, Step::Window, World::span(5, 30)), Err(Unknown::Refilling)));
    assert_eq!(world.current(0, Scope::Regions).unwrap()[0].coverage, 1.0);

    world.compared = true;
    for ((window, feeder), totals) in world.saved.clone() {
        world.publish(feeder, window, totals.devices);
    }
    world.run_s(1.0);
    assert!(world.assert_exact(0, Step::Window, World::span(1, 35)).iter().all(|feeder| !feeder.stale));
}

#[test]
fn what_a_restarted_aggregator_published_before_is_stale_while_its_only_copy_is_away() {
    let mut world = world();
    world.run_s(10.0);
    world.kill(0);
    world.start(0);
    let stale_after = |world: &mut World, seconds: f64, former: Option<Tenure>| {
        let tenures = &mut Arc::make_mut(&mut world.catalogue.tenures)[2];
        *tenures = former.into_iter().chain(tenures.pop()).collect();
        world.catalogue.version += 1;
        world.run_s(seconds);
        assert!(world.current(0, Scope::Feeders).unwrap().iter().all(|feeder| !feeder.stale));
        let before = world.read(0, Step::Window, World::span(5, 6)).unwrap();
        before[..4].iter().map(|feeder| feeder.stale).collect::<Vec<_>>()
    };
    let away = Tenure::new(World::span(0, 10), vec![7]);
    assert_eq!(stale_after(&mut world, 4.0, Some(away)), [false, false, true, false]);
    assert_eq!(stale_after(&mut world, 1.0, None), [false; 4]);
}

#[test]
fn windows_whose_holders_are_all_gone_are_stale_since_a_late_reading_may_not_have_been_published() {
    let mut world = world();
    world.reporting[2] = 19;
    world.run_s(20.0);
    Arc::make_mut(&mut world.catalogue.tenures)[2].insert(0, Tenure::new(World::span(0, 10), vec![7, 8]));
    world.catalogue.version += 1;
    world.run_s(1.0);
    let stale = |at| {
        Vec::from_iter(
            world.read(0, Step::Window, World::span(at, at + 1)).unwrap()[..4].iter().map(|it| it.stale),
        )
    };
    assert_eq!((stale(5), stale(12)), (vec![false, false, true, false], vec![false; 4]));
}

#[test]
fn a_stream_lifts_a_mark_whose_cause_has_ended() {
    let mut world = World::after(20.0);
    let (first, mut told, mut stale) = (world.view(0).current, None, BTreeMap::new());
    let mut has_marked = false;
    for tenth in 0..60 {
        // A restore's marks follow the catalogue, and not the gateways.
        if [10, 30].contains(&tenth) {
            let time = world.view(0).time;
            let ends = ClusterTime(time.0 - 5_000_000);
            world.catalogue.undo(ends, time.window(), Default::default());
            world.catalogue.version += 1;
            let map = Arc::make_mut(&mut world.map);
            (map.version, map.settings.restored_to) = (map.version + 1, (tenth == 10).then_some(ends));
        }
        world.run_s(0.1);
        let view = world.view(0);
        let (last, (until, at)) = (view.current, told.unwrap_or((first, None)));
        let question = Question::News { stream: 1, first, told: until, last, marked: Vec::new() };
        let part = world.ask(0, (Scope::Regions, &[0]), &question, at).unwrap().remove(0);
        stale.extend(part.windows.windows.iter().map(|it| (it.window(), it.stale)));
        has_marked |= stale.get(&first) == Some(&true);
        told = Some((last, Some(part.time)));
    }
    assert!(has_marked && !stale.values().any(|stale| *stale), "{stale:?}");
}

#[test]
fn a_stream_lifts_the_marks_of_windows_that_have_left_its_last_ten_seconds() {
    for cut_s in [2, 40] {
        let mut world = World::after(20.0);
        let (first, mut told, mut stale) = (world.view(0).current, None, BTreeMap::new());
        let mut marks = nordlicht_aggregator::Marks::default();
        for fifth in 0..5 * (20 + cut_s) {
            world.cuts = Vec::from_iter((60..60 + 5 * cut_s).contains(&fifth).then_some((0, 0)));
            world.run_s(0.2);
            let (last, (until, at)) = (world.view(0).current, told.unwrap_or((first, None)));
            let question =
                Question::News { stream: 1, first, told: until, last, marked: marks.left_behind(last) };
            let part = world.ask(0, (Scope::Feeders, &[0, 2]), &question, at).unwrap().remove(0);
            let carried = part.windows.windows.iter().filter(|it| marks.note(it, last));
            carried.for_each(|it| stale.entry((it.id, it.window())).or_insert_with(Vec::new).push(it.stale));
            told = Some((last, Some(part.time)));
        }
        assert!(stale.values().filter(|words| words.contains(&true)).count() > 5 * cut_s);
        assert_eq!(stale.iter().find(|(_, words)| words.last() == Some(&true)), None);
    }
}

#[test]
fn a_stream_gets_the_revisions_that_an_owner_could_not_give_just_after_its_start() {
    let mut world = World::after(20.0);
    let first = world.view(0).current;
    world.run_s(1.0);
    world.kill(0);
    world.compared = false;
    world.start(0);
    world.run_s(2.0);
    let (mut told, mut revisions) = ((first.plus(1), None), Vec::new());
    for _ in 0..10 {
        let last = world.view(0).current;
        let question = Question::News { stream: 1, first, told: told.0, last, marked: Vec::new() };
        let part = world.ask(0, (Scope::Feeders, &[0]), &question, told.1).unwrap().remove(0);
        assert!(part.windows.windows.iter().all(|it| it.window() >= first));
        revisions.extend(part.windows.windows.iter().filter(|it| it.window() == first).map(|it| it.revision));
        (told, world.compared) = ((last, Some(part.time)), true);
        world.publish(0, first, 10);
        world.run_s(0.2);
    }
    assert_eq!(revisions, [10]);
}

#[test]
fn devices_that_two_gateways_have_heard_count_once_and_only_while_those_report() {
    let mut world = world();
    world.run_s(1.0);
    for (gateway, heard) in [(0, [(0, 10), (1, 10)]), (1, [(0, 7), (2, 10)])] {
        let mut report = Report::default();
        report.reached.heard = heard.into();
        world.deliver(Role::Gateway.node(gateway), 0, Message::Member(MemberMessage::Report(report)));
    }
    let region = world.view(0).region(Default::default(), None);
    assert_eq!((region.heard_coverage, region.slow_devices), (0.666_666, None));
    world.run_s(3.0);
    assert_eq!(world.view(0).region(Default::default(), None).heard_coverage, 0.0);
}

#[test]
fn a_question_about_a_time_range_waits_until_what_was_acked_before_it_is_counted_or_marked() {
    for cuts in [vec![], vec![(0, 0)]] {
        let mut world = World::after(2.0);
        world.reporting[0] = 0;
        world.run_s(20.0);
        let (asked, range) = (Mono(world.now.0 + 1), World::span(10, 11));
        world.cuts = cuts;
        world.publish(0, range.start, 7);
        let question =
            Question::Windows { step: Step::Window, range: range.clone(), now: world.window(), rows: 9 };
        let waited = (0..20).find(|_| {
            let awaits = question.awaits_acks(world.view(0).served(0).unwrap(), asked);
            world.run_s(if awaits { 0.1 } else { 0.0 });
            !awaits
        });
        let window = world.read(0, Step::Window, range).unwrap()[0];
        let expected = if world.cuts.is_empty() { (Some(1), 7, false) } else { (Some(15), 0, true) };
        assert_eq!((waited, window.revision, window.stale), expected);
    }
}

#[test]
fn such_a_question_also_waits_for_as_long_as_a_gateway_may_withhold_totals_without_a_word() {
    let mut world = World::after(20.0);
    world.compared = false;
    let (asked, range) = (world.now, World::span(10, 11));
    let question = Question::Windows { step: Step::Window, range, now: world.window(), rows: 9 };
    let awaits = [0.9, 0.1].map(|seconds| {
        world.run_s(seconds);
        question.awaits_acks(world.view(0).served(0).unwrap(), asked)
    });
    assert_eq!(awaits, [true, false]);
}

#[test]
fn a_stream_is_told_of_revisions_that_are_too_old_for_it_to_carry() {
    let mut world = World::after(20.0);
    let (first, mut told) = (world.view(0).current, None);
    let mut next_news = |world: &mut World, has_failed_over: bool| {
        world.run_s(0.2);
        let (last, (until, at)) = (world.view(0).current, told.unwrap_or((first, None)));
        let question = Question::News { stream: 1, first, told: until, last, marked: Vec::new() };
        let at = at.filter(|_| !has_failed_over);
        let part = world.ask(0, (Scope::Feeders, &[0]), &question, at).unwrap().remove(0);
        told = Some((last, Some(part.time)));
        Vec::from_iter(part.windows.gaps.iter().map(|gap| gap.from..gap.to))
    };
    next_news(&mut world, false);
    // Each round's windows are further from the present, so chunks are revised both before and after they are packed.
    for devices in 100..104 {
        for _ in 0..55 {
            assert_eq!(next_news(&mut world, false), []);
        }
        [first, first.plus(2)].into_iter().for_each(|window| world.publish(0, window, devices));
        assert_eq!(next_news(&mut world, false), vec![first.start_ms()..first.plus(3).start_ms(); 1]);
    }
    assert!(next_news(&mut world, true)[0].contains(&first.start_ms()));
}
