# final-window-changes-after-cut

**Found by** a tester of the core promises.

**Showed:** two coordinators and an aggregator were cut off from the rest, and two devices were enrolled through them. The other aggregator showed later windows with the old `enrolled`, not `stale` and in the end `final`.
After the cut their coverage fell from 1 to 0.5.

**Cause:** that aggregator heard every gateway, and took the word of nodes that had missed the enrolment too.

**Fix:** the leader warns every node before it applies an enrolment (`coordinator/src/warnings.rs`). A warned node vouches for its roster no more. The enrolment waits until each aggregator is warned, or the
unwarned nodes are too few to assure one. After 5 s it is put off with 503, even with `--force`. Both sides go by the rules in `core/src/vouching.rs`.

Coordinators that don't vote no longer count towards the half whose word an aggregator needs. That was found by reading.

**Tests:** `no_enrolment_is_made_while_an_aggregator_may_hear_most_gateways_and_none_of_them_is_warned`, `a_node_stays_warned_while_it_hears_no_outcome`,
`a_warning_ends_the_word_of_this_aggregator_or_of_another_node`, `a_coordinator_that_does_not_vote_vouches_for_nothing`.

**Cost:** no enrolment while most gateways and an aggregator are away, until one is back or the aggregator is removed. If most coordinators die between a warning and its outcome, new windows are `stale` until they are back.

**Left:** removing an aggregator is the operator's word that it is off, so it is not waited for.

**Failed:** taking only the word of coordinators and aggregators. With all coordinators and one aggregator down, every window was then `stale`. Asking for `--force` while nodes were seen to be away missed the first second of a cut.
It also made an aggregator that had just reconnected take its own cut for the others', and refuse an enrolment for good under its key. A tester of the core found that (`reconnected-aggregator-refuses-enrolment`).
