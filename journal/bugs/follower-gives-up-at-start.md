# follower-gives-up-at-start

**Found by** an outside test of 0.6.0.

**Showed:** A follower that was started during an outage of 45 s exited 2.

**Cause:** Its first request had an export's patience of 30 s.

**Fix:** It waits as it does later, and says so after 10 s.

**Cost:** A wrong address no longer ends it.

**Test:** the case `follower-gives-up-at-start`.
