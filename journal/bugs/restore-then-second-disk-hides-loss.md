# restore-then-second-disk-hides-loss

**Found by** a tester of the operator's tools.

**Showed:** two gateways sealed a file after the backup. One was lost with the coordinators. The other was heard after the restore, and lost its disk 10 s later. No loss was named, and pages were not `stale`.

**Cause:** a gateway's disk no longer counted as untracked once it had been checked. But its files are taken over only when every gateway has been heard, or given up.

**Fix:** a gateway that loses its disk while its files wait counts as if it had come back empty (`take_back_check` in `core/src/catalogue/untracked.rs`).

**Test:** `files_that_wait_to_be_taken_over_are_a_loss_if_their_gateway_loses_its_disk_and_so_has_the_other`, and the tester's case.

**A flaw of that fix,** found by reading: a gateway that had been removed since the backup, and had served again, once more passed for one that had handed everything on. The loss of a last copy was then not named.
Its leaving is now forgotten with its check. The test is `a_gateway_that_had_left_and_has_shown_its_disk_since_the_restore_is_a_holder_like_any_other`. It has not been run on a real cluster.
