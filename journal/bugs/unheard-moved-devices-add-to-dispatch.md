# unheard-moved-devices-add-to-dispatch

**Found by** a tester of devices and clients.

**Showed:** 8 devices that reached their relays and no gateway were moved during a dispatch of 30 kW. Their new region gave 40 kW for about 10 s. After a move within one region, it gave up to 45 kW for 2 to 4 s.

**Cause, by reading:** they obey, and are in no report. Until they have taken their new seats their votes don't count either.

**Tried:** only [the fix for the dip](move-dips-dispatch-beside-off-devices.md), which ended the former region's shortfall. Counting the awaited devices in a dispatch was not tried.

**Test:** `unheard_moved_devices_add_to_dispatch` in `audit/known/clusters.py`.

**Ended** by [steering by the census and the baselines](../feed-forward.md). A moved device pushes only once its new feeder has counted it, and the dispatch is then sized for it. The test is `devices_that_start_or_arrive_push_only_once_there_is_room_for_them`.
