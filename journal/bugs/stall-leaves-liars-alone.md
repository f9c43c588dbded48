# stall-leaves-liars-alone

**Fixed. Found by** the drill `two-feeders`, which was once judged not safe on two busy cores.

**Showed:** a feeder with 49% of a region's meters lies for 200 ms in every 400, and the region got a false activation. The record was lost, and its note said "0.1%", which the default law can't ask.
The judge's "asked for 1" means the full activation.

**Wrong guesses:** stalls of all devices, of one relay or of both moved nothing in 1,800 runs of the model. But on two cores each feeder has its own shard of the simulator, so a thread that waits holds up one feeder alone.
With one such thread starved, the drill had 4 false activations, the first 6 ms after a lie had ended.

**Cause:** a feeder that has been silent for 42 ms is not waited for, and the lies are then alone in a poll. That would be harmless if their feeder were a dissenter, and two flaws kept it from being one:

- Feeders were judged only while the votes were not calm. Under half of liars leave them calm.
- One vote that agreed ended a feeder's dissent, and all its earlier lies counted again.

The drill has more liars than are promised, but a quarter did the same.

**First fix:** a feeder that strays is judged in calm too, and what it sampled while it dissented stays without a say.

| Runs of 400 with a false activation, if the stall begins | 25% of liars | 49% |
|---|---|---|
| 40 ms or more into the lie | 16, now 0 | 89, now 0 |
| Earlier | 63, now 54 | 77, now 56 |

**Cost:** a comparison for each vote. Of about 200 rows of the example `estimator`, at 100 and 2,500 meters and 8 seeds, one changed, by 1 ms.

**That left** a lie that begins just as the honest feeders stall. If those feeders have gone off and the step is true, the same votes arrive until the stall ends.
We took that for a reason to follow the few, since such a step is owed within 60 ms. But of the two worlds, only the stall makes the product's own order do harm.

**Second fix:** a vote that came excuses at most one that is missing. The others count against a move, so a quarter of the members never decides alone.
If votes were left unexcused during an activation, a second poll excuses all, and may only take the estimate back towards 50 Hz.
In the prototype, false activations went from 32 of 120 stalls to 0.

**Cost,** in ms from a step to its command, if a share of the meters has gone off 15 ms before it. Four seeds each:

| Off | 2,500 meters | Now | 25,000, none rests | Now | 25,000, most rest | Now |
|---|---|---|---|---|---|---|
| 50% | 52 to 56 | The same | 50 to 51 | The same | 52 to 54 | The same |
| 60% | 53 to 60 | 53 to 74 | 50 to 51 | The same | 52 to 54 | 52 to 56 |
| 70% | 54 to 64 | 54 to 113 | 51 to 53 | 52 to 64 | 54 to 59 | 67 to 212 |
| 75% | 55 to 70 | 55 to 615 | 52 to 55 | 55 to 127 | 55 to 60 | 2,055 to 2,085 |
| 80% | 59 to 73 | 83 to 645 | 53 to 57 | 58 to 615 | 55 to 60 | 2,055 to 2,095 |
| 90% | 74 to 155 | 655 to 685 | 59 to 101 | 675 to 685 | 1,855 | The same |

The prototype was measured only up to 70%, and hid the cliff behind it. From 75% on, the rest is no more than the liars that are promised to move nothing, so it waits until the others no longer count as alive.
That takes 0.7 s, or a round of 2 s while members rest. An outage that is older than that costs nothing.

**Tried and dropped:** distrusting a feeder for 2 s after its dissent. Of 200 runs with the drill's lies, 1 failed instead of 18, and no test broke. But any first lie still gets through, and so does each one after a longer pause.
It would also take the say from honest feeders that a step had left behind.

**Tests:** `nor_does_a_feeder_that_began_to_lie_before_the_others_stalled_or_mends_meanwhile`, and `a_quarter_of_the_meters_waits_for_the_rest_whether_those_have_stalled_or_gone_off`, which plays both worlds. Each was seen to fail without its fix.
Two tests [had to change](../changed-tests/0.6-votes.md).
