//! Four aggregators and two regions, so that each has to ask for a region that it doesn't own.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use nix::sys::signal::Signal;
use nordlicht_api::client::{Client, Scope};
use nordlicht_api::reply::{Aggregate, Command, CommandPage, WindowPage};
use nordlicht_core::{NodeId, Role};
use nordlicht_runtime::{ClusterSpec, Counts};
use nordlicht_wire::Window;

use crate::cluster::{Cluster, eventually, permit, spec};

fn start() -> Cluster {
    let counts = Counts { gateways: 2, aggregators: 4, controllers: 2, relays: 2, coordinators: 3 };
    let mut cluster = Cluster::start(&ClusterSpec::loopback(counts, spec().fleet).unwrap());
    cluster.start_devices();
    cluster
}

/// Those of region 0, once no move is under way.
fn owners(cluster: &Cluster) -> Vec<NodeId> {
    let status = cluster.await_status("one region for each aggregator", |status| {
        status
            .nodes
            .iter()
            .filter(|node| node.role == Role::Aggregator)
            .all(|node| node.history_of.len() == 1)
    });
    status.regions[0].aggregators.iter().map(|owner| Role::Aggregator.node(*owner)).collect()
}

/// Two seconds in which every device is counted, and each region's log is whole and has commands.
fn whole_time(client: &Client) -> Range<Window> {
    eventually("two whole seconds", || {
        let end = client.regions().ok()?[0].window.window().minus(10);
        let commands = commands(client, &(end.minus(10)..end))?;
        windows(client, &(end.minus(10)..end))?;
        (0..2).all(|region| commands.iter().any(|it| it.region == region)).then(|| end.minus(10)..end)
    })
}

/// Every feeder's, in pages of three windows, if all are whole.
fn windows(client: &Client, range: &Range<Window>) -> Option<Vec<Aggregate>> {
    let (mut all, mut next) = (Vec::new(), Some(range.start.start_ms()));
    while let Some(from) = next {
        let path = format!("/v1/feeders/windows?limit=12&from={from}&to={}", range.end.start_ms());
        let page: WindowPage = client.get(&path).ok()?;
        all.extend(page.windows);
        next = page.next;
    }
    (all.len() == 40 && all.iter().all(|it| it.coverage == 1.0 && !it.stale)).then_some(all)
}

/// In small pages, if they have no gap.
fn commands(client: &Client, range: &Range<Window>) -> Option<Vec<Command>> {
    let (mut all, mut next) = (Vec::new(), Some(range.start.start_ms()));
    while let Some(from) = next {
        let path = format!("/v1/commands?limit=3&from={from}&to={}", range.end.start_ms());
        let page = client.get::<CommandPage>(&path).ok().filter(|page| !page.stale)?;
        all.extend(page.commands);
        next = page.next;
    }
    Some(all)
}

fn sums(windows: Vec<Aggregate>) -> Vec<(u64, u16, u64, i64)> {
    windows.into_iter().map(|it| (it.window_start, it.id, it.revision, it.watt_eighths)).collect()
}

#[test]
fn every_aggregator_answers_for_every_region_or_says_that_it_cannot() {
    let _permit = permit();
    let mut cluster = start();
    let client = cluster.client();
    let range = whole_time(&client);
    let expected =
        eventually("the answers", || Some((sums(windows(&client, &range)?), commands(&client, &range)?)));
    assert!(expected.0.is_sorted_by(|a, b| a < b) && expected.1.is_sorted_by_key(|it| (it.time, it.region)));
    for one in (0..4).map(|index| client.only(index)) {
        assert!(
            eventually("its answers", || Some((sums(windows(&one, &range)?), commands(&one, &range)?)))
                == expected
        );
        eventually("a live event with both regions", || {
            one.live(Scope::Regions, Duration::from_secs(5)).ok()?.map_while(Result::ok).find(|event| {
                let newest =
                    event.windows.iter().filter(|it| it.window_end == event.window_end && !it.partial);
                newest.map(|it| it.id).eq([0, 1])
            })
        });
        let regions = eventually("both regions' state", || {
            one.regions().ok().filter(|all| all.iter().all(|it| it.activation.is_some() && !it.window.stale))
        });
        assert_eq!(regions[0].window.window_start, regions[1].window.window_start);
        for region in 0..2 {
            eventually("a dispatch to be held against the reserve", || {
                let path = format!("/v1/regions/{region}/dispatch");
                let refusal =
                    one.post::<serde_json::Value>(&path, "application/json", br#"{"mw": 900, "for_s": 5}"#);
                refusal.unwrap_err().to_string().contains("beyond the reserve").then_some(())
            });
        }
    }

    // Without coordinators, nobody replaces an owner.
    let owners = owners(&cluster);
    (0..3).for_each(|index| cluster.kill(Role::Coordinator.node(index)));
    let other = (0..4).find(|index| !owners.contains(&Role::Aggregator.node(*index))).unwrap();
    let one = client.only(other.into());
    cluster.kill(owners[0]);
    assert_eq!(sums(eventually("the second owner's answer", || windows(&one, &range))), expected.0);
    cluster.kill(owners[1]);
    let status = eventually("a status without region 0", || {
        one.status().ok().filter(|status| status.regions[0].unreachable && !status.regions[1].window.stale)
    });
    assert!(status.regions[0].window.stale && status.site_losses.iter().all(|loss| !loss.history_survives));
    eventually("a refusal that names the region", || {
        let refusal = one.windows(Scope::Feeders, &[], range.clone()).unwrap_err().to_string();
        refusal.contains("no owner of region 0").then_some(())
    });
    assert!(one.command_pages(range.clone()).next().unwrap().is_err());

    // With them, the others take the region, and the gateways and controllers give them its last ten minutes.
    (0..3).for_each(|index| cluster.start_node(Role::Coordinator.node(index)));
    assert!(
        eventually("new owners", || Some((sums(windows(&one, &range)?), commands(&one, &range)?)))
            == expected
    );
}

#[test]
fn both_owners_of_a_region_can_be_removed_and_its_command_log_stays() {
    let _permit = permit();
    let mut cluster = start();
    let (client, owners) = (cluster.client(), owners(&cluster));
    let range = whole_time(&client);
    let expected =
        eventually("the answers", || Some((sums(windows(&client, &range)?), commands(&client, &range)?)));
    (0..2).for_each(|index| cluster.restart(Role::Controller.node(index)));

    owners.iter().for_each(|owner| _ = cluster.run(&format!("node drain {owner} --force")));
    for &owner in &owners {
        cluster.run(&format!("node remove {owner} --force"));
        cluster.kill(owner);
        assert!(cluster.files(owner).keys().all(|name| !name.starts_with("region")));
    }
    for index in (0..4).filter(|index| !owners.contains(&Role::Aggregator.node(*index))) {
        let one = client.only(index.into());
        assert!(
            eventually("its answers", || Some((sums(windows(&one, &range)?), commands(&one, &range)?)))
                == expected
        );
    }
}

#[test]
fn megawatts_come_from_the_gateways_disks_after_a_blackout_that_takes_those_of_the_aggregators() {
    let _permit = permit();
    let mut cluster = Cluster::with_devices();
    let client = cluster.client();
    let megawatts = |range: &Range<Window>| {
        let windows = client.windows(Scope::Regions, &[], range.clone()).ok()?;
        let figures = |it: &Aggregate| Some((it.headroom_coverage?, it.reserve_up_w?, it.delivered_w?));
        windows.iter().map(figures).collect::<Option<Vec<_>>>().filter(|all| all.len() == 20)
    };
    let (range, before) = eventually("megawatts", || {
        let range = whole_time(&client);
        megawatts(&range).map(|before| (range, before))
    });
    // Once either gateway has begun the file after the next, both have had 10 s to write theirs.
    let later = format!("power-{:010}.span", range.end.0 / 50 + 2);
    let has_later = |index| cluster.dir.data_path(Role::Gateway.node(index)).join(&later).exists();
    eventually("later files", || (0..2).any(has_later).then_some(()));
    cluster.kill_all();
    (0..2).for_each(|index| cluster.put_files(Role::Aggregator.node(index), &Default::default()));
    cluster.use_disks(&[Role::Aggregator]);
    cluster.start_all();
    // On a crowded machine, the gateways may have sent a revision that came too late to count.
    let is_back = |(old, new): (&(f64, f64, f64), &(f64, f64, f64))| old == new || old.0 < new.0;
    eventually("the same megawatts", || megawatts(&range).filter(|now| before.iter().zip(now).all(is_back)));
}

/// Follows region 0 at one aggregator while some nodes pause for longer than a stream looks back.
fn assert_stream_outlasts_pause(cluster: &Cluster, at: NodeId, paused: &[NodeId]) {
    let one = cluster.client().only(at.index.into());
    let mut events = eventually("a stream", || one.live(Scope::Regions, Duration::from_secs(120)).ok());
    let start = Window::of_ms(events.next().unwrap().unwrap().window_end);
    let (sender, carried) = std::sync::mpsc::channel();
    std::thread::spawn(move || events.map_while(Result::ok).try_for_each(|it| sender.send(it.windows)));
    // A query gives windows that have yet to settle, and so to be streamed.
    eventually("a page", || one.windows(Scope::Regions, &[0], start..Window::NEVER).ok());
    paused.iter().for_each(|node| cluster.signal(*node, Signal::SIGSTOP));
    std::thread::sleep(Duration::from_secs(13));
    paused.iter().for_each(|node| cluster.signal(*node, Signal::SIGCONT));
    let mut streamed = BTreeMap::new();
    eventually("the stream to have what a query has", || {
        let news = carried.try_iter().flatten().filter(|it| it.id == 0);
        streamed.extend(news.map(|it| (it.window(), (it.revision, it.stale))));
        let page = one.windows(Scope::Regions, &[0], start..start.plus(25)).ok()?;
        let is_streamed = |it: &Aggregate| streamed.get(&it.window()) == Some(&(it.revision, false));
        (page.len() == 25 && page.iter().all(is_streamed)).then_some(())
    });
}

#[test]
fn a_stream_makes_up_for_the_pause_of_its_aggregator() {
    let _permit = permit();
    let cluster = Cluster::with_devices();
    let aggregator = Role::Aggregator.node(0);
    assert_stream_outlasts_pause(&cluster, aggregator, &[aggregator]);
}

#[test]
fn a_stream_makes_up_for_a_long_absence_of_both_owners() {
    let _permit = permit();
    let cluster = start();
    let mut paused = owners(&cluster);
    let other = (0..4).map(|index| Role::Aggregator.node(index)).find(|it| !paused.contains(it)).unwrap();
    // So that nobody stands in.
    paused.extend([0, 1].map(|index| Role::Coordinator.node(index)));
    assert_stream_outlasts_pause(&cluster, other, &paused);
}
