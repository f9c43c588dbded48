# returned-readings-stay-marked

**Open. Found by** the work on [made-up-loss-stays](made-up-loss-stays.md), whose fix leaves it.

**Shows:** both copies of a sealed file are lost. A removed gateway returns with all its readings, and some that were never acked. A `possible` loss stays, and pages of that time stay `stale`.

**Cause:** all that is left of the file is a count and a sum of hashes. A log with all its readings and one more can't be told from one that lacks one and has two more, short of trying subsets.

**Left to try:** the extra readings are mostly a log's last commits, so sealing those apart would often make the rest add up. Or the catalogue could keep a removed gateway's tenures, which would vouch for its log.

**Test:** the case `returned-readings-stay-marked`.
