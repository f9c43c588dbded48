//! Logs of the last release become sealed files of the catalogue.

use std::time::Duration;

use crate::*;

#[test]
fn old_logs_are_sealed_whole_through_power_cuts() {
    let _permit = cluster::permit();
    let mut cluster = with_old_data(&spec());
    // Each life ends a little later in the work than the one before.
    for stage in [".sealed", ".trimmed"] {
        cluster.nodes().into_iter().for_each(|node| cluster.start_node(node));
        let deadline = std::time::Instant::now() + Duration::from_secs(90);
        let is_reached = |name: &String| stage == ".sealed" || !name.starts_with("readings-0000000000-");
        while !gateway_files(&cluster, stage).iter().any(is_reached) {
            assert!(
                std::time::Instant::now() < deadline,
                "timed out waiting for a file that ends in {stage}"
            );
            std::thread::sleep(Duration::from_millis(1));
        }
        cluster.kill_all();
    }
    cluster.start_all();
    await_sealing(&cluster);
    let status = cluster.await_status("two copies", |status| status.one_copy.is_empty());
    assert!(status.losses.is_empty(), "{:?}", status.losses);
    assert_exports_all(&cluster, "");

    // A third copy goes only once the other two have been read.
    eventually("exactly two copies of each file", || {
        let mut copies = BTreeMap::<_, u32>::new();
        gateway_files(&cluster, ".sealed").into_iter().for_each(|name| *copies.entry(name).or_default() += 1);
        assert!(copies.values().all(|count| *count >= 2), "{copies:?}");
        copies.values().all(|count| *count == 2).then_some(())
    });
}

#[test]
fn retention_deletes_sealed_files_beyond_the_size_limit() {
    let _permit = cluster::permit();
    let retention = nordlicht_runtime::Retention { readings_bytes: Some(1), ..Default::default() };
    let mut cluster = with_old_data(&ClusterSpec { retention, ..spec() });
    cluster.start_all();
    await_sealing(&cluster);
    eventually("the sealed files to go", || gateway_files(&cluster, ".sealed").is_empty().then_some(()));
    // Before the release's first window, nothing shows whether there were readings.
    assert!(cluster.refused("export readings --from 0 --out all.csv").contains("may have been readings"));
    let refusal = cluster
        .refused("export readings --from 2027-01-05T11:22:00Z --to 2027-01-05T11:22:35Z --out all.csv");
    assert!(refusal.contains("Retention"), "{refusal}");
    assert!(cluster.client().status().unwrap().losses.is_empty());
}

#[test]
fn a_page_that_lacks_a_damaged_sealed_block_is_stale() {
    use nordlicht_api::reply::ReadingPage;
    let _permit = cluster::permit();
    let mut cluster = with_old_data(&spec());
    cluster.start_all();
    await_sealing(&cluster);
    cluster.await_status("two copies", |status| status.one_copy.is_empty());
    let client = cluster.client();
    let page = || {
        let page = client.get::<ReadingPage>("/v1/devices/0/readings?from=0").ok();
        page.filter(|page| !page.stale).map(|page| page.readings.len())
    };
    let (whole, owner) = (eventually("a page", page), client.placement().unwrap().feeders[0].owner);
    let data =
        nordlicht_runtime::ClusterDir::open(&cluster.path("")).unwrap().data_path(Role::Gateway.node(owner));
    for (name, mut bytes) in files_in(&data).into_iter().filter(|(name, _)| name.ends_with(".sealed")) {
        bytes[100] ^= 1;
        fs::write(data.join(name), bytes).unwrap();
    }
    let pages: Vec<_> = (0..200).map(|_| page()).collect();
    assert!(pages.iter().flatten().all(|count| *count == whole), "{whole}: {:?}", &pages[..20]);
}
