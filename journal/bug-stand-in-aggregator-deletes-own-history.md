# stand-in-aggregator-deletes-own-history

**Found by** a tester of the operator's tools.

**Showed:** four aggregators used 82% of `history_bytes`, and two stopped for 8 s. The others each stood in for a region, and deleted the oldest windows of their own.

**Cause:** a further region made every share smaller, and a region over its share was cut down whatever the aggregator had in all.

**Fix:** nothing goes for its size until the aggregator's regions together are over the limit (`aggregator/src/history/mod.rs`).

**Test:** `standing_in_for_a_region_deletes_nothing_below_the_size_limit`, and the tester's case.

**Left:** an aggregator that is at its limit still makes room for the history that it fetches of a further region.
