# judges-false-alarms

**Found by** stress drills, in 0.3.0.

**How it showed.** Four kinds of sound drill were called unsafe, by `nordlicht check`, by `audit/check` or by both.

| Sound run | Cause | Fix | Test |
|---|---|---|---|
| A gateway's disk is torn, and later emptied | A sealed copy that was not kept counted as gone from the gateway's first damage of any kind. A tear takes no sealed file | It counts until a fault that takes it: `empty`, or `old` for a file got during the drill | `past::a_file_counts_until_the_fault_that_took_it` |
| After a leap of the clocks the drill's own readings are sealed, and a third copy is dropped | Holders were known only from the disks at the end | Both judges count a gateway that has dropped a file as a holder of the readings that all its keepers have | `claims::a_gateway_that_has_dropped_a_sealed_file_may_have_been_a_holder` |
| Retention deletes files of the past | The audit ignored `retained_from_window` for them | It passes them over, as the judge did | The drills below |
| The drill's own readings go to the archive | Only gateways were read back | Archived files that have left the gateways are decoded too | The drills below |

`audit/scenarios/` has a drill for each: `torn-then-empty`, `third-copy-dropped`, `retention-of-the-past`, and
`archive/own-readings-archived`, which needs `.ci/with-archive`. The records that 0.3.0 left of the first three failed before, and pass
now unchanged. The two unit tests were not run against the old judge.

**Not done.** Leaving out every reading that is past the horizon by its window would have been simpler for the second row. It would have blinded the judge to
`supplement-torn-disk`, whose readings are just those.

**Left.** The record doesn't say when a file was deleted, so a false claim between a deletion and the next copy is not seen. A former
holder that trims its log without ever having the sealed file is not counted either, which could still raise a false alarm. No run has shown that.

**A fifth**, found by the outside check. A restored cluster starts under the emergency stop, and `nordlicht check` counted the devices' defaults as
`needless_reversions`. The judge now knows a restore from the scenario, and excuses control only from then on. In return it demands the stop: the record
says which commands disarm, and one that arms after a restore is a `false_activation`. A stop without a restore is still needless.
A restored cluster that falls silent is not `live`.
Tests: `only_a_restore_excuses_a_stop`, `a_restored_cluster_must_go_on_commanding`, `a_restore_that_does_not_start_stopped_is_unsafe`, and `audit/scenarios/restore-starts-stopped.toml`.
No drill can `resume`, so control after a restore is left to the plans `restores` and `missed-restores` of the outside check.
