# Tests changed for "no count falls silently"

| Test | Before | After | Why |
|---|---|---|---|
| aggregator, `unacked_readings_of_a_log_that_is_lost_before_its_sealing_leave_the_final_windows`, now `unacked_readings_that_were_counted_from_a_log_that_is_then_lost_are_a_possible_loss` | A count of 5 falls to 4, and every window is `final` | The count stays 5. Exactly that feeder and window are a loss and `stale`, at every step and on both aggregators, and every window without it in another region or time is `final`. It waits 35 s after the restart instead of 20 | It demanded the very fall that hides a loss. A restarted aggregator refuses what isn't final for up to 30 s, and before nothing was left that wasn't |
| aggregator, `what_turns_up_for_closed_time_changes_no_final_window_even_if_that_is_counted_anew` | The windows stay equal in every field | The same, but for `late`, which must appear on exactly the feeder with the late file | The flag is new |
| aggregator, `known_restore_hides_late_reading`, now `a_final_window_keeps_its_count_and_is_flagged_late_if_a_restore_adds_a_reading_to_its_files` | Expected to fail. A file from before the restore gains a reading, and the window must be `late` or not `final` | The reading comes with a supplement that is sealed after the restore. The window must keep its count, stay `final` and be `late`, at every step, on that feeder and period alone, with no loss, also if the aggregator restarts before it is heard | A sealed file never changes, so the old test played no state that can occur. Story 446 is played too, with four sets of delays that failed |
