# Changed tests: steering

[The new loops](../feed-forward.md) first passed only with about ten looser bounds. A second reading held each against release 0.4.0. All are in `crates/controller/tests/steering`.

| Test | 0.4.0 | First | Now | Verdict |
|---|---|---|---|---|
| `a_dispatch_is_met_afterwards`: the peak beside heat pumps | 125% | 145% | 125% | **As strict.** The lead now knows the highest recent order |
| `a_steady_demand_gets_a_steady_order`: wobble without baselines | 3% | 4% | 3% | **As strict.** An excess within the noise is no longer doubled |
| `a_feeder_that_can_be_held`: an overload against a push | 2 s | 3 s | 2.4 s | **Looser.** 3 of 1,000 seeds need it, and 11 did. The push now ends with the first load that shows the overload, and a new test demands that. The rest is the feeder's own demand. 2 s was reached only by curtailing feeders whose demand is within their limit |
| The same, while readings are being lost | 2 s | 5 s | 5 s | **Looser,** and a [known issue](../bugs/unheard-overload-seen-late.md) |
| `an_overload_among_unheard_devices`: held from | 4 s | 6.5 s | 6.5 s | **Looser,** the same issue. The old bound is its expected failure |
| `the_rest_give_the_relief_of_devices_that_go_offline`: offline from | 0 s | 3 s | 3 s | **No longer promised.** A device that has never greeted has claimed no baseline. The old loop gave it the mean demand, which curtailed feeders for devices that were never installed |
| `it_is_met_in_seven_seconds`: devices 40% off are within 5% after | 5 s | 7 s | 7 s | **Looser.** The gain waits 2.7 s for devices that act late, or it would take them for weak. Honest devices keep 2% after 5 s |
| `a_takeover_while_it_converges`: within 5% from | 8.6 s | up to 13 s | The same | **Looser,** for that reason: a successor begins the 2.7 s anew. The bounds on a step are unchanged |
| `devices_of_any_class`: a feeder of chargers from 10 s on | 95% | 93% | 93% | **Looser** by 2% of the limit, on the safe side. Extra relief for slow devices lets go as slowly as they do |
| `headroom_whose_return_is_reported`: from | 30 s | 33 s | 33 s | **Looser.** The headroom changes twice in 2 s, and may be used only once it is claimed and counted. That wait is what keeps it from overloading the feeder |
| `a_dispatch_that_nobody_can_give`: from | 20.5 s | 20.6 s | 20.6 s | **Looser** by one round of the census, for that reason |
| `empty_batteries_get_the_full_order_promptly` | Also for devices that claim 3,000 times the truth | Without them | The same | **Looser** in the order, which takes 8 s for 1.5. Such devices give nothing under any order, and a new test judges the true power beside others that can |
| Eleven tests of votes, room for arrivals and trust, and one of devices that never say that they follow | | Deleted | | **As strict.** They drove guesses that are gone. `counting.rs` judges moves, starts and enrolments by true power |
| `the_other_feeders_make_up_for_a_limited_one` | | Through the model | | **As strict,** with the same figures |
| Four expected failures | | Pass | | **Stricter** |

`reserve_and_delivery_match_the_readings`, in `crates/nordlicht/tests/api`, demanded a response time of the report's last event. A gap in the commands splits an event, and the report now rightly gives
none for a start that it didn't see. The test now demands one or the mark `event_incomplete`, and that some event is timed. Without a gap it is as strict.

## Restored

All rows that say "Looser" have [their demands of 0.4.0 back](../restored-steering.md), but for `an_overload_among_unheard_devices`, which was replaced earlier. Two are expected failures, with the looser test beside them:
`known_overload_ends_late_rarely` and `known_false_headroom_delays_full_order`. The model's census now sums the devices that state a slow delay, as a relay does.

One demand is mistaken, and stays out. `the_rest_give_the_relief_of_devices_that_go_offline` wanted relief for 400 devices that are offline from the start, and draw 70% of the limit.
No server has ever had a message from them, so the run can't be told from one in which they are off. There the same relief would curtail the others to 27% of the limit.
`devices_that_were_offline_from_the_start_get_the_orders_of_ones_that_are_off` shows that both runs get the same orders, and demands the old bounds of the second, from the old time on.
