//! What the cluster says of its copies, while gateways vanish and lose their disks.

use std::ops::Range;

use nordlicht_api::client::Scope;
use nordlicht_api::reply::Status;
use nordlicht_core::Role;
use nordlicht_runtime::ClusterDir;
use nordlicht_store::{Encoder, Row};
use nordlicht_wire::{Values, Window};

use crate::cluster::{Cluster, DEVICES, eventually};

fn status(cluster: &Cluster, what: &str, holds: impl Fn(&Status) -> bool) -> Status {
    eventually(what, || cluster.client.status().ok().filter(&holds))
}

fn delete_readings(cluster: &Cluster, gateway: u16) {
    let data = ClusterDir::open(cluster.dir()).unwrap().data_path(Role::Gateway.node(gateway));
    data.read_dir().unwrap().for_each(|file| drop(std::fs::remove_file(file.unwrap().path())));
}

/// The readings of these windows, for one device in every 25. `None` while a page is stale.
fn saved(cluster: &Cluster, windows: &Range<Window>) -> Option<usize> {
    let page = |device| cluster.client.reading_pages(device, windows.clone()).next()?.ok();
    (0..DEVICES)
        .step_by(25)
        .map(|it| page(it).filter(|page| !page.stale).map(|page| page.readings.len()))
        .sum()
}

/// Five windows to come, once all their readings are saved. A device that is held up skips a window.
fn fresh_windows(cluster: &Cluster) -> (Range<Window>, usize) {
    let now = Window::of_ms(eventually("the time", || cluster.client.nodes().ok()).time);
    let (windows, all) = (cluster.await_whole(now, 5), 5 * DEVICES as usize / 25);
    eventually("their readings", || saved(cluster, &windows).filter(|count| *count == all));
    (windows, all)
}

#[test]
fn disks_can_be_replaced_as_fast_as_status_shows_two_copies() {
    let cluster = Cluster::start();
    let (windows, all) = fresh_windows(&cluster);
    let gateways =
        status(&cluster, "nodes", |_| true).nodes.iter().filter(|it| it.role == Role::Gateway).count();
    for gateway in 0..gateways as u16 {
        let is_it = |node: &&nordlicht_api::reply::Node| node.node_id() == Role::Gateway.node(gateway);
        let pid = |status: &Status| status.nodes.iter().find(is_it).and_then(|node| node.pid);
        let before = status(&cluster, "its pid", |status| pid(status).is_some());
        let holds_any = cluster
            .client
            .placement()
            .unwrap()
            .feeders
            .iter()
            .any(|it| [it.owner, it.copy].contains(&gateway));
        cluster.kill(Role::Gateway.node(gateway));
        delete_readings(&cluster, gateway);
        // The coordinators have had no time to miss it.
        assert_eq!(cluster.client.status().unwrap().one_copy.is_empty(), !holds_any);
        status(&cluster, "two copies", |now| {
            now.one_copy.is_empty() && pid(now).is_some_and(|it| Some(it) != pid(&before))
        });
    }
    assert_eq!(eventually("a page that is not stale", || saved(&cluster, &windows)), all);
    assert!(status(&cluster, "a status", |_| true).losses.is_empty());
}

#[test]
fn a_gateway_whose_files_are_deleted_fetches_them_again_and_saves_what_it_acks() {
    let cluster = Cluster::start();
    let placed = || eventually("a placement", || cluster.client.placement().ok()).feeders.remove(0);
    let owner = placed().owner;
    delete_readings(&cluster, owner);
    let data = ClusterDir::open(cluster.dir()).unwrap().data_path(Role::Gateway.node(owner));
    let has_log =
        || data.read_dir().unwrap().any(|file| file.unwrap().path().extension() == Some("seg".as_ref()));
    eventually("a new log", || has_log().then_some(()));
    let (windows, all) = fresh_windows(&cluster);
    status(&cluster, "two copies", |status| status.one_copy.is_empty());
    let other = [placed().owner, placed().copy].into_iter().find(|it| *it != owner).unwrap();
    cluster.kill(Role::Gateway.node(other));
    delete_readings(&cluster, other);
    assert_eq!(eventually("a page that is not stale", || saved(&cluster, &windows)), all);
}

#[test]
fn two_absent_holders_show_on_every_interface_and_are_no_loss_if_they_return() {
    let cluster = Cluster::playing(
        "seed = 1\nduration_s = 300\nfleet = { devices = 600, feeders = 12, regions = 2 }\n\
         cluster = { gateways = 4, aggregators = 1, controllers = 2, relays = 2, coordinators = 3 }",
    );
    let (windows, all) = fresh_windows(&cluster);
    let placed = cluster.client.placement().unwrap().feeders.remove(0);
    let holders = [placed.owner, placed.copy].map(|gateway| Role::Gateway.node(gateway));
    let paused = holders.map(|holder| cluster.pause(holder));
    assert!(cluster.client.status().unwrap().no_copy.contains(&0));
    eventually("new holders", || {
        let now = cluster.client.placement().ok()?.feeders.remove(0);
        (now.accepted_per_s > 0 && ![placed.owner, placed.copy].contains(&now.owner)).then_some(())
    });
    let text = cluster.run("status");
    assert!(text.contains("NO COPY IN REACH") && !text.contains("has two copies"), "{text}");
    let metrics = cluster.http("GET /metrics", &cluster.token("viewer")).1;
    assert!(metrics.contains("\nnordlicht_feeders_with_no_copy ") && !metrics.contains("with_no_copy 0"));
    assert!(cluster.client.reading_pages(0, windows.clone()).next().unwrap().unwrap().stale);
    let complaint = cluster.refused(&format!("node remove {}", holders[0]));
    assert!(complaint.contains("may lose them for good") && complaint.contains("--force"), "{complaint}");

    drop(paused);
    assert!(status(&cluster, "two copies", |status| status.one_copy.is_empty()).losses.is_empty());
    assert_eq!(eventually("a page that is not stale", || saved(&cluster, &windows)), all);
}

#[test]
fn a_page_that_lacks_a_damaged_block_is_stale() {
    use std::os::unix::fs::FileExt;
    let cluster = Cluster::start();
    let (windows, _) = fresh_windows(&cluster);
    let page = || cluster.client.reading_pages(0, windows.clone()).next()?.ok().filter(|page| !page.stale);
    let whole = eventually("a page", page).readings.len();
    let owner = cluster.client.placement().unwrap().feeders[0].owner;
    let data = ClusterDir::open(cluster.dir()).unwrap().data_path(Role::Gateway.node(owner));
    let spare = tempfile::tempdir().unwrap();
    for file in data.read_dir().unwrap().flatten() {
        std::fs::copy(file.path(), spare.path().join(file.file_name())).ok();
    }
    let blocks =
        nordlicht_store::locate_blocks(&nordlicht_runtime::RealDisk::open(spare.path()).unwrap()).unwrap();
    for block in blocks.iter().filter(|block| block.feeder == 0) {
        let file = std::fs::File::options().write(true).open(data.join(&*block.file)).unwrap();
        file.write_all_at(b"rot", block.offset + u64::from(block.len) - 4).unwrap();
    }
    assert_eq!(eventually("a page that is not stale", page).readings.len(), whole);
}

#[test]
fn a_second_reading_for_a_slot_shows_in_its_window_page_and_export() {
    let cluster = Cluster::start();
    let window = fresh_windows(&cluster).0.start;
    let range = window..window.plus(1);
    let shown =
        || cluster.client.windows(Scope::Feeders, &[0], range.clone()).ok()?.pop().filter(|it| !it.stale);
    let before = eventually("the window", shown);

    // As 0.4 kept it beside the log, which is the one way to give a gateway a reading that no owner would take.
    let values = Values { power_w: 77_777, frequency_mhz: 50_000, ..Values::default() };
    let block = Encoder::default().encode(0, &[Row { window, values, ..Row::default() }]);
    let owner = Role::Gateway.node(cluster.client.placement().unwrap().feeders[0].owner);
    let data = ClusterDir::open(cluster.dir()).unwrap().data_path(owner);
    std::fs::write(data.join("readings.replacements"), block.bytes()).unwrap();
    cluster.kill(owner);

    let after = eventually("the conflict", || shown().filter(|it| it.conflicts > 0));
    assert_eq!((after.conflicts, after.devices, after.revision), (1, before.devices, before.revision + 1));
    assert!(status(&cluster, "two copies", |status| status.one_copy.is_empty()).losses.is_empty());
    let page = || cluster.client.reading_pages(0, range.clone()).next()?.ok().filter(|page| !page.stale);
    let powers = Vec::from_iter(eventually("a page", page).readings.iter().map(|it| it.power_w));
    assert!(powers.len() == 2 && powers.contains(&77_777), "{powers:?}");
    let (from, to) = (window.start_ms(), window.end_ms());
    cluster.run(&format!("export readings --feeder 0 --from {from} --to {to} --out both.csv"));
    let exported = std::fs::read_to_string(cluster.dir().join("both.csv")).unwrap();
    assert!(
        exported.lines().count() as u64 == 1 + after.revision && exported.contains(",77777,"),
        "{exported}"
    );
}
