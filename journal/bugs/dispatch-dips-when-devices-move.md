# dispatch-dips-when-devices-move

**Found by** a tester of devices and clients.

**Showed:** after a quarter of a region's devices were moved between its feeders, a dispatch gave 80% for 10 s.

**Cause:** the old feeder's reports had fewer devices, so they were passed over as those of a failover. The moved devices counted on both feeders.

**Fix:** for 10 s after devices have left a feeder's roll, its reports may lack as many.

**Test:** `devices_that_move_to_another_feeder_count_once`.
