# After a gateway's pause, two devices with one id were both acked for one slot

**How it showed.** A tester of device clients paused the owner of 12 pairs of twins for 3 s, six times. 77 of 4,121 acked readings were in no export, unmarked.

**Cause.** A seat with rivals waits until the former owner has handed over. But that one's offer, and its marks as the new copy, left out the readings in its intake, which it had taken on waking.

**Fix.** An owner commits its intake as soon as it learns of a successor, from the map or from that one's first commit (`gateway/src/gateway/handover.rs`). From then on it gives such seats no slot.

**Test.** `an_owner_that_was_paused_gives_no_slot_a_second_reading` in `rig/deterministic/tests/twins.rs`, which failed before.
