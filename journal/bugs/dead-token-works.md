# dead-token-works

**Found by** a review of the guards, in 0.3.0.

**Showed:** a revoked token worked for 5 s after each start of an aggregator that was cut off with one coordinator. An expired one worked
after a power cut.

**Cause:** nodes that had never been heard counted as agreeing at the start. Expiry was judged by a tentative time, which is behind by the
whole outage.

**Fix:** only reports count. While the time is tentative, aggregators and coordinators judge by the later of it and their wall clock.

**Tests:** `a_map_alone_vouches_for_no_token`, which was not run against the old code. The expiry after a power cut has only its case.

**Cost:** a starting aggregator answers 503 for up to 0.75 s longer. A wall clock that is far ahead ends tokens early while the time is
tentative.

**Left:** if cluster time resumes behind for good, because devices and wall clocks have both lost it, tokens gain that much life.
