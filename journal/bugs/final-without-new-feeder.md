# final-without-new-feeder

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** an aggregator got the coordinators' streams but not their datagrams while a feeder was enrolled. Its region's windows became `final` with 48 of 144 acked readings.

**Cause:** the catalogue comes by stream, and news of the map by datagram. So closed time was counted for the old roster's feeders, and a final chunk is never counted again.

**Fix:** nothing is counted while the catalogue has more feeders than the map. Feeders are only appended and keep their regions, so their number says all that a count needs of the roster.

**Test:** `nothing_becomes_final_while_the_catalogue_has_a_feeder_that_the_map_lacks`.

**Cost:** such an aggregator makes no window final until it has the map.
