//! Each acked reading counts once, under its own device, or lies in a named loss: through enrolments, moves, restores
//! and wrong folders.

use nordlicht_core::Role;
use nordlicht_deterministic::{Act, Restore, Story, StoryTally, Wrong, answers_after, play_story};
use rayon::iter::Either;
use rayon::prelude::*;

/// Each of these once found a bug.
const KEPT: &[u64] = &[55, 59, 86, 204, 220, 468, 709, 785, 1039, 1392, 2290, 2435, 2563, 3550];
const SECOND: u64 = 1_000_000;

fn play_all(stories: impl ParallelIterator<Item = (Story, u64)>) -> Vec<StoryTally> {
    let outcomes =
        stories.map(|(story, seed)| play_story(&story, seed).map_err(|it| format!("seed {seed}: {it}")));
    let (tallies, failures): (Vec<_>, Vec<String>) =
        outcomes.partition_map(|outcome| outcome.map_or_else(Either::Right, Either::Left));
    assert!(failures.is_empty(), "{}", failures.join("\n"));
    tallies
}

#[test]
fn every_acked_reading_comes_back_under_a_fixed_set_of_seeds() {
    let seeds = (0..12).into_par_iter().chain(2000..2006).chain(KEPT.par_iter().copied());
    let tallies = play_all(seeds.map(|seed| (Story::draw(seed), seed)));
    let sum = |field: fn(&StoryTally) -> u64| tallies.iter().map(field).sum::<u64>();
    let acts = [sum(|it| it.enrolments), sum(|it| it.restores), sum(|it| it.wrong_folders)];
    assert!(acts.iter().all(|count| *count >= 15) && sum(|it| it.chosen_folders) > 0, "{tallies:?}");
    assert!(sum(|it| it.final_windows) > 5000 && sum(|it| it.lost) < sum(|it| it.acked) / 10, "{tallies:?}");
}

/// The restore undoes the commit of the folder in which a gateway has acked readings, and its partner dies.
#[test]
fn a_gateway_that_is_back_on_the_backups_folder_does_not_pass_for_whole() {
    let story = |(seed, wrong)| {
        let aggregators = [0, 1].map(|index| Act::Misplace(Role::Aggregator.node(index), Wrong::Bare));
        let moves = [Act::Misplace(Role::Gateway.node(0), wrong), Act::Run(6 * SECOND)];
        let restore = Restore { backup: 0, dies: Some(1), rolls_back: None, is_long: false };
        let acts =
            [[Act::BackUp, Act::CopyFolders], aggregators, moves, [Act::Restore(restore), Act::Settle]];
        (Story { gateways: 3, acts: acts.concat() }, seed)
    };
    let tallies = play_all([(0, Wrong::Bare), (1, Wrong::OldCopy)].into_par_iter().map(story));
    assert!(tallies.iter().all(|it| it.lost > 0), "{tallies:?}");
}

/// Story 446 with other delays, by which a log that ends in unacked readings returns after their time became final.
#[test]
fn a_restore_neither_hides_the_readings_of_a_returning_log_nor_changes_a_final_window() {
    play_all([0, 5, 6, 7].into_par_iter().map(|seed| (Story::draw(446), seed)));
}

/// Gateway 0's folder is the same in each world, and all else that knew of later readings may be gone. So the time from
/// that folder's end to the restore is a possible loss in each. `journal/unwitnessed-setback.md` has the proof.
#[test]
fn the_time_after_a_lone_folders_end_is_named_with_or_without_a_witness() {
    let gateway = Role::Gateway.node(0);
    let restore = |rolls_back| Act::Restore(Restore { backup: 0, dies: None, rolls_back, is_long: true });
    let (works, saves_counts) = (Act::Run(4 * SECOND), Act::Run(15 * SECOND));
    let sound = vec![restore(None)];
    let snapshot = vec![works, restore(Some(0))];
    let other_folder = vec![Act::Misplace(gateway, Wrong::Bare), saves_counts, restore(None), Act::Mount];
    let play = |(world, keeps_counts): (&Vec<Act>, bool)| {
        let mut acts = vec![Act::BackUp, works, Act::CopyFolders];
        acts.extend(world.iter().copied().chain([Act::LoseDisk(Role::Gateway.node(1))]));
        acts.extend(
            (0..2).filter(|_| !keeps_counts).map(|index| Act::LoseDisk(Role::Aggregator.node(index))),
        );
        answers_after(&Story { gateways: 2, acts }, 0).unwrap()
    };
    let [blind, witnessed] = [false, true].map(|keeps_counts| {
        let worlds = [&sound, &snapshot, &other_folder].into_par_iter();
        worlds.map(|world| play((world, keeps_counts))).collect::<Vec<_>>()
    });

    for worlds in [&blind, &witnessed] {
        let lost = Vec::from_iter(worlds.iter().map(|it| it.verdict.as_ref().map(|lost| *lost > 0)));
        assert_eq!(lost, [Ok(false), Ok(true), Ok(true)]);
    }
    for sound in [&blind[0], &witnessed[0]] {
        let times = || sound.exported.iter().map(|(_, time_ms)| *time_ms);
        let last_ms = times().filter(|it| Some(it - 300_000) < times().min()).max();
        let next_ms = times().filter(|it| Some(*it) > last_ms).min();
        assert!(
            sound
                .losses
                .iter()
                .all(|it| it.possible && Some(it.from + 2000) > last_ms && Some(it.until) <= next_ms),
            "{:?} between {last_ms:?} and {next_ms:?}",
            sound.losses
        );
    }
}
