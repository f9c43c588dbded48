# stopping-aggregator-hides-stop

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** an aggregator was cut off, and an emergency stop succeeded on the other. The first rightly held requests for the settings back, and then got SIGTERM. It answered 21 of 24 with `armed: true`, unmarked.

**Cause:** a wait for a later view also ends when no more views come, and the last one still passed for fresh.

**Fix:** an aggregator that stops withdraws its view, so every request that is still waiting gets 503.

**Test:** the case of this name.
