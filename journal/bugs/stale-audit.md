# stale-audit

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** a coordinator that was cut off from the others served its old audit log with 200.

**Cause:** it answered without a look at the others.

**Fix:** it answers only if a majority has named no newer map within 0.3 s, and its own is at least the asking aggregator's.

**Tests:** `a_coordinator_that_is_cut_off_from_the_others_serves_no_audit_log`.

**Cost:** no audit log without a majority of coordinators.

**The last 0.3 s.** A review of the fix found that an order which had just succeeded through another aggregator could still be missing. The aggregator now asks every coordinator that it hears, needs half
of all, and takes the newest page (`http/audit.rs`). The test is `the_audit_log_has_every_order_that_has_succeeded_or_is_refused`.

**An election.** An enrolment or a change of nodes was confirmed once one coordinator had applied it, and the log lacked it if that one died in the same instant. Now no
order is confirmed before a majority has applied it, and any half of the coordinators has one of those (`requests.rs`). That costs such orders one more round trip. The test is
`an_order_is_confirmed_only_once_most_coordinators_have_it_in_their_audit_logs`.
