# carried-frequency-hides-event

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** A region has 20 quick meters, and 80 that publish every 10 s. From 1.5 to 3 s after a fall to 49.7 Hz, the IEC 104 station sends 50.00 Hz as good.

**Promise.** `docs/integrate/iec104.md`: a good value is whole and current.

**Cause.** `median_hz` counts carried frequencies.

**Fix.** Medians [leave carried readings out](../carried-readings.md#the-median).

**Test.** The case of this name, which is a long one. CI has `carried_readings_count_in_all_totals_but_the_median`.
