# restore-strands-devices

**Found by** a review of the coordinators, a review of control, a trial of the operator's tools and stress drills, in 0.3.0.

**Showed:** after a restore or rebuild, running devices ignored every route and welcome, and were never acked.

**Cause:** firmware follows no map version below the highest that it has seen, and the version went back with the log.

**Fix:** versions leap to the time, as in `old-map-outlives-restore.md`, also in the entry that founds a rebuilt cluster. The wire has 8 bytes for
them, and they stay below 2^53 for JavaScript. A restore gives the new version to the roster, the catalogue, the voters and every placement too.
Firmware is unchanged. A cluster that is formed with `--form`, or while a node shows an earlier map, leaps its versions and epochs likewise.

**Tests:** `every_version_rises_across_a_restore_and_a_controller_that_missed_it_obeys_the_stop`,
`a_restored_cluster_starts_stopped_and_a_restarted_one_does_not`, `a_rebuilt_cluster_outranks_the_versions_of_the_old_one`.

**Cost:** none beyond the longer numbers.

**Left:** a cluster that is formed anew with the old keys, by an empty `form-cluster` file and before any old node is heard, starts at epoch 1, so its devices must reboot.
