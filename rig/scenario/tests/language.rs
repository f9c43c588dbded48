//! The scenario language, from text to fleet, frequency and faults.

use std::path::Path;

use nordlicht_scenario::{Action, DeviceSet, Link, Scenario};
use nordlicht_wire::Class;

const BASE: &str = "seed = 1\nduration_s = 20\n[cluster]\ngateways = 3\naggregators = 2\ncontrollers = 2\n\
                    relays = 2\ncoordinators = 3\n[fleet]\ndevices = 50_000\nfeeders = 30\nregions = 3\n";

fn parse(rest: &str) -> Scenario {
    Scenario::parse(&format!("{BASE}{rest}"), Path::new("x.toml")).unwrap()
}

#[test]
fn every_shipped_drill_loads_and_survives_json() {
    let drills = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../drills");
    let mut loaded = 0;
    for path in
        [drills.join("field"), drills.join("narrow"), drills].iter().flat_map(std::fs::read_dir).flatten()
    {
        let path = path.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "toml") {
            let scenario = Scenario::load(&path).unwrap();
            assert_eq!(scenario.fleet.sizes().iter().sum::<u32>(), scenario.fleet.devices);
            let copy: Scenario = serde_json::from_str(&serde_json::to_string(&scenario).unwrap()).unwrap();
            assert_eq!(copy, scenario);
            loaded += 1;
        }
    }
    assert!(loaded >= 9);
}

#[test]
fn concentrators_serve_only_the_bundled_devices_of_a_mixed_fleet() {
    let sizes = "[{ feeders = [0], devices = 2_400 }, { feeders = [1], access = 'direct' }, \
                 { feeders = [2], devices = 2_400, access = 'bundled' }]";
    let fleet = parse(&format!("direct_share = 0.25\nsizes = {sizes}")).fleet;
    let served = fleet.concentrators().into_iter().map(|it| (it.feeder, it.devices.len()));
    assert_eq!(Vec::from_iter(served.take(3)), [(0, 1_800), (2, 1_200), (2, 1_200)]);
    assert_eq!((fleet.feeders[0].direct, fleet.feeders[1].direct), (600, fleet.feeders[1].devices));
}

#[test]
fn errors_name_line_and_cause() {
    let cases = [
        ("colour = 1", 13, "unknown key `colour`"),
        ("access = 'radio'", 13, "unknown variant `radio`"),
        ("direct_share = 1.5", 13, "must be from"),
        ("access = 'direct'\ndirect_share = 0.5", 14, "not both"),
        (
            "sizes = [{ feeders = [4], access = 'direct' }]\n[[fault]]\nat = 1\ndo = 'kill'\nnode = 'concentrator:feeder=4'",
            17,
            "has no concentrators",
        ),
        ("mix = { battery = 0.5 }", 13, "add up to 0.500"),
        ("sizes = [{ feeders = [30], devices = 5 }]", 13, "numbered 0 to 29"),
        ("sizes = [{ feeders = [0], devices = 50_000 }]", 10, "at least 50029"),
        ("[[grid]]\nat = 1\nhz = nan", 15, "must be from"),
        ("[[grid]]\nat = 2\nuntil = 1\nhz = 49", 15, "must come after"),
        ("[[grid]]\nat = 1", 13, "exactly one of"),
        ("[[grid]]\nat = 1\nswing = { hz = 1, period_s = 1 }\nramp_s = 1", 16, "unknown key `ramp_s`"),
        ("[[fault]]\nat = 1\ndo = 'melt'", 15, "unknown fault"),
        ("[[fault]]\nat = 1\ndo = 'kill'", 13, "needs `node`"),
        ("[[fault]]\nat = 21\ndo = 'kill'\nnode = 'all'", 14, "after the drill's end"),
        ("[[fault]]\nat = 1\ndo = 'pause'\nnode = 'all'\ndisk = 'old'", 17, "unknown key `disk`"),
        ("[[fault]]\nat = 1\ndo = 'kill'\nnode = 'gateway:3'", 16, "numbered 0 to 2"),
        ("[[fault]]\nat = 1\ndo = 'cut'\nnode = 'all'\nfrom = ['moon']", 17, "names no node"),
        ("[[fault]]\nat = 1\ndo = 'hold'\ndevices = { count = 50_001 }", 16, "only 50000"),
        ("[[fault]]\nat = 1\ndo = 'hold'\ndevices = {}\nevery_s = 1", 17, "needs `for_s`"),
        ("[[fault]]\nat = 1\ndo = 'rate'\ndevices = {}\ninterval_ms = 30", 17, "100, 50 or 25"),
        ("meters = []", 13, "1 to 100 kinds"),
        ("meters = [{ share = 0.5 }, { share = 0.4 }]", 13, "add up to 0.900"),
        ("meters = [{ share = 1, step_hz = 1 }]", 13, "unknown key `step_hz`"),
        ("meters = [{ share = 1, step_mhz = 0 }]", 13, "must be from"),
        ("ids = 'random'", 13, "unknown variant `random`"),
        ("[[grid]]\nat = 1\nhz = 49\nfeeders = [30]", 16, "numbered 0 to 29"),
        ("[[grid]]\nat = 1\nhz = 49\nfeeders = [3]\nregions = [1]", 16, "none of these"),
        ("[[fault]]\nat = 1\ndo = 'kill'\nnode = 'site:1'", 16, "needs `sites`"),
        ("[cores]\ngateways = 0", 14, "must be from 1"),
        ("[cores]\ngateway = 1", 14, "unknown key `gateway`"),
        ("[recovery]\ndrained_s = 1", 13, "needs a fault"),
        ("[[fault]\n", 13, ""),
    ];
    for (rest, line, cause) in cases {
        let error = Scenario::parse(&format!("{BASE}{rest}"), Path::new("x.toml")).unwrap_err().to_string();
        assert!(error.starts_with(&format!("x.toml:{line}: ")) && error.contains(cause), "{rest}: {error}");
    }
}

#[test]
fn the_other_roles_share_the_cores_of_others() {
    let groups = parse("[cores]\nothers = 2\ngateways = 1").cores;
    let shapes: Vec<_> =
        groups.iter().map(|group| (&group.name[..], group.roles.len(), group.cores)).collect();
    assert_eq!(shapes, [("gateways", 1, 1), ("others", 4, 2)]);
}

#[test]
fn the_fleet_follows_its_weights_and_shares() {
    let fleet = parse("sizes = [{ feeders = [1], devices = 4_001, links = 'ideal' }]").fleet;
    let sizes = fleet.sizes();
    assert_eq!(sizes[1], 4_001);
    assert!((f64::from(sizes[0]) / f64::from(sizes[29]) - (48.0f64 / 20.0).sqrt()).abs() < 0.002);
    let share =
        |test: &dyn Fn(u32) -> bool| (10_000..50_000).filter(|&id| test(id)).count() as f64 / 40_000.0;
    assert!((share(&|id| fleet.class(id) == Class::Solar) - 0.35).abs() < 0.01);
    assert!((share(&|id| fleet.link(id) == Link::Mobile) - 0.10).abs() < 0.01);
    assert!(
        fleet.devices_on(1).all(|id| fleet.link(id) == Link::Ideal && fleet.device(fleet.seat(id)) == id)
    );
    let concentrators = fleet.concentrators();
    assert_eq!(concentrators.iter().filter(|concentrator| concentrator.feeder == 1).count(), 3);
    assert!(concentrators.iter().flat_map(|concentrator| concentrator.devices.clone()).eq(0..50_000));
}

#[test]
fn frequency_steps_ramps_and_swings() {
    let grid = parse(
        "[[grid]]\nat = 1\nuntil = 4\nhz = 49.8\n\
         [[grid]]\nat = 3\nuntil = 6\nhz = 49.6\nramp_s = 2\nregions = [1]\n\
         [[grid]]\nat = 10\nuntil = 12\nswing = { hz = -0.3, period_s = 2 }\nregions = [2]",
    )
    .grid;
    let expected =
        [(0, 0.9, 50.0), (0, 1.0, 49.8), (0, 4.0, 50.0), (1, 4.0, 49.7), (1, 5.5, 49.6), (2, 10.5, 49.7)];
    for (region, t, hz) in expected {
        assert!((grid.hz(region, t) - hz).abs() < 1e-9, "{region} at {t}");
    }
    let steps: Vec<_> = grid.steps(20.0).iter().map(|step| (step.at, step.region)).collect();
    assert_eq!(steps, [(1.0, 0), (1.0, 1), (1.0, 2), (4.0, 0), (4.0, 2), (6.0, 1)]);
    assert_eq!(grid.extremes(20.0), (49.6, 50.3));
}

#[test]
fn a_feeder_island_has_its_own_frequency_until_it_rejoins() {
    let grid = parse(
        "[[grid]]\nat = 1\nuntil = 8\nhz = 49.6\nramp_s = 4\n\
         [[grid]]\nat = 2\nuntil = 4\nhz = 50.3\nramp_s = 1\nfeeders = [3, 4, 6]\n\
         [[grid]]\nat = 7\nhz = 50.1\nfeeders = [6]",
    )
    .grid;
    let expected = [
        (3, 1.5, 49.95),
        (3, 2.5, 50.1),
        (4, 3.5, 50.3),
        (0, 3.5, 49.75),
        (3, 4.0, 49.7),
        (3, 9.0, 50.0),
        (6, 9.0, 50.1),
    ];
    for (feeder, t, hz) in expected {
        assert!((grid.hz(grid.zone(feeder), t) - hz).abs() < 1e-9, "{feeder} at {t}");
    }
    assert_eq!([1.9, 2.0, 4.0].map(|t| grid.is_apart(grid.zone(3), t)), [false, true, false]);
    assert!(grid.steps(20.0).iter().all(|step| step.at == 8.0));
}

#[test]
fn scattered_ids_are_distinct_and_spread_over_32_bits() {
    let fleet = parse("ids = 'scattered'").fleet;
    let mut all: Vec<_> = (0..50_000).map(|device| (fleet.id(device), fleet.seat(device))).collect();
    let [own, other] = [7, 8].map(|feeder| fleet.ids_on(feeder));
    let ids: Vec<_> = fleet.devices_on(7).map(|device| fleet.id(device)).collect();
    assert!(ids.is_sorted() && ids[0] < 1 << 23 && ids[ids.len() - 1] > 255 << 24);
    assert!((0..).zip(ids).all(|(seat, id)| own.seat(id) == Some(seat) && other.seat(id).is_none()));
    assert_eq!(own.seat(u32::MAX), None);
    all.sort_unstable();
    assert!(all.windows(2).all(|pair| pair[0].0 < pair[1].0));
    assert!(all.windows(2).filter(|pair| pair[0].1.feeder == pair[1].1.feeder).count() < 1000);
}

#[test]
fn nodes_are_dealt_out_to_sites() {
    let text = BASE.replace("[cluster]", "history = { hours = 2 }\n[cluster]\nsites = 3\nsite_rtt_ms = 6");
    let kill = |site| {
        let fault = format!("[[fault]]\nat = 1\ndo = 'kill'\nnode = 'site:{site}'");
        Scenario::parse(&format!("{text}{fault}"), Path::new("x.toml"))
    };
    let nodes: Vec<_> = kill(2).unwrap().cluster.in_site(2).map(|node| node.to_string()).collect();
    assert!(nodes.len() == 2 && nodes.iter().all(|node| node.ends_with(":2")));
    assert!(kill(3).unwrap_err().cause.contains("sites are numbered 0 to 2"));
}

#[test]
fn faults_repeat_and_draw_their_own_devices() {
    let fault = "[[fault]]\nat = 1\nuntil = 5.2\nevery_s = 2\nfor_s = 0.5\ndo = 'off'\n\
                 devices = { regions = [1], count = 500 }\n";
    let scenario = parse(&fault.repeat(2));
    let turns: Vec<_> =
        scenario.occurrences().iter().map(|turn| (turn.fault, turn.at, turn.until.unwrap())).collect();
    assert_eq!(
        turns,
        [(0, 1.0, 1.5), (1, 1.0, 1.5), (0, 3.0, 3.5), (1, 3.0, 3.5), (0, 5.0, 5.2), (1, 5.0, 5.2)]
    );

    let (fleet, Action::Devices { devices, .. }) = (&scenario.fleet, &scenario.faults[0].action) else {
        panic!()
    };
    let picked = devices.pick(fleet, 0, None);
    assert_eq!(picked.len(), 500);
    assert!(picked.iter().all(|id| fleet.region(fleet.seat(id).feeder) == 1 && picked.contains(id)));
    assert_ne!(picked, devices.pick(fleet, 1, None));
    let attached: DeviceSet = [fleet.devices_on(3), fleet.devices_on(4)].into_iter().collect();
    assert!(devices.pick(fleet, 0, Some(&attached)).iter().all(|id| fleet.seat(id).feeder == 4));
}

#[test]
fn unsealed_readings_come_in_whole_spans_and_without_a_history() {
    let load = |top: &str| Scenario::parse(&format!("{top}\n{BASE}"), Path::new("x.toml"));
    let unsealed = load("unsealed = { horizon_s = 200, period_s = 0 }").unwrap().unsealed.unwrap();
    assert_eq!((unsealed.horizon_s, unsealed.period_s), (200, 0));
    for (top, cause) in [
        ("unsealed = { horizon_s = 650, period_s = 0 }", "must be from"),
        ("unsealed = { horizon_s = 640, period_s = 15 }", "a multiple of 10"),
        ("unsealed = { horizon_s = 640, period_s = 0 }\nhistory = { hours = 1 }", "not both"),
    ] {
        assert!(load(top).unwrap_err().cause.contains(cause), "{top}");
    }
}
