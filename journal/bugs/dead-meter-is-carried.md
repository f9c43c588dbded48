# dead-meter-is-carried

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** A charger publishes every second, and its link fails twice for 15 s. Then it loses power. 12 s later it is `reporting`, and its feeder has its 11,000 W at full coverage.

**Promise.** A window states the share of devices that it covers. Carrying ends once the next value is overdue.

**Cause.** `Rhythm::overdue_ms` goes by the second longest of 16 gaps, so two outages set it, up to 75 s.

**Fix.** Gaps of over three times the median are left out, and a failed link ends the carrying.

**Test.** The case of this name, which is a long one. CI has `outages_are_no_rhythm`.
