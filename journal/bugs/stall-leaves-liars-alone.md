# stall-leaves-liars-alone

**Open in part. Found by** the drill `two-feeders`, which was once judged not safe on two busy cores.

**Showed:** a feeder with 49% of a region's meters lies for 200 ms in every 400, and the region got a false activation. The record was lost, and its note said "0.1%", which the default law can't ask.
The judge's "asked for 1" means the full activation.

**Wrong guesses:** stalls of all devices, of one relay or of both moved nothing in 1,800 runs of the model. But on two cores each feeder has its own shard of the simulator, so a thread that waits holds up one feeder alone.
With one such thread starved, the drill had 4 false activations, the first 6 ms after a lie had ended.

**Cause:** a feeder that has been silent for 42 ms is not waited for, and the lies are then alone in a poll. That would be harmless if their feeder were a dissenter, and two flaws kept it from being one:

- Feeders were judged only while the votes were not calm. Under half of liars leave them calm.
- One vote that agreed ended a feeder's dissent, and all its earlier lies counted again.

The drill has more liars than are promised, but a quarter did the same.

**Fix:** a feeder that strays is judged in calm too, and what it sampled while it dissented stays without a say.

| Runs of 400 with a false activation, if the stall begins | 25% of liars | 49% |
|---|---|---|
| 40 ms or more into the lie | 16, now 0 | 89, now 0 |
| Earlier | 63, now 54 | 77, now 56 |

**Cost:** a comparison for each vote. Of about 200 rows of the example `estimator`, at 100 and 2,500 meters and 8 seeds, one changed, by 1 ms.

**Left:** a lie that begins just as the honest feeders stall, or while they do. So `two-feeders` can still fail where the simulator is starved, and did so at the start of its first lie. The activation ends when they are heard again, and each device's own check ends it sooner.

**No controller can do better.** If those feeders have gone off and the step is true, the same votes arrive until the stall ends. That step must be commanded within about 60 ms.

**Tried and dropped:** distrusting a feeder for 2 s after its dissent. Of 200 runs with the drill's lies, 1 failed instead of 18, and no test broke. But any first lie still gets through, and so does each one after a longer pause.
It would also take the say from honest feeders that a step had left behind.

**Tests:** `nor_does_a_feeder_that_began_to_lie_before_the_others_stalled_or_mends_meanwhile`, which was seen to fail without the fix, and `known_stall_leaves_liars_alone`.
