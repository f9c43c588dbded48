# restore-hides-late-reading

**Fixed. Found by** the [stories](../stories.md), in seed 446.

**Showed:** a gateway's log ends in readings that were never acked. The gateway is away on another folder while that time is sealed and becomes `final`. After a further restore it is back on its own folder.
Pages then listed those readings. The `final` windows didn't count them, and lacked the flag `late`. No acked reading was missing anywhere.

**Cause:** the restored catalogue doesn't know that the time had been closed, so the supplement is not late. The aggregators keep their `final` counts, as they must, and looked only for counts that fell.

**Fix:** the [comparison after a restore](../no-count-falls.md) now looks both ways. A `final` chunk is counted again if one of its feeders has a supplement, or a file from after the restore.
If the files have more than a final row, the aggregator reports that *surplus*, and the time stays uncompared until the catalogue has flagged the feeder's newest file. The flag rests on the counts, so a sound restore gets none.

The flag is an entry of the catalogue's set `late`, with one more bit in the file's tag. So replicas, memos, the archive's manifest and retention carry it as they are, and the file stays counted.

| Option | Why not |
|---|---|
| The memos carry how far time was closed, and later files are late | If the undone time's file is gone and a log still has its readings, their only copy would be late. An aggregator with an empty disk would then make windows `final` without acked readings |
| The higher count stands | It changes a `final` window |
| Flag every supplement of undone time, with no count | Most supplements come before their time is closed, and the windows have their readings |
| Store the flag in the aggregators' rows | A new stored format, and each coarser step and the other owner would need it too |

**A wrong guess:** that seed 446 would show whether the fix works. Other changes had moved its timing, and it passed without the fix too. Its story with the delays of seeds 0 to 7 failed 4 times: twice as above, and twice with a `final` window that rose from 0.
The first version of the fix only turned the former into the latter. While two gateways' files differ, a count is `stale`, and a merge took its higher totals for published ones that the final row fell short of. That took the mark back and named a false loss.
Such rows of a count are now cleared before the merge.

**Left:**
- Pages list such readings as usual ones, since the catalogue knows files and not readings, and the file may be the only one. The window's flag is what explains the difference.
- The flag appears when the time is closed again and counted, and not with the file.
- Two surpluses are not looked for: in time more than 40 minutes before the backup's end, which takes a backup made while sealing was held up, and in a feeder's only file, if a further restore follows its sealing before the comparison.

**Tests:** `a_final_window_keeps_its_count_and_is_flagged_late_if_a_restore_adds_a_reading_to_its_files`, its neighbour for a window that isn't final yet, and `a_restore_neither_hides_the_readings_of_a_returning_log_nor_changes_a_final_window`.
