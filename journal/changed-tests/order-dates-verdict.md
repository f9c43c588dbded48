# A second reading of the tests that changed with the dates of orders

By a model that wrote neither the changes nor the tests. It compared each test that 08a16e3c and 125a3b1e change with its old form, and that of [a held arming](held-arming.md).

**All are as strict but the first, which has two objections.**

| Test | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| `a_setpoint_that_is_tried_again_with_the_newest_version_replaces_none_that_was_decided_later` | Yes. It demanded that a setpoint replace one of 10 ms later | For format 5, stricter. See the objections |
| `gateways_and_relays_fetch_no_map_for_a_streamed_setpoint_and_stay_up` | Its set-up was: the API refuses 7 W in a disarmed region | Yes. 0 W is a streamed setpoint too, and makes the same kind of map |
| `orders_that_were_given_at_a_tentative_time_last_as_long_as_they_say` | Its set-up was: the API refuses a dispatch under a manual setpoint | Yes. The assertions are the same |
| The console's held arming | No, but the console now sends a version, so the words differ | Yes: 412, an alarm and a disarmed region |

[The list of changes](order-dates.md) leaves these out:

| Test | Change | As strict? |
|---|---|---|
| `a_file_of_a_later_release_is_refused` | The format after the newest, since 5 is now known | Yes |
| `a_stop_is_no_retry_if_its_key_is_empty_or_was_used_under_another_name` | Two more keys | Stricter |
| `a_setpoint_that_was_held_up_replaces_no_later_one_…`, `a_setpoint_from_before_a_rebuild_holds_up_no_new_one` | They pass the sender's name | Yes |
| The station's `Bench`, and the coordinators' `World` | A new field each, which changes no old test | Yes |

## Objections

1. **The first test now demands that a tie is refused.** The old one was not wrong to let a tie pass: a sender that has lost a reply names the same date for a newer setpoint. That is the regression [lost-reply-refuses-next-order](../bugs/lost-reply-refuses-next-order.md).
2. **The old assertion was the coordinators' only test of `Outdated` in format 4.** That rule lives on in `legacy/precedence.rs`, and must match 0.5.0 exactly while releases are mixed. `World` now founds in format 5, so the unchanged tests of precedence have left format 4 too. Keep the old assertion for a log of format 4.
