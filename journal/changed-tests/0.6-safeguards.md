# Tests that changed with the rating and the logged quorum

## [The rating](../belief.md#the-rating)

A park that nobody has rated can't be told from a wrong unit, so it is no longer curtailed. No bound or timing has changed.

| Test | Before | After |
|---|---|---|
| `outsized-park-stays-overloaded`, `relay-restart-frees-outsized-park` | A park of 300 kW, without a rating | The cluster file rates its feeder |
| `lowered-limit-hides-large-device`, `lost-report-hides-outsized-park` | The same | An order rates the feeder |
| `a_claim_beyond_belief_gets_no_ticket_until_the_limit_allows_for_it` | A higher limit gives the ticket | `…_until_the_rating_allows_for_it`: a higher limit doesn't, and a rating does |
| `a_device_is_outsized_for_as_long_as_its_feeders_limit_makes_it_so` | The sum of outsized devices follows the limit | `a_device_over_its_feeders_rating_is_named_and_is_in_no_sum_that_calls_for_relief` |
| Two unit tests of `belief.rs` | The formula, and its exception for devices that can be curtailed | One, which demands that there is no exception |

## [The quorum](../logged-quorum.md)

| Test | Before | After |
|---|---|---|
| `revoked-devices-stay-in-quorum` | 30 of 40 running devices are revoked, beside 40 unused ones. The other 10 get commands by themselves | They get none, `status` says why, and they get commands within the same 8 s of `nordlicht quorum`. Doing it unasked was the cause of a wrong order |
| `devices_that_leave_come_off_the_count_once_…`, `devices_that_have_moved_stay_in_the_count_…`, `a_revocation_waits_for_the_relay_…`, `known_moved_devices_stay_in_quorum` | The arithmetic of the tally and the muster | Removed with those. Two new tests of the estimator and `coordinator/tests/machine/safeguards.rs` demand that nothing but an order or a small roster lowers it |
| `known_survivors_wait_a_minute` | Expected to fail: the survivors are followed within 2 s, and at worst within 63 | `outvoted_meters_that_are_left_…` demands no command for 59 s, a reason, and that they are followed within 61 s |

`lost-count-lowers-quorum`, `new-controller-lowers-quorum`, `moved-off-devices-leave-quorum` and `revocation-races-restarted-relay` are unchanged.

## The register

| Test | Before | After |
|---|---|---|
| `known_moved_device_pushes_uncounted` | Expected to fail: the device is in the feeder's one count | `a_moved_device_bounds_its_old_feeders_push_…` demands that of the count that bounds a push, in every step, and that it is sold only once |
| `a_device_that_is_back_within_ten_minutes_is_told_from_a_new_one` | The running total `returned_w` | Removed with that. `the_demand_of_silent_devices_is_told_for_ten_minutes_…` has the sum that replaces it |
