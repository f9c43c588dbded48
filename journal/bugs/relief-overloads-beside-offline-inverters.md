# relief-overloads-beside-offline-inverters

**Fixed.** What is left is an assumption, and is marked. It was a cost of [allowing for silent devices](../silent-devices.md).

**Showed:** homes draw 3.5 times their feeder's limit, and inverters feed in 2.8 times it. The inverters go offline, and go on feeding in. The homes are relieved, and the feeder feeds in 1.9 times its limit.

**No controller can do better.** Inverters that have tripped send the same nothing, and that feeder draws 3.5 times its limit. It needs relief of at least 2.5 limits, and the first one bears at most 1.7.
Such a gap opens only where silent devices fed in over twice the limit. The product used to relieve the overload that it measured.

A second look found no gap in that. The two runs differ only in the power of devices that send nothing, so it takes a meter on the feeder itself.

**Fix:** relief stops where it would reach the other limit if the silent devices run. So the product causes no overload in either world. The feeder whose inverters have tripped stays at 183% until they are back, or forgotten after ten minutes.
In both worlds it is [marked](../feeders-at-risk.md) as at risk, between -97% and 183%.

That is the choice which was tried and dropped earlier, for that very 183%. It was then silent. An overload that the product's own order causes is the worse of the two.

**Test:** `relief_beside_silent_inverters_stops_at_the_other_limit_and_is_marked` plays both worlds. The run with offline inverters reached -190% before.
