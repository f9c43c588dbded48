# loops-miss-rarely

**Open in part.** What is left is an assumption, and is marked. **Found by** the seeded model of both loops, with more seeds than CI plays.

**Shows:** of the first 5,000 seeds, 4 miss a dispatch by 5 to 9% for some seconds. In 1 an overload lasts 2.3 s, and in 2 a feeder gets up to 22% of its limit more relief than it needs. The first 1,000 gate CI.
Which seeds fail changes with any change of timing.

**Cause:** in those that were traced, chargers are up to twice as slow or quick as any lag that is tried, or the demand rises just as an order acts. What the model of the devices then gets wrong passes for
demand, or for their strength. With most devices unheard, such a demand takes 80 s to fade.

**Mended:**

| Family | Change |
|---|---|
| With 1 to 10% of a feeder unheard, it was held 5% too low | The count of voters is scaled only where a sample votes |
| With most devices unheard, every error of the model took 80 s to fade | Only the demand that all had shown does |
| A dispatch was 12 to 14% over, long after it had settled | The trust in the devices' word goes by a median |
| A controller took over before it had a report of every feeder, and guessed one: 14% over | The holder's sum stands until it has, for up to 5 s |
| A few devices heard set the trust in a whole feeder | That takes 30, or half of them |
| A controller that had just started kept the demand of a load from before its time, for 80 s | Only a load whose orders are known is kept so |
| A rise of the demand made chargers pass for batteries, and the feeder rang for 30 s | Once the new baseline is reported, the lags of the last 6 s are taken back |

**Failed:** fitting no lags at all under a limit while baselines move made quick heat pumps ring. The plain median trailed slow devices, and missed by up to 7% more often. Small differences from it now count.

**Test:** `known_loops_miss_rarely`.

**Measured again** after [the loops were replaced](../feed-forward.md). The four seeds pass. It is now a published [tolerance](../../docs/internals/control.md#tolerances), on which the first 1,000 seeds gate.
Of 10,000 regions, 11 miss a dispatch by 5 to 7%, or once by 11%, which is about as often as before. Only the worst was traced: a whole feeder went unheard before its gain was known.
In 12 an overload outlasts its allowance, by up to 0.6 s. That allowance is now longer for a demand that rises against a push or while readings are lost, so this is worse than the 1 in 5,000 before. No feeder gets too much relief or swings.

After the [second reading](../feed-forward.md#a-second-reading), 4 of 10,000 miss a dispatch, by up to 6%. The allowance against a push is 2.4 s in place of 3, and 20 overloads outlast theirs, by up to 0.8 s.

A tolerance is no fix. `known_loops_miss_rarely` plays seeds 1,000 to 9,999 until one misses its dispatch, as 3217 did by 5.7%. The overloads are [overload-ends-late-rarely](overload-ends-late-rarely.md).

**Traced** after [the bounds were restored](../restored-steering.md). Four of 10,000 miss: 3217, 3995, 8813 and 8973, by 6 to 11%. In each, one of the four feeders loses 99% or more of its readings for good, before the gain is known or while heat pumps are still on their way.
The gain is then not measured again. Measuring it on the other three would lessen the miss, and was not built. It could not end it: with seed 8813, the unheard feeder has about 40% of the headroom, and gives 19% less than it says.

**Fix:** a feeder's heard devices stood for at most 50 times their headroom, and beyond that the gain was not measured at all. They now stand for the whole feeder. All 10,000 seeds pass.
Of the seeds under 30,000 with over 97.5% unheard, 14 missed, and one did after that change, by 5.8%. The model flatters this: its devices of one make are alike, and with seed 8813 less than one is heard.

A gain that has never been measured is also taken from the other feeders now, if they have half of the headroom. Those of which nobody is heard count by their word. That case was 18% short.
Taking them to be like the others made 47 of those seeds miss.

**Left:** the error of such a feeder's own claims. No message depends on what its devices give, so no controller can correct it. The dispatch shows as unconfirmed.

**Tests:** the four seeds in `it_does_so_beside_a_feeder_of_which_hardly_any_are_heard`, and `weak_devices_are_made_up_for_beside_a_feeder_that_nobody_hears`. They were seen to fail without the fix.
`a_dispatch_beside_an_unheard_feeder_is_never_too_much_whether_its_devices_are_weak_or_not` plays both worlds of what is left. The aggregator's `no_power_that_is_given_is_called_missed_and_none_that_lacks_goes_unmarked` has the mark.
