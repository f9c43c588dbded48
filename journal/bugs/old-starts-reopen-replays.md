# old-starts-reopen-replays

**Found by** a review of the deployment, in 0.3.0.

**Showed:** recordings of 16 older starts let a datagram of the running one be replayed 100 times of 100.

**Cause:** a receiver kept the 16 starts that it had heard last.

**Fix:** it keeps 262,144 for each peer, and forgets them in the order in which they were first heard. The bound is for a stolen node, which
can make starts up.

**Tests:** `datagrams_of_old_starts_do_not_reopen_the_present_one_to_replays`, the test that showed it.

**Left:** a receiver that restarts takes each recorded datagram once more.
