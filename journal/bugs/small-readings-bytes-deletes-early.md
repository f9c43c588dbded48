# small-readings-bytes-deletes-early

Found by a tester of saved readings, in 0.5.0.

**Broken promise.** `config check` says that `readings_bytes` lasts 120 s for four feeders of two devices. They report for 69 s, and that time is sealed. The limit is so small that only a cluster for drills takes it unforced.
Expected: the readings stay. Got: all 2,656 are deleted at their sealing, and none of their 326 windows has become `final` 40 s later. 3 of 3 runs.

Promise: the figure that `config check` prints, which storage.md recommends for sizing. That page does say that the limit "must have room for a period".

Cause: `foresee_readings` (runtime/src/config/outlook.rs) assumes 1.75 bytes a reading and evenly filled gateways. Feeders of two took 3 bytes. `Retention::sweep` (coordinator/src/catalogue/retention.rs) then gives up even the newest period, before it is counted.

**Fix:** the figure counts 13 bytes a second for each feeder's blocks, which fits both feeders of two and the 1.87 bytes that were measured for feeders of 20. And it is that of the fullest gateway:
feeders don't divide, and the gateways outside any one site have a copy of all of them. The second mattered for large fleets too. With three gateways in one site and one in another, the figure was twice the truth.

**Weighed:** sparing the newest period. The limit would then no longer bound the disk, and one under an hour's readings is refused without `--force` anyway.

**Tests:** `audit/cases/saved/small_readings_bytes_deletes_early.py`, and `a_size_lasts_as_long_as_on_the_fullest_gateway_and_small_feeders_pack_worse`.
