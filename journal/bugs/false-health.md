# false-health

**Found by** a review of the answers and a review of the design, in 0.3.0.

**Showed:** with two of three coordinators and a relay dead, all three showed as up, the survivor as leader, and neither `NoRaftLeader` nor
`NodeDown` could fire.

**Cause:** a leader without a majority went on naming itself, and a node's state came from the map, which then can't change.

**Fix:** a coordinator names a leader only while it hears a majority. Without one, a node that the aggregator doesn't hear is down. `status`
says NO LEADER, and SILENT for a node that only the aggregator doesn't hear.

**Tests:** `a_leader_without_a_majority_is_none_and_the_silent_are_not_up`, which was not run against the old code.

**A coordinator's disk.** One that has taken no write for 5 s, failed or hung, makes it say so in its gossip and count as down, so status,
`site_losses` and the checks of drains leave it out. It goes on granting leases. It sets `nordlicht_coordinator_disk_failed`, which
`site_losses` heeds even when no majority can mark it down. The test is
`a_coordinator_counts_as_down_for_as_long_as_its_disk_takes_no_writes`.

**An aggregator's disk.** One that hung stayed a good copy of history, because the blocked thread's last report was repeated. The reporting
thread now watches the writer's ticks (`HistoryStore::watch`). After 5 s without one, no region is `ready`, queries that memory and final
files can't answer get 503, and `history_write_failures` rises, which fires `HistoryNotSaved`. Once a chunk has been dropped, each region
fetches and counts again before it is ready. A disk that takes over 5 s for one step counts as hung meanwhile. The test is
`a_writer_that_hangs_is_no_copy_until_it_goes_on`, which uses the new call and was not seen to fail.

All three cases were right afterwards.
