# report-says-no-power-was-asked

**Showed:** a tester of the clients. The report said "No power was asked for" of a minute with full activation up and then down, and of a dispatch of 0.8% of the reserve.

**Cause:** it said so whenever it had found no event, which takes a window's mean of over 1% of the reserve.

**Fix:** it says so only of 200 ms windows that all asked for nothing. Otherwise it says what it looked for.

**Test:** `it_does_not_say_so_of_a_small_order_or_of_means`, and the tester's case.
