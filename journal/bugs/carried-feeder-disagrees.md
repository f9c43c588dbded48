# carried-feeder-disagrees

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** A feeder has eight meters that publish every 5 s. The whole grid steps by 0.3 Hz three times, and the feeder is marked `DISAGREEING` for 4.2 s.

**Promise.** `docs/operate/operating.md`: that mark means an island or bad meters.

**Cause.** Its median counts carried frequencies from before the step.

**Fix.** That of [carried-frequency-hides-event](carried-frequency-hides-event.md).

**Test.** The case of this name, which is a long one. CI has `carried_readings_count_in_all_totals_but_the_median`.
