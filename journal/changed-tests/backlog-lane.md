# Changed tests: the backlog's lane

The budget's tests went with [the budget](../backlog-lane.md). This list is by the author of the change, for a second reader.

| Deleted | What stands for it |
|---|---|
| `a_backlog_gets_the_time_that_live_readings_leave_whatever_it_really_costs` | It played a model of the bucket. The simulation's `a_pause_of_all_gateways_moves_nothing` demands 80% of the spare time of the real gateway, unchanged |
| `duplicates_get_what_a_backlog_leaves_and_upkeep_what_they_leave` | `duplicates_beyond_a_commits_ration_are_opened_only_with_time_to_spare`, and `work_that_could_wait_makes_a_thread_busy_and_is_no_load`. Nothing tests when sealing yields |
| `a_saturated_gateway_takes_only_live_readings_and_an_idle_one_gives_the_most_credit` | The simulation's surge, unchanged, and `a_lone_device_gets_the_most_credit_and_a_whole_feeder_never_does`. An idle gateway no longer gives a whole feeder the most credit |
| `each_class_is_opened_only_while_it_is_afforded_but_for_the_feeders_ration` | The test of duplicates, and `a_late_thread_sheds_readings_that_have_grown_old_on_their_way_and_keeps_batches` |
| `a_device_that_ignores_its_credit_loses_only_its_own_old_readings` | The test whose name begins so, for single frames and batches |
| `a_device_that_ignores_its_credit_leaves_its_feeders_ration_to_its_neighbours` | That one, and `a_device_that_keeps_the_queue_or_the_held_acks_filled_does_not_keep_its_neighbours_from_their_turns` |
| `a_device_that_saves_its_credit_up_loses_nothing_at_any_interval` | `devices_that_keep_to_their_credit_lose_nothing_at_any_interval_though_the_lane_is_a_commit_late` |
| `without_spare_time_a_feeder_gets_its_ration_in_each_commit_and_nothing_shed_is_acked` | `old_readings_are_acked_only_once_the_lane_has_taken_them_and_count_once`. **Narrower:** no unit test shows that a commit takes its ration |
| `a_batch_beyond_the_ration_is_shed_unopened_until_later_commits_have_made_up_for_the_last` | `a_full_lane_leaves_each_feeder_its_ration_and_opens_nothing_more` |

Five tests of the intake counted its cells, and now count the lane's blocks too. The test of a live batch without spare time has a full lane in place of an empty bucket.

The simulation's overload tests excuse a run whose backlog is still there at the end. At 115% load, the last ack now comes under 200 ms before the end, and the last totals just after it.
With 500 ms more the run passes whole. So a backlog that drains in the last 200 ms is excused too, which is **looser** by that much. For every other test it is a failure as before, with the cause named.

## The simulation's costs

| ns | Before | Now | Source |
|---|---|---|---|
| A live reading | 295 | 294 | 22 ns of its commit are now charged for seats and planes |
| Each enrolled seat in a commit | 0 | 40 | 450,000 devices took 55% of a core, and 97% among 4.5 million seats |
| Each plane | 0 | 2,400 | A quarter of an old reading's 600 ns, at 17 readings to a plane |
| An old reading in a batch of 16, with its frame, ack and copy | 230 | 119 | The lane's prototype took 120 ns, on the Xeon of the other costs |

The last row is cheaper because the code is. It makes an old reading 0.40 of a live one, and the lane as built [measured](../backlog-lane.md#figures) about that. Old readings that don't go through the lane's loop cost what they did.
