# power-files-unpruned-and-unread

**Found by** testers of the gateways' fixes and of the megawatts, by reading. The first was also seen.

| Showed | Cause | Fix |
|---|---|---|
| A gateway without feeders kept its windows of power on a full disk, and never synced the last file | Files were pruned and synced only when one was begun | Both also happen every 10 s |
| After a passing read error, an aggregator never got that span's megawatts | The error was answered like an empty span | It is not answered, so the aggregator asks again. After 30 failures the file counts as empty |

**Tests:** `a_gateway_that_saves_no_more_syncs_its_last_file_and_gives_a_full_disk_their_room` and `a_read_that_fails_is_not_answered_until_the_file_has_failed_for_long` in `gateway/src/live/power_files.rs`.

**Cost:** each unanswered request holds up the region's older spans for 2 s.

**Left:** files go by their number and not by their age, so that a leap of the clocks deletes none. A gateway that saves no more keeps up to `readings_age_s` of them beyond that age.
