# full-disk-gives-twin-second-reading

**Open. Found by** the simulation, in a new test of [two-readings-one-slot](bug-two-readings-one-slot.md). It has not been shown on real processes.

**Showed:** after a blackout and a leap of time, a gateway with a full disk lost its feeders. Its successors acked a known twin's reading for a slot. Once the disk had room, that gateway saved the other device's reading there, which was never acked.
A known twin's slot should get only one. It happens in 3 of 24 seeds, if twins keep their readings through the leap. What sealing then keeps was not checked.

**Cause,** a guess: a gateway whose disk fails hands over early, without what waits for that disk (`gateway/src/offers.rs`, `early`). The successor then takes the slot for free.

**Tried:** nothing. The test that met it passes only because its twins forget their readings at the leap, which avoids the fault.

**Test:** `known_full_disk_gives_twin_second_reading` in `rig/deterministic/tests/twins.rs` plays the same seeds with twins that keep them.
