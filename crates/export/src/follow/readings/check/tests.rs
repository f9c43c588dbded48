use nordlicht_api::reply::{Aggregate, Gap, GapCause, StaleCause};
use nordlicht_store::{Encoder, Row};

use super::*;

/// Three commits of one device each, which all have the first two windows.
fn commits() -> Vec<Block> {
    let rows = |seat| [0, 1].map(|window| Row { window: Window(window), seat, ..Row::default() });
    (0..3).map(|seat| Encoder::default().encode(0, &rows(seat))).collect()
}

fn published(revisions: [u64; 2], stale_cause: Option<StaleCause>) -> Expected {
    let mut expected = Expected::default();
    for (window, revision) in (0..Span::WINDOWS).map(Window).zip(revisions.into_iter().chain([0; 48])) {
        let (window_start, stale) = (window.start_ms(), stale_cause.is_some());
        expected.add(&Aggregate { window_start, revision, stale, stale_cause, ..Aggregate::default() });
    }
    expected
}

fn judged(expected: &Expected, holders: Holders) -> (usize, Verdict) {
    let (blocks, verdict) = judge(expected, commits(), holders);
    assert!(commits().starts_with(&blocks));
    (blocks.len(), verdict)
}

const SETTLED: Holders = Holders {
    is_settled: true,
    has_lost: false,
    were_all_read: true,
    have_two_copies: false,
    fell_short: false,
};

#[test]
fn of_a_lone_log_only_the_commits_that_every_window_counts_are_delivered() {
    let live = Holders { is_settled: false, have_two_copies: true, ..SETTLED };
    let delivered = [[0, 0], [2, 2], [3, 1], [3, 3], [4, 4]].map(|it| judged(&published(it, None), live));
    assert_eq!(delivered, [0, 2, 1, 3, 0].map(|blocks| (blocks, Verdict::Open)));

    let mut others = published([2, 2], None);
    others.add(&Aggregate { revision: 2, watt_eighths: 8, ..Aggregate::default() });
    assert_eq!(judged(&others, live).0, 0, "the window counts as many readings, but others");
}

#[test]
fn a_span_is_whole_only_on_evidence_and_a_gap_only_on_the_clusters_word() {
    assert_eq!(judged(&published([2, 2], None), SETTLED), (2, Verdict::Whole));
    assert_eq!(
        judged(&published([2, 2], None), Holders { have_two_copies: true, ..SETTLED }),
        (3, Verdict::Whole)
    );
    assert_eq!(judged(&published([3, 4], None), SETTLED).1, Verdict::Open);
    assert_eq!(judged(&published([3, 3], Some(StaleCause::CopiesAway)), SETTLED), (3, Verdict::Open));
    assert_eq!(judged(&Expected::default(), SETTLED), (0, Verdict::Open));

    let lost = published([9, 9], Some(StaleCause::Lost));
    assert_eq!(judged(&lost, Holders { has_lost: true, ..SETTLED }), (3, Verdict::Gap(Cause::Lost)));

    let (mut deleted, away) = (Expected::default(), Holders { were_all_read: false, ..SETTLED });
    deleted.add_gap(Span(0), &Gap { region: 0, from: 0, to: 60_000, cause: GapCause::Deleted }, false);
    let unchecked = (3, Verdict::Gap(Cause::Unchecked));
    assert_eq!([SETTLED, away].map(|it| judged(&deleted, it)), [unchecked, (0, Verdict::Open)]);
    deleted.add_minute(Some(Aggregate::default()), Evidence::Final);
    assert_eq!(
        [SETTLED, Holders { fell_short: true, ..SETTLED }, away].map(|it| judged(&deleted, it)),
        [(3, Verdict::Whole), (3, Verdict::Open), (0, Verdict::Open)]
    );

    let unknown = [false, true].map(|has_region_lost| {
        let (mut unknown, cause) = (Expected::default(), GapCause::Unknown);
        unknown.add_gap(Span(0), &Gap { region: 0, from: 0, to: 60_000, cause }, has_region_lost);
        judged(&unknown, SETTLED)
    });
    assert_eq!(unknown, [(0, Verdict::Open), unchecked]);

    let undone = published([1, 1], Some(StaleCause::Restore));
    assert_eq!(
        [SETTLED, away].map(|it| judged(&undone, it)),
        [(3, Verdict::Gap(Cause::Undone)), (1, Verdict::Open)]
    );
}
