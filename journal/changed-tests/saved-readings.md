# Tests of saved readings that had to change

| Test | It demanded | It demands now | Why |
|---|---|---|---|
| `a_cluster_formed_anew_by_mistake_leaves_all_that_a_rebuild_needs` | The second cluster writes no manifest, and a rebuild's first two files are the old cluster's | Each cluster is rebuilt with exactly its own files and roster, and `rebuild` doesn't choose | It passed over the third file, which was [the bug](../bugs/rebuild-takes-trials-roster.md) |
| The case `rebuild-takes-trials-roster` | Right readings, or a refusal | Right readings after the refusal too | Stricter |
| The simulation's count of sealed readings | Every feeder has as many sealed spans as the slowest | Each has exactly its own, and all at least nine | [Pairs seal apart](../bugs/listed-files-count-too-many.md) |
| `a_log_tells_where_its_lost_blocks_were_only_if…`, `damage_is_not_placed_by_a_running_index…` | A bad bit is not placed without an index | Two bad bytes are not | [One is now placed by the checksum](../bugs/damaged-logs-name-false-loss.md), and a test of its own demands the right place |
| `time_that_resumes_too_soon_costs_no_acked_reading`, `known_time_wrong_after_blackout` | Five seeds use slots twice, and lose nothing | They use no slot twice, and lose nothing | They had [this cause](../bugs/rebooted-device-reuses-slot.md) |
| `blocks_of_closed_time_are_late_unless_a_counted_file_has_them` | A log may make up for any loss elsewhere in its period | The same for a lost file | Around [a loss that nothing withdraws](../bugs/small-loss-keeps-period-unfinal.md), windows are now `final`, so the log's extra readings must be `late` |
| `time_that_format_4_has_closed_in_spite_of_a_lost_log_is_open_again` | A loss opens its period again | The same | Its loss lacked the tenure that a lost log leaves, and by which that is now told from a damaged block |

After [the second reader's verdict](saved-readings-verdict.md), the inputs that these rows had lost are tested again: one bad byte beside another log's index, and a loss without tenures at the upgrade.
