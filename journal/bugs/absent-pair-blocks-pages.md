# absent-pair-blocks-pages

**Found by** a tester of staggered stops.

**Showed:** with both of a feeder's gateways away and no other pair to take it, a device's pages got 503 for as long as that lasted. So did those of readings that the archive or a third gateway had.

**Cause:** with nobody else to ask, a page asked the owner, although the map had it as down.

**Fix:** it leaves such a gateway out, and is `stale` with `copies_away`.

**Test:** the case `absent-pair-blocks-pages`.
