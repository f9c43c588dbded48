# rehearsal-replaces-real-manifests

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** a restore was rehearsed with an archive key that may write. It deleted 6 of 6 real manifests and rosters. A later `rebuild` exited 0 with the rehearsal's devices, and a disarmed region armed.

**Cause:** records are named by the cluster's founding, which a restore keeps. So the rehearsal's records were the newest of the same life, and the real ones outdated.

**Fix:** a manifest already names its last restore, which tells the histories of a life apart. Each history keeps its last two manifests, with their lists and rosters, until its readings have expired.
A manifest now also has the relays' public addresses. A real restore must keep one of those, and a rehearsal must have none. So `rebuild` takes the newest history that shares an address with the cluster file, says so, and lists the others for `--written`.
If no history fits and the last two differ in their addresses, it refuses until the operator chooses.

| Option | Why not |
|---|---|
| A new life for each restore | A rehearsal beside a cluster that stands still looks like its true successor, so the choice stays as hard. Every reader of a life would change |
| Always ask after a restore | Most restores are real, and a rebuild is urgent |

**Cost:** about six small objects for each restore. The manifest has one more field, which 0.6.0 passes over.

**Left:** a rehearsal with the real addresses is taken for real, though `rebuild` now lists the other choice. And the real cluster still [stops writing manifests](rehearsed-restore-stops-real-fleet.md) beside such a rehearsal.

**Tests:** `a_rehearsed_restore_deletes_no_record_and_a_rebuild_goes_by_the_relays_addresses`, and the case.
