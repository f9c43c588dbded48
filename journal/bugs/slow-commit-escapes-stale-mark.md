# slow-commit-escapes-stale-mark

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** a copy's fsync stalled for 4 s while it took readings that were 599 s old, and one aggregator was cut off from the gateways meanwhile. It gave their windows with revision 0, unmarked, for 3.5 s to over 20 s after the acks.

**Cause:** it doubted only the 10 minutes before the silence. A reading's age is checked when it comes, and its ack can leave up to 50 s later.

**Fix:** a silence casts doubt on [all that the gateway had not settled](../the-horizon.md).

**Cost:** such a mark reaches 40 to 50 s further back.

**Test:** the case of this name.
