# follower-refuses-the-present

**Fixed. Found by** the case `follower-hides-late-doubt-of-dates`, which timed out in 1 run of 9.

**Showed:** a follower was started with the `Cluster-Time` of a reply as its `--from`. It exited with `--from (…19.419Z) is after the cluster's time (…19.418Z)`. The gating case `follower-under-faults` starts its followers in nearly the same way.

**Cause:** the follower compared it with the time of an aggregator's last view, which is some milliseconds old, and up to a second after a stall.

**Fix:** `--from` may be 2 s ahead of that. A wrong zone or date is still refused.

**Test:** that case now starts its follower 0.5 s ahead.
