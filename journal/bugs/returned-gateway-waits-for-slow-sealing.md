# returned-gateway-waits-for-slow-sealing

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** a gateway that returned after a long power cut left its feeder in `one_copy` for 327 s.

**Cause:** `seal_due` went by the tentative time, so the period was sealed at the usual pace, and the gateway's supplement waited for that.

**Fix:** the step renews `seal_due`. [A tentative time ends nothing](../undated-ends.md).

**Test:** `an_outage_is_sealed_as_soon_as_its_length_is_known`.

**Cost:** none.
