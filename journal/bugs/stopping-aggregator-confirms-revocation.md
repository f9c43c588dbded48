# stopping-aggregator-confirms-revocation

**Fixed.** Found by an outside test of 0.6.0, in a record of random faults.

**Showed:** one aggregator was cut off, so a revocation on the other had to wait 5 s. That one got SIGTERM meanwhile, and answered 200 at once, in 16 of 18 tries. The first honoured the token for 4.0 to 4.5 s more.

**Cause:** [the end of the views](stopping-aggregator-hides-stop.md) passed for the view that was awaited.

**Fix:** the revocation then gets 503, with the advice to repeat it.

**Test:** the case of this name.
