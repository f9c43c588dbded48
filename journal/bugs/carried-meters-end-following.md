# carried-meters-end-following

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** Twenty batteries give a dispatch of 30 kW in full, beside 30 heat pumps that publish every 5 s, and so only report. The region is `not_following` for good. With 0.5.0 it is not.
By the code, that mark also fires `RegionNotFollowing`, and turns the station's `controlled` off with good quality.

**Promise.** `docs/operate/runbook.md`: the mark means that the region gives the grid little. `docs/integrate/iec104.md`: `controlled`.

**Cause.** `is_not_following` divides by all devices heard. One that is too slow to be steered used to be in few windows, and is now in all. Quick meters that only report have always counted so.

A lead from reading had the same cause: a fast device counted as not following for each of its readings that was late.

**Fix.** On each feeder, only the time that new readings cover beyond that of the following ones counts against the region.

**Failed.** The same sum over the whole region. Its finder saw that 12 slow followers then hide 20 quick devices of other feeders that don't follow.

**Cost.** Totals don't say which of the following readings are carried. So on one feeder, slow followers hide as many devices that don't follow. Among meters of 1 s alone, the mark comes only when under a tenth follow. Quick meters that only report still count as not following.

**Test.** The case of this name, and `a_region_is_not_called_disobedient_for_readings_that_are_late_or_carried`, whose late readings we saw fail without the fix.
