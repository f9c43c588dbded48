# empty-windows-stale-for-good

**Showed:** a tester of the core promises. After a power cut of 25 minutes, with two gateways late to return, 50 empty windows stayed `stale` for good, and so did a minute that they shared with readings.

**Cause:** the recount jumped over sealed time without files, including chunks of it that had been stored as stale.

**Fix:** it stops at each stored chunk, and settles those without readings by the catalogue, like any other.

**Test:** `stale_windows_of_a_time_without_readings_become_final`, and the tester's case.
