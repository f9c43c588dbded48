# tiny-size-limit

**Found by** a trial of the operator's tools, in 0.3.0.

**Showed:** `readings_bytes = 22` passed `init`, and sealed files were deleted within seconds.

**Cause:** any size from 1 was valid. A first fix spared a new cluster's `readings_bytes = 1`, for the sake of tests.

**Fix:** `init`, `rotate`, `up` and `config check` refuse a new size limit that is under 500,000 or holds under an hour (`config/mistakes.rs`).
`init --force` takes it, and so does a cluster for drills. Nodes still start on the configs that they have. The hour is of the founding fleet, or of 1,700 devices a feeder.

**Test:** `a_size_limit_in_the_wrong_unit_needs_force`.
