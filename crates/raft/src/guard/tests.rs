//! What coordinator 0 of three makes of the logs that it hears of.

use super::*;

const NOW_US: u64 = 1_800_000_000_000_000;
const STARTED: Mono = Mono(0);

fn original() -> LogStatus {
    LogStatus {
        vote: Some(Vote::new(4, 1)),
        last_log: Some(LogId::new(Vote::new(4, 1).leader_id, 9)),
        reach: 9,
        voters: vec![[0, 1, 2].into()],
        whole: true,
        in_majority: ClusterTime(NOW_US),
        time: ClusterTime(NOW_US),
        origin: Some(Origin(ClusterTime(1))),
        ..LogStatus::default()
    }
}

fn trusted() -> LogStatus {
    LogStatus { phase: Phase::Trusted, ..original() }
}

fn copy(is_anothers: bool) -> LogStatus {
    LogStatus { copied: Some(Copied { last_index: 9, is_anothers }), ..original() }
}

fn empty() -> LogStatus {
    LogStatus::default()
}

fn damaged() -> LogStatus {
    LogStatus { whole: false, damaged: true, ..original() }
}

fn bar(logs: &[LogStatus], seen: Seen) -> Result<Bar, Wait> {
    bar_after(logs, seen, &[STARTED + WAIT_FOR_ALL_VOTERS])
}

/// The others answer at each of those times.
fn bar_after(logs: &[LogStatus], seen: Seen, times: &[Mono]) -> Result<Bar, Wait> {
    let configured = (0..3).map(|index| (index, ([127, 0, 0, 1], 7000).into())).collect();
    let mut guard = Guard::new(0, STARTED, configured);
    for &now in times {
        (1..).zip(&logs[1..]).for_each(|(from, log)| guard.on_answer(now, from, log.clone()));
    }
    guard.bar(times[times.len() - 1], &logs[0], seen)
}

fn is_restore(logs: &[LogStatus]) -> Result<bool, Wait> {
    bar(logs, Seen::default()).map(|bar| bar.restore.is_some())
}

#[test]
fn copies_are_a_restore_unless_most_logs_are_originals() {
    assert_eq!(is_restore(&[copy(false), original(), original()]), Ok(false));
    assert_eq!(is_restore(&[original(), original(), copy(true)]), Ok(false));
    assert_eq!(is_restore(&[original(), original()]), Ok(false));
    assert_eq!(is_restore(&[copy(false), copy(false), original()]), Ok(true));
    assert_eq!(is_restore(&[copy(false), copy(false)]), Ok(true));
    assert_eq!(is_restore(&[original(), copy(true)]), Ok(true));
    assert_eq!(is_restore(&[empty(), empty(), copy(false)]), Ok(true));
}

#[test]
fn one_moved_folder_waits_for_a_slow_coordinator_and_stops_nothing() {
    assert_eq!(is_restore(&[copy(false), original()]), Err(Wait::TooFewOriginals));
    assert_eq!(is_restore(&[original(), copy(false)]), Err(Wait::TooFewOriginals));
}

#[test]
fn no_node_vouches_for_a_disk_that_has_lost_entries() {
    let seen = Seen { in_use: 9, ever: 9 };
    for bad in [empty(), damaged(), copy(false)] {
        assert_eq!(bar(&[bad.clone(), trusted()], seen), Err(Wait::TooFewOriginals));
        assert!(bar(&[bad, trusted(), original()], seen).is_ok());
    }
}

#[test]
fn a_disk_that_stopped_early_counts_only_if_the_others_saw_it_go() {
    let seen = Seen { in_use: 9, ever: 9 };
    let early = LogStatus { in_majority: ClusterTime(NOW_US - 5_000_000), last_log: None, ..original() };
    let witness = LogStatus { down: [0].into(), has_watched: true, ..trusted() };
    assert_eq!(bar(&[early.clone(), trusted()], seen), Err(Wait::TooFew));
    assert_eq!(bar(&[early.clone(), witness.clone()], Seen::default()), Err(Wait::TooFew));
    assert!(bar(&[early, witness], seen).is_ok());
}

#[test]
fn a_disk_that_may_have_been_back_unseen_starts_the_cluster_stopped() {
    let early = LogStatus { in_majority: ClusterTime(NOW_US - 5_000_000), last_log: None, ..original() };
    let is_stopped = |phase, has_watched, third: &[LogStatus]| {
        let witness = LogStatus { down: [0].into(), phase, has_watched, ..original() };
        let logs = [&[early.clone(), witness], third].concat();
        let times = [STARTED, STARTED + STRAGGLERS];
        bar_after(&logs, Seen { in_use: 9, ever: 9 }, &times).unwrap().restore.is_some()
    };
    assert!(is_stopped(Phase::Waiting, false, &[]), "both have just started");
    assert!(is_stopped(Phase::Trusted, false, &[]), "the other was paused or cut off");
    assert!(!is_stopped(Phase::Trusted, true, &[]));
    assert!(!is_stopped(Phase::Waiting, false, &[original()]));
}

#[test]
fn coordinators_that_return_one_after_the_other_need_no_resume() {
    let early = LogStatus { in_majority: ClusterTime(NOW_US - 5_000_000), ..original() };
    let later = LogStatus { down: [0].into(), ..original() };
    let (logs, seen) = ([early, later.clone(), later], Seen { in_use: 9, ever: 9 });
    let second_returns = STARTED + 6 * STRAGGLERS;
    let times = [second_returns, second_returns + STRAGGLERS / 2];
    assert_eq!(bar_after(&logs[..2], seen, &times), Err(Wait::Stragglers));
    assert_eq!(bar_after(&logs, seen, &times).unwrap().restore, None);
}

#[test]
fn most_disks_empty_or_unreadable_wait_for_an_operator() {
    let marked = LogStatus { whole: true, ..empty() };
    let unreadable = LogStatus { damaged: true, ..empty() };
    for bad in [empty(), damaged(), marked, unreadable.clone()] {
        assert_eq!(is_restore(&[bad.clone(), bad, trusted()]), Err(Wait::TooFewOriginals));
    }
    assert_eq!(is_restore(&[unreadable, empty(), empty()]), Err(Wait::TooFewOriginals));
    assert!(bar(&[empty(), empty(), empty()], Seen::default()).unwrap().is_blank);
}

#[test]
fn a_bare_majority_waits_for_entries_that_a_node_has_seen_but_a_restore_does_not() {
    let seen = Seen { in_use: 0, ever: 10 };
    assert_eq!(bar(&[original(), original()], seen), Err(Wait::Behind));
    assert!(bar(&[copy(false), copy(true)], seen).is_ok());
}

#[test]
fn a_start_without_a_running_coordinator_takes_a_term_beyond_any_earlier_one() {
    let term = |logs: &[LogStatus]| {
        bar(logs, Seen::default()).map(|it| (it.begins, it.vote.unwrap().leader_id.term))
    };
    assert_eq!(term(&[original(), original()]), Ok((true, NOW_US / 1000)));
    assert_eq!(term(&[copy(true), copy(true), trusted()]), Ok((true, NOW_US / 1000)));
    assert_eq!(term(&[original(), trusted()]), Ok((false, 4)));
}

#[test]
fn the_vote_that_begins_a_history_names_no_coordinator() {
    let vote = bar(&[original(), original()], Seen::default()).unwrap().vote.unwrap();
    assert!(u16::try_from(vote.leader_id.node_id).is_err());
}

#[test]
fn a_wall_clock_that_is_far_ahead_leaves_no_term_that_a_restore_would_repeat() {
    const DAY_MS: u64 = 86_400_000;
    let term = |logs: &[LogStatus]| bar(logs, Seen::default()).unwrap().vote.unwrap().leader_id.term;
    let after = |ms: u64, log: LogStatus| LogStatus { time: ClusterTime(NOW_US + 1000 * ms), ..log };
    assert_eq!(term(&[original(), after(DAY_MS, original()), original()]), NOW_US / 1000);

    let vote = Vote::new(NOW_US / 1000 + DAY_MS, 1);
    let backup = LogStatus { vote: Some(vote), last_log: Some(LogId::new(vote.leader_id, 9)), ..copy(true) };
    assert_eq!(term(&vec![after(60_000, backup); 3]), vote.leader_id.term + 60_000);
}

#[test]
fn a_backup_whose_voters_were_replaced_gets_those_of_the_config() {
    let voters = |of_backup: &[Index], answering: usize| {
        let backup = LogStatus { voters: vec![of_backup.iter().copied().collect()], ..copy(true) };
        let restore = bar(&vec![backup; answering], Seen::default()).unwrap().restore.unwrap();
        restore.coordinators.map(|coordinators| Vec::from_iter(coordinators.into_keys()))
    };
    assert_eq!(voters(&[2, 7, 8], 2), Some(vec![0, 1, 2]));
    assert_eq!(voters(&[0, 1, 8], 2), Some(vec![0, 1, 2]));
    // Another coordinator may have put these into the backup's log a moment ago.
    assert_eq!([2, 3].map(|answering| voters(&[0, 1, 2], answering)), [(); 2].map(|()| Some(vec![0, 1, 2])));
    // The config may still name one that has been removed.
    assert_eq!(voters(&[0, 1], 2), None);
}

#[test]
fn a_config_that_names_fewer_coordinators_than_the_backup_leaves_the_others_no_majority() {
    let backup = LogStatus { voters: vec![(0..5).collect()], ..copy(true) };
    let voters = |answering: usize| {
        let restore = bar(&vec![backup.clone(); answering], Seen::default())?.restore.unwrap();
        Ok(restore.coordinators.map(|coordinators| Vec::from_iter(coordinators.into_keys())))
    };
    assert_eq!([2, 3, 5].map(voters), [Err(Wait::TooFew), Ok(Some(vec![0, 1, 2])), Ok(None)]);

    let configured = (0..3).map(|index| (index, ([127, 0, 0, 1], 7000).into())).collect();
    let mut guard = Guard::new(0, STARTED, configured);
    (1..3).for_each(|from| guard.on_answer(STARTED, from, backup.clone()));
    assert_eq!(guard.bar(STARTED, &backup, Seen::default()), Err(Wait::TooFew), "the others may yet answer");
}
