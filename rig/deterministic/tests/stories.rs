//! Each acked reading counts once, under its own device, or lies in a named loss: through enrolments, moves, restores
//! and wrong folders.

use nordlicht_core::Role;
use nordlicht_deterministic::{Act, Restore, Story, StoryTally, Wrong, play_story};
use rayon::iter::Either;
use rayon::prelude::*;

/// Each of these once found a bug.
const KEPT: &[u64] = &[55, 59, 86, 204, 220, 709, 785, 1392];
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
    let seeds = (0..12).into_par_iter().chain(KEPT.par_iter().copied());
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
