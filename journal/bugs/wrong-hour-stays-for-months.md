# wrong-hour-stays-for-months

**Marked, and now an assumption.** The dates still mend slowly, but no longer pass for right.

**Shows:** after a power cut of all, time resumes from wall clocks that are an hour behind, which are then set right. Cluster time was 3,600.00 s behind, and 3,599.99 s half a minute later. Readings are misdated by as much.

**Cause:** cluster time [only slews](../steady-clock.md), by at most 500 ppm. An hour takes 83 days.

**The mark.** Windows are `time_unsure` whenever most wall clocks are over 2 s from cluster time. A leap second stays below that. In a first trial, 0 of 13 windows were marked before, and 13 of 13 after.

| From when | Verdict |
|---|---|
| From the step of the clocks | Misses the windows between the power cut and the step, which are the wrong ones |
| From the blackout, kept in memory | A rolling restart forgets it |
| From the founding too | One slip of a time server would mark a cluster's whole life |
| **From the last blackout after which only wall clocks gave the time, kept in the log** | Chosen. It still over-marks if a time server slips months after such a blackout, and no evidence could tell the two apart |

**Test:** the case `wrong-hour-stays-for-months` demanded a pace of one day, which the table below rules out. It now demands no jump and the mark. Both worlds show the cluster the same clocks, so one run plays both.
`the_doubt_goes_back_to_a_blackout_after_which_only_the_wall_clocks_gave_the_time` has the dates.

**Why the dates stay wrong.** In the case, every clock shows a power cut of one hour, and then all wall clocks step an hour ahead. A true cut of one hour, followed by a time server that is an hour fast, shows just the same.
So whatever follows the first also follows the second, and that can't be undone as fast, since no slot may be used twice.

| Way, worked through and not built | What it breaks |
|---|---|
| An hour a day, which is 42,000 ppm | Devices learn the time every 20 s, so their dates would be up to 0.8 s behind. Their votes would count as old, and `steady_cluster_time` allows 2,000 ppm |
| One step | Until its next greeting, every device's readings are an hour old, and are refused for good |
| One step, with a [prompt](revoked-device-stops-late.md) to every device | Relays take many seconds for a whole fleet's hellos, and firmware of 0.5.0 ignores prompts. Votes are stale meanwhile, so regions would revert at the word of a time server |

A step is safe only while no device samples, which takes an operator's order that doesn't exist yet.
