# stream-skips-revisions-in-refill

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** a stream opened on a restarted aggregator whose refill took seconds. A backlog then revised windows from just before the stream's start. 80 of 80 were neither carried nor named, so a client kept 5 readings of 10.

**Cause:** a stream carries no window from before its first that the aggregator didn't know yet, and `revised` covered only those over 10 s old.

**Fix:** whenever an aggregator comes to know earlier windows, its streams name them.

**Test:** the case of this name.
