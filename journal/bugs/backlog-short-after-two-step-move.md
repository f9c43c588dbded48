# backlog-short-after-two-step-move

**Found by** a tester of the core promises.

**Showed:** an owner and its copy lost their links to the other gateways, and their feeder moved in steps to two others. Those acked a backlog. All 49 of its windows counted 3 of 4 acked readings, and were not `stale`.

**Cause:** backlogs were doubted only if one step's new owner was outside the pair before it, or a tenure's holders were all down.

**Fix:** they are doubted if the new owner is outside any pair that has yet to hand over, or a recent tenure has no running holder in the present pair (`aggregator/src/feeds.rs`).

**Test:** `a_backlog_is_in_doubt_if_a_feeder_leaves_both_holders_in_steps_before_the_first_has_been_compared`, and the tester's case.
