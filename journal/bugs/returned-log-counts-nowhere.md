# returned-log-counts-nowhere

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** both gateways started with their disks unmounted, after a power cut of 12 minutes. Once the disks were mounted the loss was withdrawn, and the windows were `final` with 0 of 392 acked readings.

**Cause:** time was closed in spite of a loss, and `final` meant "closed, and no loss now". The log withdrew the loss at its check, so its supplement came for final time, and was late.

**Fix:** no period closes while it has a loss. The returned log then keeps it open until it has been sealed. Periods that 0.5.0 has closed over a lost log are opened again at the upgrade,
and so is time for which a restored catalogue is told of a loss only after closing it.

**Test:** `the_readings_of_a_log_that_withdraws_a_loss_count` and `time_that_format_4_has_closed_in_spite_of_a_lost_log_is_open_again`.

**Cost:** a rule of format 5. Readings that 0.5.0 has already made late stay so, since their windows are `final`.
