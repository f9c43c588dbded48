# rebuild-too-large

**Found by** a review of storage, in 0.3.0.

**Showed:** with 150 days of the full fleet, the founding took 171 MB, and no message could carry it.

**Cause:** the whole catalogue was one entry of the log.

**Fix:** the founding has the newest 20,000 files. The aggregators bring the rest from the manifest's lists, 20,000 in each round of 2 s, without listing the archive again. Their time is `stale` until then.
A `form-cluster` file that 0.3 wrote is cut down likewise when it is read. `rebuild` no longer opens each object.

**Tests:** `it_forms_with_five_months` in `coordinator/tests/cluster/rebuild.rs`, which is the case's patch, and `a_long_history_comes_back_in_parts_without_opening_its_files` in `archive/tests/upkeep.rs`.

**Left:** a year, 3.9 million files, was not run with real processes. It takes 200 rounds. From a manifest of 0.3, each aggregator also opens every object once.
