# Tests that changed with committed folders

A gateway or aggregator on [another folder](../committed-folders.md) now gets no map, unless the cluster can spare the former one or the operator gives it up.

| Test | Before | After | Why |
|---|---|---|---|
| `displaced-pair-hides-readings`, `stop-before-mount-hides-readings`, `crash-before-mount-hides-readings`, `unnoted-mount-hides-readings` | Demanded acks without the disks, and then every acked reading in a page | Demand no acks without the disks, a reason in `status`, then every acked reading in a page and no named loss. Pages get up to 10 s, where the cases slept for 5 s. The controls never unmount | Acks without disks are the state that is now forbidden |
| `old-copy-under-mount-hides-readings` | The same, with an old copy under the mount | The same change. The copied disks get the operator's file | The same |
| `brought-file-counts-nowhere` | Demanded a sealed file without the disks, and then whole or stale windows after a restore | Demands no acks and no sealed file without the disks. The demand on the windows is the same, for the readings from before the unmounting | The same |
| `late-disk-revives-token` | The token was revoked while the gateways served without their disks, which came while all were stopped | It is revoked while they wait, and the disks come before the restore | A gateway that waits saves no memo, like one that is down |
| `late-disk-frees-undone-seat` | A device was enrolled and acked without the disks | Deleted | Nothing is acked then, so only its control is left, which the cases of undone seats play |
| `returned-log-counts-nowhere`, `rollback-unnoticed`, `old-cluster-commands-after-restore`, `restarted-old-cluster-serves-again`; in `nordlicht/tests/orders`, one test each of `backup.rs` and `owners.rs`; `gateways_that_were_added_since_are_awaited_and_their_loss_is_named` | Started all holders on new or copied folders | Create `use-this-disk` first | The manual's new step. The demands are the same |
| The harness's `wipe` | Deleted the folder | Also creates `use-this-disk`, unless the test says `unasked`. `audit/deployed`, `removal-leaves-bad-object` and `second-restore-names-false-loss` say so. `audit/outsider` never creates the file | Most cases wipe last copies on purpose |
| `a_log_that_takes_another_over…`, `a_log_does_not_vouch_for_a_damaged_one…` in `store` | Tested `Takeover` | One test that a `.heir` file of 0.5 still vouches, and stops doing so | `Takeover` is deleted |
| `a_node_starts_again_when_its_own_disk_is_mounted`, `a_gateway_stays_with_its_readings…` in `runtime` | A gateway without readings, and any aggregator, restarted at once | Those two roles restart only when their state machines say so | The coordinators decide |
| The transcript `testdata/repair.txt` | Named feeders 2 and 8 as lost in logs | Names feeder 8 | The gateways start one commit later, which shifts the paced moves. Feeder 2 is now on gateways 2 and 4 when 2 and 3 die, so 4 has its readings |
