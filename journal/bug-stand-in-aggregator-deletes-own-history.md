# stand-in-aggregator-deletes-own-history

**Open. Found by** a tester of the operator's tools.

**Showed:** four aggregators used 82% of `history_bytes`, and two stopped for 8 s. The others each stood in for a region, and deleted the oldest 200 ms windows of their own. Those show as a `deleted` gap. No reading is lost.

**Cause:** a further region makes every share smaller, and a region over its share was cut down whatever the aggregator had in all.

**Tried:** nothing goes for its size any more until the aggregator's regions together are over the limit (`aggregator/src/history/mod.rs`). That is kept, with the test `standing_in_for_a_region_deletes_nothing_below_the_size_limit`.
In the tester's case it ends the deletion during the outage, but the windows still went after the return: 539 of 675 readings were left.
By reading, the stand-in then fetches the region's whole history before it hands the region back, and that takes it over the limit.

**Not tried:** leaving a stand-in's region out of the shares for a while. The map doesn't say which owner only stands in, and a wrong guess would lift the limit.

**To avoid it,** leave room in `history_bytes` for the regions that an aggregator may stand in for.
