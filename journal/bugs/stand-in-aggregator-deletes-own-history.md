# stand-in-aggregator-deletes-own-history

**Found by** a tester of the operator's tools.

**Showed:** four aggregators used 82% of `history_bytes`, and two stopped for 8 s. The others each stood in for a region, and deleted the oldest 200 ms windows of their own. Those show as a `deleted` gap. No reading is lost.

**Cause:** a further region makes every share smaller, and the stand-in fetches or counts that region's whole history before it hands it back.

**Failed:** deleting nothing until the aggregator's regions together are over the limit. That is kept, but the fetched history took them over it.

**Fix:** a newcomer comes last in the map's list of owners. So a region of which the aggregator is a third owner counts for neither the shares nor the sum of its others, unless the disk refuses writes (`share` in `aggregator/src/history/retention.rs`).
That region itself is cut to the share that it would have.

**Tests:** `the_history_of_a_region_that_it_stands_in_for_pushes_out_none_of_its_own`, which also shows that only the excess goes once the region stays, and `on_a_full_disk_a_region_that_it_stands_in_for_gets_its_share_at_once`.

**Cost:** the limit is exceeded by that region's share until the former owners are back or replaced.

**Left:** where the coordinators keep the stand-in as an owner, since that evens out the load, its shares shrink as after any move.
