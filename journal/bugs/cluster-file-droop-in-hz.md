# cluster-file-droop-in-hz

Found by a tester of the clients, in 0.5.0.

**Wrong power.** The cluster file has `deadband_mhz = 0` and `full_mhz = 1`. `init` exits 0.
Expected: a refusal without `--force`, as `droop` gives. Got: at 49.99 Hz the fleet gives all of its 60 kW. 3 of 3 runs.

Breaks the aggregator's README: a droop that "goes from nothing to full within 10 mHz" needs force.

Cause: as above. `check_droop` only asks that `full_mhz` exceeds the deadband.

**Fix:** that of [cluster-file-limit-in-kw](cluster-file-limit-in-kw.md).

**Test:** the case `cluster-file-droop-in-hz`.
