# three-pairs-leave-windows-unfinal

**Found by** a tester of the gateways' fixes, in that of [stalled-pair-leaves-windows-unfinal](stalled-pair-leaves-windows-unfinal.md).

**Showed:** after a feeder had had all three pairs of three gateways, and none could hand over, some windows stayed open until the period was sealed.

**Cause:** sealing was urgent only for two tenures with no gateway in common. Three can lack one though any two have one.

**Fix:** it is urgent unless one gateway is in all the tenures that overlap (`coordinator/src/history/sealing.rs`).

**Test:** `time_that_three_pairs_of_three_gateways_have_held_is_sealed_at_once`.
