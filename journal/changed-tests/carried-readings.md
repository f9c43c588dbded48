# Tests that counted a slow meter's readings

The agent now also sends [carried readings](../carried-readings.md).

| Test | Was | Is | As strict? |
|---|---|---|---|
| `test_each_refresh_is_one_new_reading_and_a_frozen_meter_gives_none` | The windows' `devices` add up to 15 ± 5. That demanded the bug | The readings that are not carried do, and `devices` equals all readings. A frozen meter still has none of either kind | Yes |
| `a_refresh_gives_one_new_reading_and_an_old_or_impossible_one_gives_none` | A second or late slot has no reading | It has one that is marked as carried | Yes, for new readings. Two new tests bound the carrying |
| `Home.readings`, in the cases of `homes/` | All saved readings | Those that are not carried | Yes. Otherwise carried ones would have hidden dropped measurements |

`each-order-writes-the-card` allowed two writes as its finder wrote it, and entered CI with three. A second spell of steering must be saved if the end of the first was, and
`restarted-agent-ends-owners-setpoint` demands that of a lone one. The bug has eight.

`quick-minority-moves-median` entered CI accepting `median_partial` as it accepted `partial`. [Its entry](../bugs/quick-minority-moves-median.md) says why.
