# stale-audit

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** a coordinator that was cut off from the others served its old audit log with 200.

**Cause:** it answered without a look at the others.

**Fix:** it answers only if a majority has named no newer map within 0.3 s, and its own is at least the asking aggregator's.

**Tests:** `a_coordinator_that_is_cut_off_from_the_others_serves_no_audit_log`.

**Cost:** no audit log without a majority of coordinators.

**The last 0.3 s.** A review of the fix found that an order which had just succeeded through another aggregator could still be missing. The aggregator now asks every coordinator that it hears, needs half
of all, and takes the newest page (`http/audit.rs`). The test is `the_audit_log_has_every_order_that_has_succeeded_or_is_refused`.

**Left:** an enrolment or a change of nodes is confirmed once one coordinator has applied it. If that one dies in the same instant, the log lacks it until the election is over.
`stale_audit` in `audit/known/clusters.py` shows it.
