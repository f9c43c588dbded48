use nordlicht_api::reply::Gap;
use rand::prelude::*;

use super::*;
use crate::follow::cursor::Cursor;
use crate::follow::outlet::Destination;
use crate::follow::windows::journal::Journal;

const IDS: [u16; 2] = [3, 8];
const END: Window = Window(400);

fn aggregate(id: u16, window: u64) -> Aggregate {
    let window = Window(window);
    Aggregate { id, window_start: window.start_ms(), window_end: window.end_ms(), ..Aggregate::default() }
}

fn page(all: &[Aggregate], range: &Range<Window>) -> WindowPage {
    let windows = all.iter().filter(|it| range.contains(&it.window())).copied().collect();
    WindowPage { windows, ..WindowPage::default() }
}

fn never(_: &Range<Window>) -> bool {
    false
}

#[test]
fn each_revision_is_delivered_at_most_once_and_the_final_one_for_sure_across_crashes() {
    for seed in 0..20 {
        let (random, folder) = (&mut StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
        let mut cursor = Cursor::new(1, "windows".into(), Destination::Files, Window(7).start_ms());
        let mut all = Vec::from_iter((0..END.0).flat_map(|window| IDS.map(|id| aggregate(id, window))));
        let (mut journal, mut regions) = Journal::open(folder.path(), &cursor).unwrap();
        let mut delivered = BTreeMap::<_, Vec<Aggregate>>::new();
        for step in 0..60 {
            let (region, mut news) = (regions.entry(0).or_default(), News::default());
            let (current, settled) = (Window(step * 20).min(END), Span::of(Window(step * 20).minus(200)));
            region.reach(cursor.first_open().windows().start..current);
            for window in all.iter_mut().filter(|it| !it.is_final && random.random_bool(0.05)) {
                (window.revision, window.stale) = (window.revision + step % 2, step % 3 == 0);
                region.doubt(window.window()..window.window().plus(1));
            }
            // Spans become final out of order.
            let closing = Span(if step < 40 { random.random_range(0..16) } else { step - 40 });
            for window in all.iter_mut().filter(|it| Span::of(it.window()) == closing && closing < settled) {
                (window.is_final, window.stale) = (true, false);
            }
            for range in region.unread(100) {
                region.on_page(
                    (0, &IDS),
                    page(&all, &range),
                    (Window(7), settled),
                    (never, never),
                    &mut news,
                );
                region.on_read(range);
            }
            for range in region.awaiting_final(settled) {
                region.on_minutes(&page(&all, &range), |_| false);
            }
            let first_open = region.first_open(cursor.first_open());
            let mark = journal.write(&mut regions).unwrap();
            let has_crashed = step < 40 && random.random_bool(0.2);
            if !has_crashed || random.random() {
                cursor.journal = mark;
                cursor.close_before(first_open);
                for table::Window { aggregate, .. } in news.rows {
                    delivered.entry((aggregate.window_start, aggregate.id)).or_default().push(aggregate);
                }
            }
            if has_crashed {
                (journal, regions) = Journal::open(folder.path(), &cursor).unwrap();
            }
        }
        assert_eq!(cursor.first_open(), Span::of(END), "seed {seed}");
        assert!(regions[&0].open.is_empty(), "seed {seed}");
        assert!(delivered.values().filter_map(|rows| rows.last()).eq(&all[2 * 7..]), "seed {seed}");
        let rank = |it: &Aggregate| (it.is_final, it.revision, !it.stale);
        assert!(delivered.values().all(|rows| rows.is_sorted_by(|a, b| rank(a) < rank(b))), "seed {seed}");
    }
}

#[test]
fn a_time_that_is_lost_or_deleted_is_reported_and_closed_and_one_that_is_unknown_stays_open() {
    let (mut region, mut news, mut expected) = (Region::default(), News::default(), Gaps::default());
    let lost =
        |window| Aggregate { stale: true, stale_cause: Some(StaleCause::Lost), ..aggregate(8, window) };
    let windows = (0..50).flat_map(|window| [aggregate(3, window), lost(window)]).collect();
    let causes = [GapCause::Deleted, GapCause::Off, GapCause::Unknown, GapCause::Off];
    let gap =
        |(span, cause): (u64, _)| Gap { region: 0, from: span * 10_000, to: (span + 1) * 10_000, cause };
    let page = WindowPage { windows, next: None, gaps: (1..).zip(causes).map(gap).collect() };
    region.on_page(
        (0, &IDS),
        page,
        (Window(0), Span(4)),
        (|windows: &Range<Window>| windows.start < Window(50), never),
        &mut news,
    );

    expected.add(Cause::Lost, 8, Window(0)..Window(50));
    IDS.into_iter().for_each(|id| expected.add(Cause::Expired, id, Window(50)..Window(100)));
    assert_eq!((news.gaps, news.rows.len(), region.closed), (expected, 100, vec![(Span(0), Span(3))]));
}

#[test]
fn a_journal_is_written_anew_as_it_grows_and_refused_if_it_is_damaged() {
    let (folder, mut cursor) =
        (tempfile::tempdir().unwrap(), Cursor::new(1, "windows".into(), Destination::Files, 0));
    let (mut journal, mut regions) = Journal::open(folder.path(), &cursor).unwrap();
    let ids = Vec::from_iter(0..2000);
    for revision in 0..30 {
        let revised = ids.iter().filter(|id| revision == 0 || **id > 0);
        let windows = revised.map(|id| Aggregate { revision, ..aggregate(*id, 0) }).collect();
        let (region, page) = (regions.entry(0).or_default(), WindowPage { windows, ..WindowPage::default() });
        region.on_page((0, &ids), page, (Window(0), Span(0)), (never, never), &mut News::default());
        cursor.journal = journal.write(&mut regions).unwrap();
    }
    assert!(cursor.journal.number > 0 && cursor.journal.bytes < 2 << 20);
    let marks = |regions: &BTreeMap<_, Region>| regions[&0].open[&Span(0)].marks.clone();
    assert_eq!(marks(&Journal::open(folder.path(), &cursor).unwrap().1), marks(&regions));

    let path = folder.path().join(format!("revisions-{}", cursor.journal.number % 2));
    let mut bytes = std::fs::read(&path).unwrap();
    bytes[20] ^= 1;
    std::fs::write(path, bytes).unwrap();
    assert!(Journal::open(folder.path(), &cursor).err().unwrap().to_string().contains("damaged"));
}

#[test]
fn windows_that_are_revised_again_and_again_keep_no_others_from_being_read() {
    let (mut region, mut read) = (Region::default(), Times::new());
    region.reach(Window(0)..Window(1_000_000));
    for _ in 0..7 {
        region.doubt(Window(997_000)..Window(1_000_000));
        for range in region.unread(500) {
            read.push((range.start, range.end));
            region.on_read(range);
        }
    }
    assert_eq!(merged(read), [(Window(0), Window(3500)), (Window(996_800), Window(1_000_000))]);
}

#[test]
fn the_end_of_a_doubt_is_delivered_without_an_event_within_the_horizon_and_beyond() {
    for settled in [Span(0), Span(6)] {
        let stale = |window| Aggregate {
            stale: true,
            stale_cause: Some(StaleCause::Unconfirmed),
            ..aggregate(3, window)
        };
        let (mut region, mut all) = (Region::default(), Vec::from_iter((0..300).map(stale)));
        region.reach(Window(0)..Window(300));
        let mut round = |all: &[Aggregate]| {
            let (mut news, minute) = (News::default(), Aggregate { window_end: 60_000, ..all[0] });
            region.doubt_unsure(settled);
            for range in region.awaiting_final(settled) {
                region.on_minutes(&page(&[minute], &range), |_| false);
            }
            let ranges = region.unread(1000);
            for range in ranges.clone() {
                region.on_page((0, &IDS), page(all, &range), (Window(0), settled), (never, never), &mut news);
                region.on_read(range);
            }
            (news.rows.len(), !ranges.is_empty())
        };
        assert_eq!([round(&all), round(&all)], [(300, true), (0, true)]);
        all.iter_mut().for_each(|window| (window.stale, window.stale_cause) = (false, None));
        assert_eq!([round(&all), round(&all)], [(300, true), (0, false)], "{settled:?}");
    }
}
