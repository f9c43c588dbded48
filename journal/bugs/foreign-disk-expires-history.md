# One gateway on another cluster's disk could have the whole history deleted

**Found by** a tester of the gateways' fixes, by reading. A test then showed it.

**Cause.** Gateways note how far retention has gone, so that coordinators from a backup take no expired file for lost. The coordinators followed the furthest note of any disk.
One from a cluster with a shorter retention, or with clocks that were ahead, made them give up every period before it.

**Fix.** A note counts only on a log that has come through the place where the catalogue last knew it, only if the catalogue has gone back since, and only as far as that log is trimmed (`coordinator/src/history/inventories.rs`).
A gateway removes a note that was not followed, since the catalogue knows its log from then on.

**Tests.** `the_disk_of_a_cluster_with_a_shorter_retention_makes_nothing_expire` in `coordinator/tests/machine/sealing.rs`, and the test in `gateway/src/sealed/worker.rs`.

**Cost.** After a restore, expired files show as lost until a gateway that still has the backup's log is checked, or retention comes as far again.
