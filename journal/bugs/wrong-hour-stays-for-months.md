# wrong-hour-stays-for-months

**Open.** The manual listed it as a limit.

**Shows:** after a power cut of all, time resumes from wall clocks that are an hour behind, which are then set right. Cluster time was 3,600.00 s behind, and 3,599.99 s half a minute later. Readings are misdated by as much.

**Cause:** cluster time [only slews](../steady-clock.md), by at most 500 ppm. An hour takes 83 days.

**Test:** the case `wrong-hour-stays-for-months`. It demands a pace that would take a day, which is the test's own choice of bound.

**Why it stays.** In the case, every clock shows a power cut of one hour, and then all wall clocks step an hour ahead. A true cut of one hour, followed by a time server that is an hour fast, shows just the same.
So whatever follows the first also follows the second, and that can't be undone as fast, since no slot may be used twice.

| Way, worked through and not built | What it breaks |
|---|---|
| An hour a day, which is 42,000 ppm | Devices learn the time every 20 s, so their dates would be up to 0.8 s behind. Their votes would count as old, and `steady_cluster_time` allows 2,000 ppm |
| One step | Until its next greeting, every device's readings are an hour old, and are refused for good |
| One step, with a [prompt](revoked-device-stops-late.md) to every device | Relays take many seconds for a whole fleet's hellos, and firmware of 0.5.0 ignores prompts. Votes are stale meanwhile, so regions would revert at the word of a time server |

A step is safe only while no device samples, which takes an operator's order that doesn't exist yet.
