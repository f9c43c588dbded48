# stale-relay-curtails-feeder

**Found by** a tester of control, in 0.5.0.

**Showed:** one relay lost its TCP links to the coordinators, and 30 of a feeder's 40 homes were moved. The ten that stayed were cut to 0 W for good.

**Cause:** that relay went on entering the moved devices' claims in their old seats. Those were later than the other relay's note that they had left, so both registers had them, and the controller took their baselines for demand.

**Fix:** once either relay has welcomed a device to another seat, no claim of it counts on the old one, and it gets no ticket there. Only a table that has it there again, as after a restore, undoes that.

**Test:** `a_relay_with_an_old_roster_counts_no_device_that_the_other_has_welcomed_elsewhere`, in `crates/relay/tests/census.rs`.
