//! Times what is done with a catalogue of 66 gateways and 12,000 feeders. Its argument is the number of days.

use std::sync::Arc;
use std::time::Instant;

use nordlicht_core::catalogue::{Catalogue, Change, DiskStamp, Edit, File, FileId, Holdings, Replica, Seal};
use nordlicht_core::{ClusterTime, Placement};
use nordlicht_wire::Window;

const PAIRS: u16 = 132;
const FEEDERS: u16 = 12_000;
const FIRST_PERIOD: u64 = 3_000_000;

fn holders(pair: u16) -> Vec<u16> {
    let mut holders = vec![pair / 2, (pair / 2 + 1 + pair % 2) % (PAIRS / 2)];
    holders.sort_unstable();
    holders
}

/// Counts vary by 0.1% and sizes by 3%, and a feeder moves to another pair every hour.
fn generate(days: u64) -> Catalogue {
    let (mut catalogue, mut state) = (Catalogue::default(), 1u64);
    let mut random = move || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        state.rotate_left(32)
    };
    let mut feeders =
        Vec::from_iter((0..PAIRS).map(|it| Arc::new(Vec::from_iter((it..FEEDERS).step_by(PAIRS.into())))));
    for period in FIRST_PERIOD..FIRST_PERIOD + days * 144 {
        let [from, to] = [(); 2].map(|()| (random() % u64::from(PAIRS)) as usize);
        if period % 6 == 0 && feeders[from].len() > 1 {
            let moved = Arc::make_mut(&mut feeders[from]).pop();
            Arc::make_mut(&mut feeders[to]).extend(moved);
            Arc::make_mut(&mut feeders[to]).sort_unstable();
        }
        let windows = Window(period * 3000)..Window((period + 1) * 3000);
        let file = |pair: u16| File {
            id: FileId::new(windows.clone(), windows.end.start_ms() + 640_000, pair),
            feeders: feeders[usize::from(pair)].clone(),
            seal: Seal {
                readings: 450_000_000 + random() % 450_000,
                fingerprint: random(),
                bytes: 800_000_000 + random() % 24_000_000,
            },
            holders: holders(pair),
        };
        catalogue.version += 1;
        catalogue.seal(windows.end, (0..PAIRS).map(file).collect());
    }
    let place = |pair: Vec<u16>| Placement { epoch: 1, owner: pair[0], copy: pair[1], relays: [0; 2] };
    let placements = Vec::from_iter((0..FEEDERS).map(|feeder| place(holders(feeder % PAIRS))));
    catalogue.follow(catalogue.version + 1, now(&catalogue), &placements);
    catalogue
}

fn now(catalogue: &Catalogue) -> ClusterTime {
    ClusterTime(catalogue.cut_until.start_ms() * 1000)
}

fn time<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, outcome) = (Instant::now(), work());
    println!("{what}: {:.1} ms", began.elapsed().as_secs_f64() * 1000.0);
    outcome
}

/// As Raft does it: beside the state before.
fn apply(what: &str, catalogue: &mut Catalogue, change: Change) {
    let edit = Edit { basis: catalogue.version, at: now(catalogue), changes: vec![change] };
    time(what, || {
        let _before = catalogue.clone();
        catalogue.apply(edit.basis + 1, &edit);
    });
}

/// Returns the bytes that were sent.
fn catch_up(replica: &mut Replica, catalogue: &Catalogue) -> usize {
    let mut sent = 0;
    while replica.catalogue().is_none_or(|it| it.version < catalogue.version) {
        let bytes = postcard::to_stdvec(&catalogue.update(replica.cursor()).unwrap()).unwrap();
        sent += bytes.len();
        replica.on_update(postcard::from_bytes(&bytes).unwrap());
    }
    sent
}

fn show_memory(when: &str) {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let lines = status.lines().filter(|line| line.starts_with("VmRSS") || line.starts_with("VmHWM"));
    println!("{when}: {}", Vec::from_iter(lines.flat_map(str::split_whitespace)).join(" "));
}

fn main() {
    let days = std::env::args().nth(1).map_or(365, |days| days.parse().expect("a number of days"));
    let (mut catalogue, mut replica) = (generate(days), Replica::default());
    show_memory(&format!("{} files", catalogue.periods.held().map(|it| it.files).sum::<usize>()));
    let snapshot = time("writing a snapshot", || postcard::to_stdvec(&catalogue).unwrap());
    time(&format!("reading its {} bytes", snapshot.len()), || {
        postcard::from_bytes::<Catalogue>(&snapshot).unwrap()
    });
    drop(snapshot);
    time("a new replica", || catch_up(&mut replica, &catalogue));
    time("the holdings of all time", || Holdings::new(&catalogue, &(Window(0)..Window::NEVER)));
    let middle = catalogue.cut_until.minus(days * 216_000);
    let file =
        time("finding an old file", || catalogue.files_in(&(middle..middle.plus(1))).next().unwrap().id);
    apply("an entry that changes no file", &mut catalogue, Change::Saved(Vec::new()));
    println!("{} bytes", time("a replica's update", || catch_up(&mut replica, &catalogue)));
    apply("a copy of an old file", &mut catalogue, Change::Copied { gateway: 40, files: vec![file] });
    println!("{} bytes", time("a replica's update", || catch_up(&mut replica, &catalogue)));
    let until = catalogue.cut_until.plus(3000);
    apply("a cut", &mut catalogue, Change::Cut { until, period_windows: 3000 });
    apply("closing", &mut catalogue, Change::Close(Window(0)..until));
    let held = catalogue.periods.days().flat_map(|day| day.scan()).filter(|it| it.holders.contains(&3));
    let held = Vec::from_iter(held.map(|file| file.id));
    for (boot, (what, files)) in (1..).zip([("a gateway's restart", held), ("an empty disk", Vec::new())]) {
        let (stamp, files, log) =
            (DiskStamp { boot, ..DiskStamp::default() }, files.into(), Default::default());
        let check = Change::Checked {
            gateway: 3,
            stamp,
            log_is_whole: true,
            log_saved: 0,
            log_from: until,
            files,
            log,
        };
        apply(what, &mut catalogue, check);
    }
    show_memory("with a replica, after all that");
}
