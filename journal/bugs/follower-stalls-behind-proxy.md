# follower-stalls-behind-proxy

**Found by** an outside test of 0.6.0.

**Showed:** Behind nginx with its default limits, a follower of 2,400 feeders got 414, delivered nothing and kept waiting. 1,200 feeders worked.

**Cause:** Three constants each guessed how long a URL may be, and allowed 48 kB.

**Fix:** The client has one limit, of 7,500 bytes for a list. Ids and picked positions both keep to it.

**Cost:** More requests for over 1,250 feeders, and about 600 blocks to a pick in place of 2,048.

**Not built:** ranges of ids, or a body. Aggregators of 0.6.0 would refuse both during an upgrade.

**Test:** the case `follower-stalls-behind-proxy`.
