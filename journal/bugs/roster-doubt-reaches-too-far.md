# A doubt of the roster marked old windows `stale`

**Found by** a tester of the fixes of answers, by reading.

**Causes.** A node that was first heard with a newer roster put all history in doubt for a moment. And a coordinator that was replaying its log lost its last word, so a dead one's old "ready" counted again.

**Fix.** The doubt begins no earlier than the last confirmation by most coordinators, and a report with an older roster replaces no word (`headcount.rs`).

**Tests.** `a_node_that_is_first_heard_with_a_newer_roster_casts_no_doubt…`, and a step in `an_enrolment_that_is_slow_to_commit…`. Both failed before.
