//! For a while, devices don't hold what they were last told.

use nordlicht_wire::Class;

use crate::model::{ALWAYS, DEVICES, Feeder, Make, Mishap, Outage, Region, USUAL, make};

pub const FROM_S: f64 = 15.0;

#[derive(Clone, Copy, Debug)]
pub enum Cause {
    Servers(Outage),
    /// Another controller holds the region afterwards.
    Takeover(Outage),
    /// The first commands afterwards are lost for so long.
    SlowReturn(Outage, f64),
    Stop,
    /// It befalls all devices, or only the first make.
    All(Mishap),
    Some(Mishap),
    /// They are heard for a second before they get a command.
    Reboot,
}

pub fn causes() -> Vec<Cause> {
    let outages = [Outage::Idle, Outage::ControllersPaused, Outage::AllPaused, Outage::Dead];
    let of_servers = outages.into_iter().flat_map(|it| {
        [Cause::Servers(it), Cause::Takeover(it), Cause::SlowReturn(it, 0.4), Cause::SlowReturn(it, 1.5)]
    });
    let of_devices = [Mishap::Deaf, Mishap::Offline, Mishap::Off].map(|it| [Cause::All(it), Cause::Some(it)]);
    of_servers.chain(of_devices.into_iter().flatten()).chain([Cause::Stop, Cause::Reboot]).collect()
}

/// With the second from which commands arrive again.
pub fn interrupted(mut region: Region, cause: Cause, for_s: f64) -> (Region, f64) {
    let (seconds, mut back_s) = (FROM_S..FROM_S + for_s, FROM_S + for_s);
    match cause {
        Cause::Servers(outage) | Cause::Takeover(outage) | Cause::SlowReturn(outage, _) => {
            (region.outage, back_s) = ((outage, seconds.clone()), back_s + outage.waking_s());
        }
        Cause::Stop => region.stop = seconds.clone(),
        _ => {}
    }
    if let Cause::Takeover(_) = cause {
        region.holder = vec![(FROM_S, 1)];
    }
    let lost_s = match cause {
        Cause::SlowReturn(_, lost_s) => lost_s,
        Cause::Reboot => 1.0,
        _ => 0.0,
    };
    for feeder in &mut region.feeders {
        feeder.deaf = seconds.end..back_s + lost_s;
        let (makes, mishap) = match cause {
            Cause::All(mishap) => (feeder.makes.len(), mishap),
            Cause::Some(mishap) => (1, mishap),
            Cause::Reboot => (feeder.makes.len(), Mishap::Off),
            _ => continue,
        };
        feeder.mishaps.extend((0..makes).map(|make| (make, mishap, seconds.clone())));
    }
    (region, back_s + lost_s)
}

fn fleets() -> Vec<(&'static str, Vec<Make>)> {
    let halves = |class, says| vec![Make { says, ..make(class, DEVICES / 2, 5000.0, 5000.0) }; 2];
    vec![
        ("batteries", halves(Class::Battery, Some(1.0))),
        ("silent batteries", halves(Class::Battery, None)),
        ("chargers", halves(Class::Charger, Some(1.0))),
        ("usual", USUAL.map(|it| Make { up_w: 4.0 * it.up_w, down_w: 4.0 * it.down_w, ..it }).to_vec()),
    ]
}

/// `judge` gets each interrupted region, and the second from which commands arrive again.
fn assert_all(region: impl Fn(&[Make]) -> Vec<Region>, judge: impl Fn(&Region, f64) -> Result<(), String>) {
    let mut failures = Vec::new();
    for (name, makes) in fleets() {
        for (index, region) in region(&makes).into_iter().enumerate() {
            for cause in causes() {
                for for_s in [0.5, 1.5, 2.0, 2.6, 3.5, 6.0, 15.0] {
                    let (region, back_s) = interrupted(region.clone(), cause, for_s);
                    if let Err(why) = judge(&region, back_s) {
                        failures.push(format!("{name} {index}, {cause:?} for {for_s} s: {why}"));
                    }
                }
            }
        }
    }
    assert!(failures.is_empty(), "{} failed: {failures:#?}", failures.len());
}

#[test]
fn a_limit_that_holds_the_frequency_back_is_not_passed_afterwards() {
    let regions = |makes: &[Make]| {
        let pushed = |(demand_w, from_s)| Region {
            limit_w: 1.5e6,
            response: vec![(from_s, -1000)],
            ..Region::of(vec![Feeder { demand_w: vec![(0.0, demand_w)], ..Feeder::of(makes) }])
        };
        [(0.0, 3.0), (7e5, 3.0), (0.0, FROM_S + 0.2)].map(pushed).to_vec()
    };
    assert_all(regions, |region, back_s| {
        let trace = region.run(back_s + 20.0);
        let high = trace.span(FROM_S..back_s + 20.0, |it| it.loads[0]).1;
        let low = trace.span(back_s + 17.0..back_s + 20.0, |it| it.loads[0]).0;
        (high < 1.03 && low > 0.85).then_some(()).ok_or(format!("up to {high:.2}, and then from {low:.2}"))
    });
}

#[test]
fn an_overload_gets_the_relief_that_it_needs_afterwards() {
    let regions = |makes: &[Make]| vec![crate::limits::overloaded(makes, 1.3)];
    assert_all(regions, |region, back_s| {
        let trace = region.run(back_s + 20.0);
        let (low, high) = trace.span(back_s + 2.0..back_s + 20.0, |it| it.loads[0]);
        let last = trace.span(back_s + 17.0..back_s + 20.0, |it| it.loads[0]).0;
        (high < 1.03 && low > 0.2 && last > 0.85)
            .then_some(())
            .ok_or(format!("{low:.2} to {high:.2}, and then from {last:.2}"))
    });
}

#[test]
fn a_dispatch_is_met_afterwards() {
    let regions = |makes: &[Make]| {
        let region = Region { limit_w: 4e7, ..Region::of(vec![Feeder::of(makes)]) };
        vec![Region { dispatch_w: 0.2 * region.headroom_w(1.0), ..region }]
    };
    assert_all(regions, |region, back_s| {
        let trace = region.run(back_s + 20.0);
        let most = trace.span(back_s + 2.0..back_s + 20.0, |it| it.given_w / region.dispatch_w).1;
        let miss = trace.miss(back_s + 17.0..back_s + 20.0, region.dispatch_w);
        (most < 1.25 && miss < 0.05)
            .then_some(())
            .ok_or(format!("up to {most:.2}, and then off by {miss:.2}"))
    });
}

/// The most that a pushed feeder is loaded when commands return, if all controllers started afresh while none arrived.
fn peak_after_deaf_restart(makes: &[Make], response: i16) -> f64 {
    let region = Region {
        limit_w: 1.5e6,
        response: vec![(3.0, response)],
        outage: (Outage::Dead, 19.0..20.0),
        ..Region::of(vec![Feeder { deaf: FROM_S..50.0, ..Feeder::of(makes) }])
    };
    region.run(60.0).span(FROM_S..60.0, |it| it.loads[0].abs()).1
}

#[test]
fn new_controllers_make_no_room_for_deaf_devices_of_which_any_report_headroom() {
    let batteries = |count, says| Make { says, ..make(Class::Battery, count, 5000.0, 5000.0) };
    for reporting in [DEVICES - 1, DEVICES / 2, 1] {
        for response in [1000, -1000] {
            let makes = [batteries(reporting, Some(1.0)), batteries(DEVICES - reporting, None)];
            let peak = peak_after_deaf_restart(&makes, response);
            assert!(peak < 1.03, "{reporting} report, and {response} takes the load to {peak:.2}");
        }
    }
}

#[test]
fn nor_for_deaf_devices_without_baselines() {
    let silent = Make { says: None, ..make(Class::Battery, DEVICES, 5000.0, 5000.0) };
    let peak = peak_after_deaf_restart(&[silent], -1000);
    assert!(peak < 1.03, "deaf batteries without a report return to {peak:.2} times the limit");
}

/// A quarter of the devices are back first, and the last load before a stall shows only those obey. A fifth never do.
#[test]
fn relief_stays_within_the_other_limit_if_loads_stall_while_devices_return_to_new_relays() {
    let makes = [250, 550, 200].map(|count| make(Class::Battery, count, 4000.0, 4000.0));
    let mishaps = vec![(2, Mishap::Deaf, ALWAYS)];
    let feeder = Feeder { demand_w: vec![(0.0, -2e6)], mishaps, ..Feeder::of(&makes) };
    for (apart_s, late_s) in [(0.7, 0.0), (1.0, 0.5), (1.6, 0.0)] {
        for from_s in (5..25).map(|step| FROM_S + 0.2 * f64::from(step)) {
            let region = Region {
                limit_w: 1e6,
                relays_dead: (FROM_S..FROM_S + 1.0, apart_s),
                late_s: [late_s; 2],
                cut: [from_s..from_s + 2.0, from_s..from_s + 2.0],
                ..Region::of(vec![feeder.clone()])
            };
            let trace = region.run(28.0);
            let high = trace.span(FROM_S..28.0, |it| it.loads[0]).1;
            let (last, _) = trace.span(27.0..28.0, |it| it.loads[0]);
            assert!(
                high < 1.0 && last > -1.0,
                "{apart_s} s apart, from {from_s} s: {high:.2}, then {last:.2}"
            );
        }
    }
}
