# rebuilt-cluster-deletes-unmarked

**Found by** a review of the answers, and shown by a tester of the operator's tools.

**Showed:** retention deleted the last period from before a `rebuild`. Devices' pages of that time were empty and not `stale`, until retention had passed the new founding.

**Cause:** a mark before the founding was taken for that of a young cluster, unless older files were still left.

**Fix:** it counts in a rebuilt cluster, and in any other as far back as devices can have brought a backlog (`has_deleted` in `aggregator/src/http/readings.rs`).

**Test:** `a_page_is_stale_if_its_time_is_deleted_or_has_moved_to_a_gateway_that_was_not_read`, and the tester's case.
