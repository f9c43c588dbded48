# outage-beside-loss-stays-unknown

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** 400 ms were lost just before a power cut of 25 minutes. 550 s of the outage stayed `unknown` for good.

**Cause:** empty time was `off` only once it was final, and a period with a loss never is.

**Fix:** it is also `off` if it is sealed, lacks nothing itself and awaits no gateway. A file that turns up for it takes that back, as for any other time that is `off`.

**Test:** `an_outage_is_off_though_its_period_has_a_loss`.

**Cost:** none.
