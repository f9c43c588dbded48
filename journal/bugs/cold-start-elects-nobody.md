# cold-start-elects-nobody

**Found by** a tester of the core, with the outside check.

**Showed:** after all coordinators started together, they had no leader for minutes, with sound disks.

**Cause:** each begins a history with a vote in a term from the time, and that vote named coordinator 0. One that started a moment later took a higher term. Coordinator 0 had won the
lower one by then, met a later vote for itself that it had never cast, and did not stand again. Its log was the longest, so the guard kept the others from standing.

**Fix:** that vote names no coordinator (`raft/guard.rs`).

**Tests:** `the_vote_that_begins_a_history_names_no_coordinator`, and the tester's case, which aims starts at the step between two terms.
