# shared-followers-double-forced-move

**Open. Found by** a tester of the fix of [follower-doubles-forced-move](follower-doubles-forced-move.md). Release 0.6.0 has it too.

**Shows:** after a forced move, two followers with `--share 1/2` and `2/2` delivered 119 and 123 readings twice, in 2 runs of 2. The rows had no caveat, and no gap was named within 10 s. A single follower in the same runs doubled none. With 0.6.0 both kinds doubled 103.

**Cause:** `Twins::leave_out` looks for a reading's twin only in the follower's own spool, and the device's other feeder is in another follower's. By reading, the same holds for followers that are split by region or feeder.

No fix was tried. The manual and the warning for the gap `forced` say that readings may be doubled.

**Test:** the case.
