# `stale` was lifted before a window had caught up

**Found by** the outside check, in 0.3.0.

**How it showed.** Both gateways of a feeder died, another pair saved the devices' backlog, and the two returned. For up to 0.7 s windows had 6 of 8 acked readings, without `stale`. An aggregator that had been cut off sent such
an event on its return. A page lacked readings that a gateway had acked just after it was cut off from the coordinators.

**Cause.** The mark came from the holders being down, and went as soon as one was up. The gap that waits for the comparison began only where the old owner's stream broke off, but a backlog revises any window of the horizon. For the same reason, a
silent owner casts doubt on more than its last second.

**Fix.** If a feeder's new owner was no holder, or all holders of a tenure are down, its gap reaches back to the horizon. It closes when they have handed over and the owner has published. An owner that an aggregator hasn't heard for 1.5 s makes its
feeders' whole horizon `stale` there. The page is mended by the [open tenure](replaced-pair-acks-unseen.md) of the former pair, from one of which it now reads.

**Tests.** `a_cut_off_aggregator_does_not_vouch_for_windows_that_a_backlog_may_have_added_to` in `aggregator/tests/aggregator/finality.rs`, and `a_backlog_that_a_new_pair_has_saved_is_stale_until_the_old_pair_has_handed_over` in `aggregator/src/feeds.rs`.
