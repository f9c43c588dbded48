# queries-block-status

**Showed:** a stalled store, or 40 queries of one token, held up `status` and `enrol` for a minute. 64 pages took over 3 GB.

**Cause:** all slow work shared one queue for four threads. A page was counted only once it was encoded. `enrol` needed `/v1/status` within
a second.

**Fix:** status, the present, listings, queries, the archive and enrolment each have threads of their own (`http/lanes.rs`). A client waits
20 s for the archive at most. A page reserves its rows before it is built. `enrol` takes the map version from a header that every reply has.

**Tests:** two in `http/lanes.rs`, which test the new code alone. The three cases show it on a cluster.

**Cost:** up to 14 threads in place of 4. Only two full pages are built at a time.

**On a crowded machine** the status would still wait, since its thread had the queries' low priority. That one thread now has the aggregator's own, and the console gives the placement 10 s.
This was found by reading, in the search for the cause of [viewer-console-frozen](viewer-console-frozen.md), and its effect was not measured.
