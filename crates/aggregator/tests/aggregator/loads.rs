//! What an aggregator makes of the feeders' loads: their marks, and whether the region follows.

use nordlicht_aggregator::query::{Question, decode_parts, encode_parts};
use nordlicht_api::client::Scope;
use nordlicht_api::reply::{LoadMark, Region};
use nordlicht_core::Role;
use nordlicht_core::loads::{LoadList, Ownership};
use nordlicht_core::message::control::{Holding, Joined, Load, Part};
use nordlicht_core::message::packed::Packed;
use nordlicht_core::message::power::Headroom;

use crate::world::{SIZES, World};

/// The default limit of feeder 3.
const LIMIT_W: i64 = 4000 * SIZES[3] as i64;

type Shown = Option<(LoadMark, Option<[i64; 2]>)>;

fn percent(share: i64) -> i64 {
    LIMIT_W * share / 100
}

fn headroom(watts: i64) -> Headroom {
    Headroom { up_w: watts, down_w: watts }
}

/// Of feeder 3, whose heard devices draw so many percent of its limit.
fn load(drawn: i64, joined: Joined) -> Load {
    let joined = Joined { is_whole: true, ..joined };
    Load { feeder: 3, devices: 2000, power_w: percent(drawn), joined, ..Load::default() }
}

/// Unheard devices with this demand, and the limit as their headroom.
fn part(demand: i64) -> Part {
    Part { seats: 100, headroom: headroom(LIMIT_W), demand_w: [demand.max(0), (-demand).max(0)].map(percent) }
}

/// Lets time pass while this gateway sends the load. Returns region 1 as another aggregator shows it.
fn play(world: &mut World, seconds: f64, sent: Option<(u16, Load)>) -> Region {
    for _ in 0..(5.0 * seconds) as u32 {
        if let Some((gateway, load)) = sent {
            let load = Load { time: world.view(0).time, ..load };
            let list = Packed::with_trailer([load], &Ownership { map_version: 0, gateway }).remove(0);
            world.deliver(Role::Gateway.node(gateway), 0, LoadList::Joined(list).message(1));
        }
        world.run_s(0.2);
    }
    let view = world.view(0);
    let part = world.ask(0, (Scope::Regions, &[1]), &Question::Window(view.current), None).unwrap().remove(0);
    let part = decode_parts(&encode_parts(&vec![Ok(part)])).remove(0).unwrap();
    view.region(part.windows.windows[0], part.response)
}

/// The mark of feeder 3, and its range in percent.
fn shown(region: Region) -> Shown {
    let marked = region.marked_loads.unwrap().into_iter().find(|it| it.feeder == 3)?;
    assert_eq!(marked.limit_w, LIMIT_W as u64);
    let range = marked.least_w.zip(marked.most_w).map(|(least_w, most_w)| [least_w, most_w]);
    Some((marked.mark, range.map(|range| range.map(|watts| 100 * watts / LIMIT_W))))
}

#[test]
fn an_overload_is_marked_with_or_without_a_controller() {
    for holder in [Some(0), None] {
        let mut world = World::after(2.0);
        world.holder = holder;
        for (drawn, is_over) in [(97, false), (120, true), (-120, true), (-100, false)] {
            let region = play(&mut world, 1.0, Some((1, load(drawn, Joined::default()))));
            assert_eq!(shown(region), is_over.then_some((LoadMark::Overloaded, Some([drawn; 2]))));
        }
    }
}

#[test]
fn the_range_allows_for_silent_devices_that_are_off_offline_or_obeying() {
    let (mut world, none) = (World::after(2.0), Joined::default());
    world.holder = Some(0);
    for (activation, drawn, joined, wanted) in [
        (0, 50, Joined { gone: part(2), ..none }, None),
        (0, 50, Joined { gone: part(40), ..none }, Some((LoadMark::InDoubt, [50, 90]))),
        (0, 70, Joined { quiet: part(40), ..none }, Some((LoadMark::AtRisk, [70, 110]))),
        (0, 183, Joined { gone: part(-280), ..none }, Some((LoadMark::AtRisk, [-97, 183]))),
        (-250, 50, Joined { gone: part(40), ..none }, Some((LoadMark::AtRisk, [50, 115]))),
        (250, 50, Joined { gone: part(40), ..none }, Some((LoadMark::InDoubt, [25, 90]))),
        (0, 50, Joined { oversized_w: [0, percent(900)], ..none }, Some((LoadMark::AtRisk, [-850, 50]))),
        // Devices that tell run, and nothing measures their relief. Slow meters have shown theirs.
        (0, 70, Joined { telling: part(40), ..none }, Some((LoadMark::Overloaded, [110, 110]))),
        (250, 70, Joined { telling: part(40), ..none }, Some((LoadMark::AtRisk, [85, 110]))),
        (250, 70, Joined { telling: part(40), awaited: 100, ..none }, None),
    ] {
        world.activation = activation;
        let region = play(&mut world, 3.0, Some((1, load(drawn, joined))));
        assert_eq!(
            shown(region),
            wanted.map(|(mark, range)| (mark, Some(range))),
            "{activation}: {joined:?}"
        );
    }
}

#[test]
fn a_feeder_without_a_whole_load_is_never_shown_as_well() {
    let (mut world, sound) = (World::after(2.0), load(50, Joined::default()));
    let [unknown, at_risk] = [LoadMark::Unknown, LoadMark::AtRisk].map(|mark| Some((mark, None)));
    assert_eq!(shown(play(&mut world, 1.0, None)), unknown);
    assert_eq!(shown(play(&mut world, 1.0, Some((0, sound)))), unknown, "gateway 0 doesn't own it");
    assert_eq!(shown(play(&mut world, 1.0, Some((1, sound)))), None);

    let lacking = Load { joined: Joined::default(), ..sound };
    assert_eq!(shown(play(&mut world, 1.6, Some((1, lacking)))), None, "a new gateway has time to hear all");
    assert_eq!(shown(play(&mut world, 1.0, Some((1, lacking)))), unknown);
    assert_eq!(shown(play(&mut world, 1.0, Some((1, Load { power_w: percent(120), ..lacking })))), at_risk);

    let relieved = Load { quick: Holding { delivered_w: percent(60), ..Holding::default() }, ..sound };
    for (last, wanted) in [(sound, unknown), (load(120, Joined::default()), at_risk), (relieved, at_risk)] {
        play(&mut world, 1.0, Some((1, last)));
        assert_eq!(shown(play(&mut world, 4.0, None)), wanted, "{last:?}");
    }
}

#[test]
fn a_region_follows_by_its_watts_and_not_by_its_readings() {
    let mut world = World::after(2.0);
    world.holder = Some(0);
    // All 2,000 devices that are heard count, and most of them only report.
    for (holding_w, idle_w, overruling, not_following) in [
        (63_000, 0, 0, false),
        (0, 0, 0, false),
        (45_000, 60_000, 0, true),
        (60_000, 45_000, 0, false),
        (63_000, 0, 1200, true),
    ] {
        let quick = Holding { headroom: headroom(holding_w), ..Holding::default() };
        let load = Load { quick, idle: headroom(idle_w), overruling, ..load(0, Joined::default()) };
        assert!(!play(&mut world, 0.6, Some((1, load))).not_following, "a mark takes a second");
        assert_eq!(play(&mut world, 1.0, Some((1, load))).not_following, not_following, "{load:?}");
    }
    assert!(!play(&mut world, 4.0, None).not_following, "late readings are no evidence");
}
