//! A measurement, not a test: the coordinators of `drills/growth.toml` lose a site. The other 150 nodes only belong
//! to the cluster, report and hold leases, so that one machine can run them.
//!
//! `cargo test --release -p nordlicht-coordinator --test cluster growth -- --ignored --nocapture 2>/dev/null`

use std::sync::Mutex;
use std::time::{Duration, Instant};

use nordlicht_coordinator::driver::Driver;
use nordlicht_core::member::Member;
use nordlicht_core::message::lease::LeaseMessage;
use nordlicht_core::message::member::{FeederReport, GatewayReport, Report};
use nordlicht_core::{ClusterMap, Message, NodeId, Outbox, Role, lock};
use nordlicht_lease::Holder;
use nordlicht_runtime::{ClusterSpec, Counts, Fleet, Node, NodeConfig, provision};

const REGIONS: u16 = 60;
const PHASE: Duration = Duration::from_secs(8);

#[derive(Default)]
struct Seen {
    lease_round_trips: Vec<Duration>,
    lapses: u32,
    /// When each surviving node first had a map in which no lost gateway owns a feeder.
    failed_over: Vec<Instant>,
}

fn is_lost(node: NodeId) -> bool {
    node.index % 3 == 1
}

#[test]
#[ignore = "a measurement"]
fn three_coordinators_serve_150_nodes_through_the_loss_of_a_site() {
    let counts = Counts { gateways: 75, aggregators: 15, controllers: 15, relays: 45, coordinators: 3 };
    let mut spec = ClusterSpec::loopback(counts, Fleet::numbered(vec![1667; 12_000], REGIONS)).unwrap();
    spec.nodes.iter_mut().for_each(|node| node.site = Some(format!("site-{}", node.id.index % 3)));
    let (folder, seen) = (tempfile::tempdir().unwrap(), &Mutex::<Seen>::default());
    let dir = provision(&spec, folder.path()).unwrap();
    std::thread::scope(|scope| {
        let start = |id: NodeId| {
            let config = NodeConfig::load(&dir.config_path(id)).unwrap();
            if id.role == Role::Coordinator {
                let driver = Driver::start(&config, false).unwrap();
                let handle = driver.node.handle();
                scope.spawn(|| driver.run().unwrap());
                return handle;
            }
            let node = Node::start(&config).unwrap();
            let handle = node.handle();
            scope.spawn(move || stand_in(node, &config, seen));
            handle
        };
        let nodes: Vec<_> = spec.nodes.iter().map(|node| start(node.id)).collect();
        let phase = |name: &str| {
            *lock(seen) = Seen::default();
            let start = Instant::now();
            std::thread::sleep(PHASE);
            let Seen { lease_round_trips: mut trips, lapses, failed_over } = std::mem::take(&mut *lock(seen));
            trips.sort_unstable();
            let [median, p999, most] = [500, 999, 1000].map(|rank| trips[(trips.len() - 1) * rank / 1000]);
            println!(
                "{name}: lease round trips {median:.1?}, p99.9 {p999:.1?}, at most {most:.1?}; {lapses} leases lapsed"
            );
            if let Some(last) = failed_over.iter().max() {
                println!("  {} nodes knew of the new owners within {:.1?}", failed_over.len(), *last - start);
            }
        };
        std::thread::sleep(PHASE);
        phase("calm");
        nodes.iter().filter(|node| is_lost(node.id)).for_each(|node| node.stop());
        phase("a site is lost");
        nodes.iter().for_each(|node| node.stop());
    });
}

fn stand_in(mut node: Node, config: &NodeConfig, seen: &Mutex<Seen>) {
    let (me, mut out) = (node.id, Outbox::default());
    let (mut member, mut holder) =
        (Member::new(me, config.coordinator_ids(), node.boot), Holder::new(me, node.boot));
    let (mut held, mut version, mut has_failed_over) = (Vec::new(), 0, false);
    while !node.stopping() {
        while let Some((from, message)) = node.try_recv() {
            let now = node.now();
            match message {
                Message::Member(message) => member.on_message(now, from, message, &mut out),
                Message::Lease(message) => {
                    if let LeaseMessage::Reply(reply) = &message {
                        lock(seen).lease_round_trips.push(now.since(reply.sent));
                    }
                    holder.on_message(now, from, message, &mut out);
                }
                _ => {}
            }
        }
        let now = node.now();
        member.tick(now, &mut out);
        if let Some(map) = member.map().cloned() {
            node.set_peers(&map);
            let is_new = std::mem::replace(&mut version, map.version) != version;
            if is_new
                && !has_failed_over
                && !map.placements.iter().any(|it| is_lost(Role::Gateway.node(it.owner)))
            {
                has_failed_over = true;
                lock(seen).failed_over.push(Instant::now());
            }
            if me.role == Role::Controller {
                holder.tick(now, &map, |_| true, &mut out);
                lock(seen).lapses +=
                    held.iter().filter(|region| holder.held(**region, now).is_none()).count() as u32;
                held = (0..REGIONS).filter(|region| holder.held(*region, now).is_some()).collect();
            } else if me.role == Role::Gateway && member.report_due(now) {
                member.report(now, Report { gateway: Some(report(me, &map)), ..Report::default() }, &mut out);
            }
        }
        node.flush(&mut out);
        node.wait(Duration::from_millis(if me.role == Role::Controller { 5 } else { 20 }), &[]);
    }
}

fn report(me: NodeId, map: &ClusterMap) -> GatewayReport {
    let owned = (0..).zip(&map.placements).filter(|(_, placement)| placement.owner == me.index);
    let entry = |(feeder, placement): (u16, &nordlicht_core::Placement)| FeederReport {
        feeder,
        epoch: placement.epoch,
        offered_per_s: 8000,
        accepted_per_s: 8000,
        backlog_per_s: 0,
        agreed: true,
    };
    GatewayReport { busy: 0.3, commit_ms: 2, owned: owned.map(entry).collect(), ..GatewayReport::default() }
}
