# returning-device-counts-twice

**Open.** It is a cost of the fix of [lost-loads-forget-offline-load](lost-loads-forget-offline-load.md).

**Shows:** no loads reach any controller, and devices come back that were offline. A push then holds their feeder at 74% of its limit, for up to ten minutes. Nothing is overloaded or curtailed.

**Why returns can't do better:** they are sums. They are the same if 300 other devices have started, while the offline ones still draw. The push that fills the first feeder takes the second to 119%.

**What could:** relays know which seats had a claim before, and could send what came back. That needs a new message, and helps only while all of a region's aggregators are lost. It was not built.

**Test:** `known_returning_device_counts_twice`. `a_device_that_starts_while_no_load_comes_gives_no_offline_ones_room_to_a_push` has the other run.
