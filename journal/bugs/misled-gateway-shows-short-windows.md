# misled-gateway-shows-short-windows

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** a gateway restarted while what it sent to the other servers took 0.4 s. 141 of 1,344 unmarked windows lacked 1,179 readings that had been acked before the request. One had 12 of 17.

**Cause:** the gateway's time was 200 ms ahead. An aggregator aged a gateway's word by the difference of their times, so it took a word from before the request for one from after it.

**Fix:** a word states when it was made at the earliest, and the aggregator compares that with the request on its own monotonic clock. [Cluster time has bounds](../time-bounds.md) has the options and the cost.

**Test:** the case of this name. `rig/deterministic/tests/lopsided.rs` plays such starts too, but has not been run without the fix.
