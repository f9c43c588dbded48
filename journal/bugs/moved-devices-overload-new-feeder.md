# moved-devices-overload-new-feeder

**Found by** a tester of devices and clients.

**Showed:** 15 batteries that reached their relays and no gateway were moved to a feeder of 10. When the frequency asked for load, that feeder drew 242% of its limit for as long as the cut lasted.
Devices that were offline during their move took it to 221% for 3 s when they returned.

**Cause:** a moved device obeys its new feeder's bounds from its next welcome on. It reports and votes under its former seat until a gateway has told it, so the controller sized the push without it.

**Fix:** a push is also sized for the devices that were moved to the feeder, until as many more are heard there, or for 10 minutes. [A later fix](move-into-vacated-seats-overloads-feeder.md) says how controllers tell which were moved.
It works with existing firmware.

**Test:** `a_push_is_sized_for_moved_devices_until_they_are_heard_but_not_for_new_ones`, and the tester's case.

**Cost:** the room that is kept for a moved device that never runs stays unused for that time.

**Left:** a controller doesn't know of a move from before its start, or of over 10 minutes ago. Firmware that [takes its new seat after 10 s](restore-strands-moved-devices.md) is then counted by its votes.
Until moved devices are heard, their own demand counts as the mean of the others'. With four times that, a feeder was at 150% for 3 to 4 s.

**Ended** by [steering by the census and the baselines](../feed-forward.md). The census has a moved device with its own baseline, whenever the controller started. The test is `devices_that_arrive_unheard_bring_their_own_demand`.
