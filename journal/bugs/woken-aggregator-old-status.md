# woken-aggregator-old-status

**Showed:** the outside check, once. 230 ms after a pause of 3.2 s, an aggregator answered `/v1/status` with windows, leases and copies that were 4 s old, and not `stale`.

**Cause:** the HTTP threads took the last view, whatever its age.

**Fix:** a read waits up to 2 s for a view that is under 1 s old, and otherwise gets 503. Orders don't wait.

**Test:** `an_aggregator_that_wakes_gives_no_state_from_before_its_pause` in `api/cut_off.rs`, which fails on the code before.
