# Changed tests: a stream's first setpoint

`gateways_and_relays_fetch_no_map_for_a_streamed_setpoint_and_stay_up` demanded that they fetch no map even for a region's first setpoint, which was [the bug](../bugs/stream-keeps-long-tickets.md).
It now demands that they fetch that one, and none for the five after it.
