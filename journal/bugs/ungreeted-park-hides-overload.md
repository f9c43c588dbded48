# ungreeted-park-hides-overload

**Fixed. Found by** a tester of the [join](../join-by-seat.md), before its release.

**Shows:** a solar park of 103 kW is just beyond its feeder's rating. It can't reach the relays, and all servers restart. A push took the feeder to 145% of its limit of 110 kW. At 172% of a lower limit, the feeder had no mark.

**Cause:** an oversized device counted only by its hello. Its reading is beyond belief, and was in no sum.

**Fix:** a load's `oversized_w` has the larger of each seat's reading and hello, less what another sum has of the seat. That goes for a silent seat and a reading from the log too. A push leaves room for the larger of that sum and the census'.

**Left:** the two sums are not joined by seat. If one oversized device has reached only a relay in the last moment, and another only the gateway, a push allows for just the larger until the next load.

**Tests:** the case of this name, and `a_device_beyond_the_rating_counts_once_…` in the gateway.
