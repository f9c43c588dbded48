# returning-headroom-passes-limit

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** 18 of 20 relieving batteries had no headroom for 1.2 s. At its return the feeder went to 115 to 196% of the other limit, for 0.2 s. [An earlier entry](limit-counts-on-relief-that-is-not-given.md) had left that.

**Cause:** a report says at once that headroom is gone, and a hello only seconds later. Until then the ticket keeps its worth, so the device acts on the raised order as soon as it can again.

**Fix:** a report of less headroom refutes nothing. Relief stops at the other limit, and a dispatch is divided, as if those devices gave all that they have claimed. In 12 returns the feeder went to at most 97%.
A device that reports a fault now counts as holding no command, or its claim would never have been refuted.

**Cost:** until the hello comes, within about 3 s, a dispatch is short and a feeder may stay overloaded.

**Tests:** the case, and `headroom_that_returns_before_a_hello_has_told_of_its_end_passes_no_limit_and_adds_to_no_dispatch`. The model's devices had greeted at once, which hid it.
