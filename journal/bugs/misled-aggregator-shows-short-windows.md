# misled-aggregator-shows-short-windows

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** an aggregator restarted while what it got from the other servers took 0.4 s. 19 of 972 unmarked windows lacked readings that had been acked before the request.

**Cause and fix:** its time was 200 ms behind, which has the effect of [a gateway's being ahead](misled-gateway-shows-short-windows.md).

**Test:** the case of this name. `rig/deterministic/tests/lopsided.rs` plays such starts too, but has not been run without the fix.
