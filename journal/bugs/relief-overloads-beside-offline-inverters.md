# relief-overloads-beside-offline-inverters

**Open.** It is a cost of [allowing for silent devices](../silent-devices.md).

**Shows:** homes draw 3.5 times their feeder's limit, and inverters feed in 2.8 times it. The inverters go offline, and go on feeding in. The homes are relieved, and the feeder feeds in 1.9 times its limit.

**No controller can do better.** Inverters that have tripped send the same nothing, and that feeder draws 3.5 times its limit. It needs relief of at least 2.5 limits, and the first one bears at most 1.7.
Such a gap opens only where silent devices fed in over twice the limit. The product relieves the overload that it measures.

A second look found no gap in that. The two runs differ only in the power of devices that send nothing, so it takes a meter on the feeder itself.

**Tried:** counting on what the silent inverters last fed in. It ended this overload, and the feeder whose inverters had tripped stayed overloaded.

**Test:** `known_relief_overloads_beside_offline_inverters`. `an_overload_among_those_heard_is_relieved_whatever_silent_devices_last_fed_in` has the other run.
