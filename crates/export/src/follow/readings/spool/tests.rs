use nordlicht_core::disk::MemoryDisk;
use nordlicht_store::{Encoder, Row};
use nordlicht_wire::{Interval, Values};
use rand::prelude::*;

use super::*;
use crate::follow::outlet::Destination;

/// A follower without a cluster. Its cursor and its rows are saved in one step, as the outlet does it.
struct Follower {
    disks: [MemoryDisk; 3],
    cursor: Cursor,
    spool: Spool,
    delivered: Vec<(FeederId, Row, bool)>,
}

fn open(disks: &[MemoryDisk; 3], cursor: &Cursor) -> Result<Spool> {
    Spool::open(disks.clone().map(|disk| Arc::new(disk) as Arc<dyn Disk>), cursor, "the disk".into())
}

impl Follower {
    fn new() -> Self {
        let (disks, cursor) = (Default::default(), Cursor::new(1, "readings".into(), Destination::Files, 0));
        Self { spool: open(&disks, &cursor).unwrap(), disks, cursor, delivered: Vec::new() }
    }

    fn deliver(&mut self) -> Result<()> {
        let (mut next, mut delivered) = (self.cursor.clone(), Vec::new());
        for part in self.spool.take(&mut next)?.parts {
            for block in self.spool.read(&part)? {
                let mut rows = Vec::new();
                block.rows(&mut rows)?;
                delivered.extend(rows.into_iter().map(|row| (block.feeder(), row, part.is_late())));
            }
        }
        self.cursor = next;
        self.delivered.extend(delivered);
        self.spool.trim(self.cursor.first_open(), Window(0))
    }
}

fn row(window: u64, seat: u32, power_w: i32) -> Row {
    Row { window: Window(window), seat, values: Values { power_w, ..Values::default() }, ..Row::default() }
}

fn block(feeder: FeederId, mut rows: Vec<Row>) -> Block {
    rows.sort();
    Encoder::default().encode(feeder, &rows)
}

/// Of one span. Some slots have two readings, and some devices report twice in a window.
fn readings(random: &mut StdRng, span: u64) -> Vec<Row> {
    let draw = |_| {
        let row = row(
            span * 50 + random.random_range(0..4),
            random.random_range(0..6) * 30,
            random.random_range(0..2),
        );
        if random.random_bool(0.2) { Row { interval: Interval::Ms100, offset_ms: 150, ..row } } else { row }
    };
    Vec::from_iter(std::collections::BTreeSet::from_iter((0..40).map(draw)))
}

#[test]
fn each_reading_is_delivered_once_however_it_is_grouped_and_wherever_the_power_fails() {
    for seed in 0..150 {
        let (random, mut follower) = (&mut StdRng::seed_from_u64(seed), Follower::new());
        let sets = Vec::from_iter((0..6).map(|number| (number % 2, readings(random, u64::from(number / 2)))));
        let all_before = |span| {
            let sets = sets.iter().filter(|(_, rows)| Span::of(rows[0].window) < span);
            Vec::from_iter(sets.map(|(feeder, rows)| block(*feeder, rows.clone())))
        };
        for step in 0..60 {
            if random.random_bool(0.15) {
                let steps = random.random_range(0..6);
                [RECENT, OLD].into_iter().for_each(|log| follower.disks[log].stop_after(Some(steps)));
            }
            let outcome = match random.random_range(0..10) {
                0 => Err(anyhow::anyhow!("killed")),
                1 | 2 => follower.deliver(),
                3 => {
                    let closed = Span(step / 25);
                    let added = follower.spool.add(&all_before(closed));
                    added.map(|()| follower.spool.close_before(closed, Gaps::default()))
                }
                4 => {
                    let mut state = lock(&follower.spool.state);
                    state.seats.pop_first();
                    state.old_before = state.old_before.max(Span(random.random_range(0..3)));
                    Ok(())
                }
                _ => {
                    let some = |_| {
                        let ((feeder, rows), count) =
                            (sets.choose(random).unwrap(), random.random_range(1..8));
                        block(*feeder, rows.choose_multiple(random, count).copied().collect())
                    };
                    follower.spool.add(&Vec::from_iter((0..3).map(some)))
                }
            };
            follower.disks.iter().for_each(|disk| disk.stop_after(None));
            if outcome.is_err() {
                if random.random() {
                    follower.disks.iter().for_each(|disk| disk.power_cut_keeping(|| random.random()));
                }
                follower.spool = open(&follower.disks, &follower.cursor).unwrap();
            }
        }
        follower.spool.add(&all_before(Span(3))).unwrap();
        follower.deliver().unwrap();
        let all = sets.iter().flat_map(|(feeder, rows)| rows.iter().map(|row| (*feeder, *row, false)));
        let mut all = Vec::from_iter(all);
        all.sort();
        follower.delivered.sort();
        assert!(follower.delivered == all, "seed {seed}: {} of {}", follower.delivered.len(), all.len());
    }
}

#[test]
fn a_late_reading_is_marked_and_is_not_repeated_if_it_came_in_time() {
    let (mut follower, rows) = (Follower::new(), [row(3, 0, 5), row(3, 1, 6)]);
    follower.spool.add(&[block(7, rows[..1].to_vec())]).unwrap();
    (0..2).for_each(|_| follower.spool.add_late(&[block(7, rows.to_vec())]).unwrap());
    follower.deliver().unwrap();
    assert_eq!(follower.delivered, [(7, rows[0], false), (7, rows[1], true)]);
}

#[test]
fn old_readings_leave_the_disk_although_recent_ones_came_between_them() {
    let mut follower = Follower::new();
    follower.spool.note(Arc::new(Stock { time: 3_600_000, ..Stock::default() }));
    let old =
        |span: u64| block(0, (0..1000).map(|seat| row(span * 50, seat, (seat * seat) as i32)).collect());
    for span in 0..50 {
        follower.spool.add(&[old(span), block(0, vec![row(17_900 + span, 0, 1)])]).unwrap();
    }
    follower.spool.close_before(Span(50), Gaps::default());
    follower.deliver().unwrap();
    (1..4).for_each(|hour| follower.spool.trim(Span(50), Window(hour * 18_000)).unwrap());
    let kept: u64 = lock(&follower.spool.state).logs.iter().map(Store::bytes).sum();
    assert_eq!(follower.delivered.len(), 50 * 1001);
    assert!(kept < 10 * old(0).bytes().len() as u64, "{kept} bytes are kept");
}

#[test]
fn a_cursor_that_is_older_than_its_log_is_refused() {
    let mut follower = Follower::new();
    let older = follower.cursor.clone();
    follower.spool.add(&[block(0, vec![row(0, 0, 1)])]).unwrap();
    follower.spool.close_before(Span(1), Gaps::default());
    follower.deliver().unwrap();
    assert!(open(&follower.disks, &follower.cursor).is_ok());
    assert!(
        open(&follower.disks, &older).is_err_and(|error| error.to_string().contains("older than its log"))
    );
}

/// Its follower was killed after 120 rows, with more in its log.
#[test]
fn a_cursor_of_0_6_0_delivers_the_rest_of_its_log_and_nothing_twice() {
    let (folder, disks) =
        (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cursor-0.6.0"), <[MemoryDisk; 3]>::default());
    let folder = std::path::Path::new(folder);
    for log in [RECENT, LATE] {
        for file in std::fs::read_dir(folder.join(FOLDERS[log])).unwrap().flatten() {
            let copy = disks[log].create(file.file_name().to_str().unwrap()).unwrap();
            copy.write_all_at(&std::fs::read(file.path()).unwrap(), 0).unwrap();
        }
    }
    let cursor = Cursor::load(folder).unwrap().unwrap();
    let mut follower =
        Follower { spool: open(&disks, &cursor).unwrap(), disks, cursor, delivered: Vec::new() };
    let listed = follower.spool.recent().list(&[], ALL_TIME, 0, usize::MAX).unwrap().blocks;
    let all = follower
        .spool
        .recent()
        .pick(&Vec::from_iter(listed.iter().map(|it| it.position)), usize::MAX)
        .unwrap();
    follower
        .spool
        .note(Arc::new(Stock { time: follower.cursor.whole_until + 3_600_000, ..Stock::default() }));
    follower.spool.add(&all).unwrap();
    follower.deliver().unwrap();
    let readings: u32 = all.iter().map(Block::readings).sum();
    assert!(readings > 120);
    assert_eq!(follower.delivered.len(), readings as usize - 120);
}

#[test]
fn a_log_that_is_older_than_its_cursor_or_damaged_is_refused() {
    let mut follower = Follower::new();
    follower.spool.add(&[block(0, vec![row(0, 0, 1)])]).unwrap();
    let older = follower.disks[0].snapshot();
    follower.spool.add(&[block(0, vec![row(1, 0, 1)])]).unwrap();
    follower.deliver().unwrap();
    let (whole, Follower { disks, cursor, .. }) = (follower.disks[0].snapshot(), follower);
    let refusal = || format!("{:#}", open(&disks, &cursor).err().expect("it was opened"));
    assert!(open(&disks, &cursor).is_ok());

    disks[0].restore(&older);
    assert!(refusal().contains("start anew"));
    disks[0].restore(&Default::default());
    assert!(refusal().contains("start anew"));
    disks[0].restore(&whole);
    let segment = disks[0].files().into_iter().find(|(name, _)| name.ends_with(".seg"));
    disks[0].flip_bit(&segment.unwrap().0, 200);
    assert!(refusal().contains("start anew"));
}
