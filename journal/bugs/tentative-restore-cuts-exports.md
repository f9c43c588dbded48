# After a restore, exports ended at the tentative time

**Found by** a tester of the latest fixes, as a guess after [the same in pages](tentative-restore-cuts-pages.md).

**Cause.** A `--to` in the future counts as now, and a page of windows ends at the present. After a restore, until a device is heard, the present lies before the readings that were saved since the backup.

**Fix.** Meanwhile `/v1/nodes` has `time_is_behind`, a page of windows names later times as `unknown`, and an export or report that reaches the present exits 2.

**Test.** `no_export_or_page_of_windows_ends_in_silence_at_the_tentative_time_of_a_restore`. It needs the new field, so it was not run on the old code.

**Left.** It goes by the restore. A tentative time that is behind for another cause isn't noticed.
