# stale-audit

**Showed:** a coordinator that was cut off from the others served its old audit log with 200.

**Cause:** it answered without a look at the others.

**Fix:** it answers only if a majority has named no newer map within 0.3 s, and its own is at least the asking aggregator's.

**Tests:** `a_coordinator_that_is_cut_off_from_the_others_serves_no_audit_log`.

**Cost:** no audit log without a majority of coordinators.

**Left:** an order that succeeded through another aggregator within those 0.3 s can be missing.
