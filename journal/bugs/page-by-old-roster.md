# page-by-old-roster

**Showed:** a tester of the core promises cut an aggregator and one coordinator off from the other two, and moved a device. That aggregator gave 53 of its 83 acked readings without `stale`,
and 404 for a device that had been enrolled.

**Cause:** only windows heeded the doubt about the roster. Pages believed any coordinator that was as new as the aggregator. The second look at the catalogue, after a page was read, also used the
view of the request's start. And a node that was cut off together with the aggregator went on confirming the old roster.

**Fix:** a page that reaches into the doubted time is `stale`. `/v1/devices/{id}`, `/v1/roster` and what would be a 404 get 503. The second look takes the newest view. Once a node reports
a newer roster, the doubt begins where that node last confirmed the old one (`headcount.rs`).

**Tests:** `an_old_roster_gives_no_whole_page_and_denies_no_device` in `api/cut_off.rs`, which fails on the code before, and `a_node_that_was_cut_off_too_vouches_for_nothing`. The second look has no test.

**Cost:** an aggregator that starts with an old roster marks all of its history until it has the new one.
