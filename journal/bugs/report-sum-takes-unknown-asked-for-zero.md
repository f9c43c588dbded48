# report-sum-takes-unknown-asked-for-zero

**Found by** a tester of devices and clients.

**Showed:** one of two regions had lost its commands. The report's sum listed a whole event with 0.044 kWh asked, of 0.080, and no mark.

**Cause:** the sum passed over a null `asked_w`, and counted that region's headroom in full.

**Fix:** the sum's `asked_w` is null where a region has megawatts and no command, so its events are marked like a region's.

**Test:** `what_was_asked_of_them_together_is_unknown_where_it_is_of_one`.

**Cost:** so it is where one region truly had no command. Each region's own section still has its events.
