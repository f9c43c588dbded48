# outage-stays-unknown

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** after a power cut of 12 minutes the servers started 10 s before the devices. 50 s of the outage stayed `unknown`, and an export across it exited 2.

**Cause:** a restart has the time beyond the horizon sealed at once, but that horizon went by the tentative time.

**Fix:** the step renews it: [a tentative time ends nothing](../undated-ends.md).

**Test:** `an_outage_is_sealed_as_soon_as_its_length_is_known`.

**Cost:** none.
