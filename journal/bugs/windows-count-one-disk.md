# windows-count-one-disk

**Fixed.** Found by an outside test of 0.6.0. It is what was left of [final-counted-from-one-of-two-logs](final-counted-from-one-of-two-logs.md).

**Showed:** the only two gateways were cut apart while the owner saved a backlog of nearly 10 minutes' age, which it could not ack. Its 80 readings were counted, unmarked, in 40 of 40 answers, also after the cut had ended.

**Cause:** time that has left the ledgers and is not yet sealed was counted from one log. That has every acked reading, but may have others too.

**Fix:** if the other holder runs, it counts that time as well. Where the two differ, the lower count stands, and the window is `stale` until it is sealed.
A mark alone would not do, since `not_counted` is lifted from a window in which every device has a reading.

**Cost:** such a count takes both gateways' time. It is made only of time that an aggregator has missed, or has had as `stale`.

**Left:** while the other holder is away, nothing tells which readings it has, so the one log is believed.

**Test:** the case of this name.
