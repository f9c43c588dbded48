# Tests that changed with the rule on missing votes

Both had a step just as 70% of the meters go off. Such a step sends the same votes as 30% of liars during a stall, so the tests forbade [the safe side](../bugs/stall-leaves-liars-alone.md).

| Test | Before | After |
|---|---|---|
| `a_step_is_seen_in_time_with_much_of_the_region_lost` | 70% go off. The step is commanded within 55 ms, or 58 while members rest | 50% go off, with the same bounds. Its other seven worlds are unchanged |
| `known_resting_members_slow_steps` | The same world, among its six losses | 50% go off, with the same bounds. It still fails as expected |
| `known_stall_leaves_liars_alone` | Expected to fail: one stall, with up to 200 ms of false activation | Removed |
| `a_quarter_of_the_meters_waits_for_the_rest_whether_those_have_stalled_or_gone_off` | | New. No activation at all in 24 stalls. A true step beside 70% and 75% that go off is never answered the wrong way, and within the measured time |
| `the_meters_that_are_left_end_an_activation_without_waiting` | | New. With 70% off, a return to 50 Hz is still commanded within 60 ms |
