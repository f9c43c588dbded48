# Tests changed with the dates of orders

All are in `crates/coordinator/tests/machine`.

| Test | Change | Why it is as strict |
|---|---|---|
| `a_setpoint_that_is_tried_again_with_the_newest_version_replaces_none_that_was_decided_later` | A setpoint that was decided 10 ms before the last is now late, and so is a tie | It demanded the bug [held-setpoint-replaces-newer](../bugs/held-setpoint-replaces-newer.md). One that is 1 ms later must pass |
| `gateways_and_relays_fetch_no_map_for_a_streamed_setpoint_and_stay_up` | The setpoint for a disarmed region is 0 W, not 7 | The log now refuses the other, as the API always did. It still follows the disarming at once |
| `orders_that_were_given_at_a_tentative_time_last_as_long_as_they_say` | The dispatch comes before the manual setpoint | The same. Both are still checked |

The second reader noticed that the first was the only test of the old rule, which still holds during an upgrade. Its old assertion now stands in `a_log_of_format_4_refuses_the_orders_that_0_5_did_and_no_others`.
