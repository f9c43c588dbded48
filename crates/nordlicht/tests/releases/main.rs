//! The data folders of every release still open whole. `keep` makes them, and notes what that release exported.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use nordlicht_aggregator::history::{Assignment, HistoryStore, HistoryWriter, Retention, parse_file_name};
use nordlicht_aggregator::{Copies, Layout};
use nordlicht_api::reply::Step;
use nordlicht_coordinator::time::TimeMark;
use nordlicht_core::catalogue::FileId;
use nordlicht_core::disk::{Disk, MemoryDisk};
use nordlicht_core::{ClusterMap, Mono, Outbox, Roster, Settings};
use nordlicht_raft::{Options, Provenance, Replica};
use nordlicht_store::{Block, Check, Sealed, Store};
use nordlicht_wire::Window;

struct Release {
    folder: PathBuf,
    exported: BTreeMap<String, i64>,
}

fn paths(folder: &Path) -> Vec<PathBuf> {
    let mut paths: Vec<_> = folder.read_dir().unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths
}

fn name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

fn releases() -> Vec<Release> {
    let folders = paths(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/releases"));
    let read = |folder: PathBuf| {
        let exported = serde_json::from_slice(&std::fs::read(folder.join("exported.json")).unwrap()).unwrap();
        Release { folder, exported }
    };
    let releases: Vec<_> = folders.into_iter().filter(|path| path.is_dir()).map(read).collect();
    assert!(!releases.is_empty());
    releases
}

impl Release {
    /// A copy of each data folder of a role, in the order of the nodes.
    fn disks(&self, role: &str) -> Vec<Arc<MemoryDisk>> {
        let copy = |folder: &PathBuf| {
            let disk = MemoryDisk::new();
            for file in paths(folder) {
                let copy = disk.create(name(&file)).unwrap();
                copy.write_all_at(&std::fs::read(&file).unwrap(), 0).and_then(|()| copy.sync()).unwrap();
            }
            disk.sync_folder().unwrap();
            Arc::new(disk)
        };
        let disks: Vec<_> =
            paths(&self.folder).iter().filter(|it| name(it).starts_with(role)).map(copy).collect();
        assert!(disks.len() >= 2);
        disks
    }

    fn is_format_1(&self) -> bool {
        name(&self.folder) < "0.3"
    }

    /// The name that its folders bear, if any.
    fn cluster(&self) -> String {
        let files = paths(&self.folder.join("coordinator-0"));
        let owner = files.iter().find_map(|file| name(file).strip_prefix("owner.")?.split('.').next());
        owner.unwrap_or_default().to_owned()
    }

    fn until(&self) -> Window {
        Window::of_ms(self.exported["until_ms"] as u64)
    }

    fn sums(&self) -> [i64; 3] {
        ["readings", "power_w", "frequency_mhz"].map(|column| self.exported[column])
    }
}

/// All of the log and of the sealed files.
fn blocks(log: &Store, sealed: &Sealed) -> impl Iterator<Item = Block> + use<> {
    let page = sealed.scan(&log.reader(), &[], Window(0)..Window::NEVER, 0, usize::MAX).unwrap();
    page.blocks.into_iter().map(|bytes| Block::parse(bytes).unwrap())
}

#[test]
fn gateways_hold_two_copies_of_every_exported_reading() {
    for release in releases() {
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for disk in release.disks("gateway") {
            assert!(disk.list().unwrap().iter().any(|name| name.ends_with(".idx")));
            let (store, sealed) = (Store::open(disk.clone()).unwrap(), Sealed::new(disk));
            for block in blocks(&store, &sealed) {
                assert!(block.planes().all(|plane| plane.totals.has_breakdown()));
                let mut rows = Vec::new();
                block.rows(&mut rows).unwrap();
                for row in rows.into_iter().filter(|row| row.window < release.until()) {
                    copies
                        .entry((block.feeder(), row.seat, row.window, row.slot()))
                        .or_default()
                        .push(row.values);
                }
            }
            assert_eq!((store.damaged(), sealed.damaged()), (0, 0));
        }
        assert!(copies.values().all(|values| values.len() >= 2 && values.iter().all(|it| *it == values[0])));
        let power = copies.values().map(|it| i64::from(it[0].power_w)).sum();
        let frequency = copies.values().map(|it| i64::from(it[0].frequency_mhz)).sum();
        assert_eq!([copies.len() as i64, power, frequency], release.sums());
    }
}

#[test]
fn sealing_an_old_log_keeps_every_reading_wherever_the_power_fails() {
    let seal = |disk: &Arc<MemoryDisk>| {
        let (mut log, sealed) = (Store::open(disk.clone())?, Sealed::new(disk.clone()));
        let Some(spans) = log.reader().spans() else { return Ok(()) };
        let id = FileId::new(spans.start.windows().start..spans.end.windows().start, 1, 0);
        sealed.seal(&log.reader(), id, &Vec::from_iter(0..12))?.finish()?;
        sealed.verify(id, Check::Readings).and_then(|_| log.trim(id.until))
    };
    let rows = |disk: &Arc<MemoryDisk>| {
        let mut all = Vec::new();
        for block in blocks(&Store::open(disk.clone()).unwrap(), &Sealed::new(disk.clone())) {
            let mut rows = Vec::new();
            block.rows(&mut rows).unwrap();
            all.extend(rows.into_iter().map(|row| (block.feeder(), row)));
        }
        all.sort_by_cached_key(|(feeder, row)| (*feeder, row.seat, row.time_ms()));
        all
    };
    let check = |old: Arc<MemoryDisk>| {
        let expected = rows(&old);
        for changes in 0.. {
            let disk = Arc::new(MemoryDisk::new());
            disk.restore(&old.snapshot());
            disk.stop_after(Some(changes));
            let is_done = seal(&disk).is_ok();
            disk.power_cut();
            // Until the trim, both the log and the file have the readings.
            let mut found = rows(&disk);
            found.dedup();
            assert!(found == expected, "after {changes} changes");
            seal(&disk).unwrap();
            assert!(rows(&disk) == expected, "after {changes} changes, and a second try");
            if is_done {
                assert!(disk.files().iter().all(|(name, _)| !name.ends_with(".seg")));
                break;
            }
        }
    };
    std::thread::scope(|scope| {
        for old in releases().iter().flat_map(|release| release.disks("gateway")) {
            scope.spawn(|| check(old));
        }
    });
}

/// Runs an aggregator's history until it has nothing left to do.
fn split(disk: &Arc<MemoryDisk>, window: Window) -> Arc<HistoryStore> {
    let (roster, settings) = (Roster::numbered(&[1; 12], 4), Settings::new(4, Default::default()));
    let (nodes, placements, owners) = Default::default();
    let map = Arc::new(ClusterMap { version: 1, nodes, placements, owners, roster_version: 1, settings });
    let copies = Arc::new(Copies::new(map.clone(), Default::default(), std::iter::empty()));
    let store = Arc::new(HistoryStore::new(disk.clone()));
    let mut writer = HistoryWriter::new(store.clone(), Retention::default(), 1);
    let layout = Arc::new(Layout::new(&roster));
    writer.follow(Assignment { me: 0, window, map, layout, copies, regions: BTreeMap::new() });
    while writer.tick(Mono(0), &mut Outbox::default()) {}
    store
}

#[test]
fn aggregators_hold_the_sums_of_those_readings_and_the_commands() {
    for release in releases() {
        let mut most_commands = 0;
        for disk in release.disks("aggregator") {
            // The power fails once, in the middle of splitting the files by region.
            disk.stop_after(Some(25));
            split(&disk, release.until());
            disk.power_cut();
            let store = split(&disk, release.until());
            let (mut sums, mut commands) = ([0; 3], 0);
            let is_chunk = |name: &String| release.is_format_1() || name.starts_with("region");
            for name in disk.list().unwrap().into_iter().filter(is_chunk) {
                let (region, key) =
                    parse_file_name(&name).unwrap_or_else(|| panic!("{name} is no region's chunk"));
                let chunk = store.region(region).load(key).unwrap().unwrap();
                let rows = key.row_starts().zip(&chunk.rows);
                for (_, (_, row)) in
                    rows.filter(|(start, _)| key.step == Step::Window && *start < release.until())
                {
                    assert!(row.commands.iter().all(|command| command.region == region));
                    commands += row.commands.len() as i64;
                    for cell in &row.cells {
                        assert_eq!(cell.has_breakdown(), cell.readings == 0 || !release.is_format_1());
                        sums[0] += i64::from(cell.readings);
                        sums[1] += cell.watt_eighths / 8;
                        sums[2] += cell.frequency_sum_mhz as i64;
                    }
                }
            }
            assert_eq!(sums, release.sums());
            most_commands = commands.max(most_commands);
        }
        assert_eq!(most_commands, release.exported["commands"]);
    }
}

#[test]
fn coordinators_recover_the_roster_the_settings_and_the_time() {
    for release in releases() {
        let (post, packets) = mpsc::channel();
        let start = |(me, disk): (u16, Arc<MemoryDisk>)| {
            let sender = post.clone();
            let post = Box::new(move |to, bytes| _ = sender.send((me, to, bytes)));
            let (coordinators, wake) =
                ((0..3).map(|it| (it, ([127, 0, 0, 1], 0).into())).collect(), Box::new(|| ()));
            Replica::start(Options {
                me,
                boot: 1,
                coordinators,
                form: false,
                disk,
                provenance: Provenance { cluster: release.cluster(), ..Provenance::default() },
                post,
                wake,
            })
            .unwrap()
        };
        let mut replicas: Vec<_> = (0..).zip(release.disks("coordinator")).map(start).collect();
        assert!(replicas.iter().all(|replica| replica.mark() != TimeMark::default()));

        let held = (0..).zip(release.disks("gateway")).flat_map(|(gateway, disk)| {
            Sealed::new(disk).list().unwrap().into_iter().map(move |id| (gateway, id))
        });
        let sealed = BTreeSet::from_iter(held);
        assert_eq!(sealed.is_empty(), release.is_format_1());

        // The enrolment is in a snapshot, and the limit in an entry after it.
        let (deadline, mut recovered) = (Instant::now() + Duration::from_secs(60), [false; 3]);
        while recovered != [true; 3] {
            assert!(Instant::now() < deadline, "recovered: {recovered:?}");
            if let Ok((from, to, bytes)) = packets.recv_timeout(Duration::from_millis(10)) {
                replicas[usize::from(to)].on_packet(from, bytes);
            }
            for (replica, recovered) in replicas.iter_mut().zip(&mut recovered) {
                let Some(cluster) = replica.new_state().and_then(|state| state.cluster.clone()) else {
                    continue;
                };
                let seats: u32 = cluster.roster.feeders().iter().map(|roll| roll.seats()).sum();
                let listed =
                    cluster.catalogue.files().flat_map(|file| file.holders.iter().map(|it| (*it, file.id)));
                *recovered = BTreeSet::from_iter(listed) == sealed
                    && seats == 25
                    && cluster.map.settings.feeder_limits_w.get(&0) == Some(&123_456);
            }
        }
    }
}
