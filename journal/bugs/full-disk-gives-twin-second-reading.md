# full-disk-gives-twin-second-reading

**Found by** the simulation, in a new test of [two-readings-one-slot](two-readings-one-slot.md). It has not been shown on real processes.

**Showed:** a gateway with a full disk lost its feeders, and its successors acked a known twin's reading for a slot. Once the disk had room, that gateway saved the other device's reading there, which was never acked.
A known twin's slot should get only one.

**Cause:** a gateway whose disk fails hands over without what waits for that disk. If those readings had not reached its copy either, the successor took their slots for free.

The three seeds that first failed had another cause. Their twins were not known yet, but the oracle held a reading's time after a leap against the time of a refusal without the leap.

**Fix:** such an offer says that it is early. It covers all that was acked, but seats with rivals go on waiting for a whole one (`gateway/src/gateway/tenures.rs`). The oracle goes by the devices' times.

**Test:** `a_former_owner_with_a_full_disk_gives_no_known_twin_a_second_reading` in `rig/deterministic/tests/twins.rs`, which also cuts the owner off. At least 9 of its 12 seeds failed before.

**Cost:** a former holder whose disk stays full counts as away for twins, so some of their readings [wait, and can expire unacked](twin-waits-for-absent-holder.md).
