# revoked-token-outlives-its-answer

**Fixed.** Found by an outside test of 0.6.0, in a record of random faults.

**Showed:** with no fault, a token was revoked on one aggregator and shown to the other as soon as that had succeeded. It still read a household's readings, in 7 of 230 tries.

**Cause:** an aggregator reported the revocations of its newest map, but checked tokens against its last view, which can be 90 ms older, or 1 s after a pause.

**Fix:** it reports only once its view has the map's settings, and makes a view for that if need be.

**Cost:** at most one more view for each report. After a pause, a report can be up to 1 s later.

**Test:** the case of this name. It is a race, so it can miss the bug.
