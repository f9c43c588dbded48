# tiny-size-limit

**Found by** a trial of the operator's tools, in 0.3.0.

**Showed:** `readings_bytes = 22` passed `init`, and sealed files were deleted within seconds.

**Cause:** any size from 1 was valid.

**Fix:** `init`, `rotate` and `config check` refuse a new size limit that is under 500,000 or holds under an hour (`config/mistakes.rs`).
`init --force` takes it. Nodes still start on the configs that they have.

**Tests:** `a_size_limit_in_the_wrong_unit_needs_force`, which was not run against the old code.

**Left:** clusters for drills may have any size. A new cluster may have `readings_bytes = 1`, which tests use to keep no sealed file, so 1
meant as 1 TB passes at the first `init`. The hour is of the founding fleet, or of 1,700 devices a feeder.
