# reserve-counts-room-kept-for-others

**Found by** a tester of devices and clients.

**Showed:** a feeder with a limit of 20 kW had 10 batteries that obeyed, and 15 other devices. The reserve was 19.4 kW, and a dispatch of 17.5 kW was accepted and got 7.7 kW.

**Cause:** the aggregator gave all the room to the devices that follow. The controller shares it among all that an order may reach.

**Fixed** for devices that are heard and don't follow, where it lasted for good: they get their share (`Sums::add` in `aggregator/src/balancer.rs`). The reserve was then 7.8 kW, and full activation gave 7.7 kW.
The test is `reserve_ends_at_a_feeders_limit_whatever_is_being_delivered`.

**Left at first** for devices that are not heard: for 100 s after they were switched off, and for up to 10 minutes after they were moved in. `delivered_w` shows the shortfall.
Nothing that an aggregator gets tells of that room. A window of power knows only the devices heard, and a command names a feeder's bounds only once they bind, which is after the dispatch.
Counting every enrolled device instead is the bug [reserve-shrinks-with-devices-off](reserve-shrinks-with-devices-off.md). Without the room, such devices overload the feeder when they return.

**Not tried:** having controllers send the bounds of every feeder, and saving them with the windows.

**Test** of what is open: `reserve_counts_room_kept_for_others` in `audit/known/clusters.py`, for devices that are switched off.

**Ended** by [steering by the census and the baselines](../feed-forward.md). The controller publishes the reserve that its own bounds allow. The test is `the_reserve_is_what_full_activation_gives`.
