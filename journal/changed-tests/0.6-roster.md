# The roster never goes back

A restore [no longer undoes enrolments](../roster-never-goes-back.md). Tests that expected undone ones, or acks while two gateways are missing after a restore, were replaced.

## Cases

| Case | Before | After | Why |
|---|---|---|---|
| All that use `tools/undone_seats.py` | Right if the second enrolment was refused, or device 200 had no row | The enrolment must pass unforced, device 200 has no row, and device 100 has every acked reading | Stricter |
| `early-enrolment-takes-undone-seat` | An unforced `resume` with all gateways away | `resume --force`. The enrolment must be refused then, and pass once they are back | `resume` needs force while the recovery waits |
| `restore-takes-final-back` | Some `final` count before the `resume` | The windows equal those from before | Stricter |
| `undone-enrolment-ends-final`, `recount-drops-undone-feeder` | The enrolment was repeated. The second allowed windows that never became `final` | Nothing is repeated. The second demands all readings, and waits up to 30 s for that, not 10 | Stricter |
| `repeated-enrolment-unmarks-pages` | Readings could be missing from a `stale` page | None may be missing | Stricter |
| `restore-gives-readings-to-wrong-device`, `new-region-waives-undone-seats` | Right if refused. Exports had `--allow-missing` | No refusal, and the export must have rows without that flag | Stricter |
| `undone-move-doubles-readings` and its three variants, `restart-forgets-undone-move` | The move was repeated. Only the backlogs of devices that stayed had to be acked | Nothing is repeated. All 40 devices' backlogs must be acked | Stricter |
| `late-pair-doubles-undone-move` | The pair started after 35 acks of every device | It starts once `status` names it as awaited | Nothing is acked while two gateways are unheard. It has still counted as down first |
| `saved/readded.py`, for two cases | 25 acks before the two gateways were removed. The control took 75 more while they were away | It waits for `status` to name them. The control starts them before any ack | The same. What the cases judge is unchanged |
| `removal-hides-loss-after-restore` | The gateway whose disk is new since the backup started unasked | It gets `use-this-disk`, as the manual says | Otherwise two gateways are unheard, and nothing is acked |
| `restore-strands-moved-devices` | The device had to return to its former seat, and get any ack within 35 s | It must stay on its new seat, and get an ack within 20 s | The move holds |

## Rust tests

| Test | Before | After |
|---|---|---|
| `coordinator/tests/machine/restores.rs`: nine tests of miscounts, recounts, reserved seats and asking for memos | Each checked a repair of an undone enrolment | Deleted with that code. `machine/recovery.rs` demands the whole roster instead, through two restores, and the marks where no disk has one |
| The same file: `a_restore_that_undoes_nothing_doubts_nothing`, `an_enrolment_at_a_tentative_time_…` | They looked at all miscounts | They look at those that name a feeder. An empty one only records that a recovery is settled |
| `machine/enrolment.rs`: `a_node_holds_the_tables_that_it_needs_…` | A gateway held only its feeders' tables, and a guest's for a while | A gateway must hold all. A relay is held to the old rule |
| `coordinator/tests/cluster/seeded.rs` | Its gateways never ran | After each restore, two stand-ins say that they have no roster. Otherwise no enrolment would be taken |
| `archive/tests/upkeep.rs`: `a_catalogue_from_a_backup_…` | The archive's later roster was spared until the `resume`, and then replaced by a smaller one | Nothing is audited until the roster is recovered, which must be the archive's. A new test has the archive turn up late |
| `nordlicht/tests/orders/backup.rs`: `a_move_…` | The page and both feeders' windows stayed `stale` | They must be whole, with the move in them |
| The same file: `no_export_passes_for_whole_…` | A memo told of the undone feeder | The gateways' rosters are deleted first, as in folders of 0.5.1. The same exports must be refused |
| `gateway/src/intake/seats/{undone,borrowed}.rs` | Unit tests | Deleted with those files |
