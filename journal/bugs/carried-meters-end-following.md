# carried-meters-end-following

**Fixed. Found by** a tester of the clients and connectors. A regression from [carried readings](../carried-readings.md).

**Shown.** Twenty batteries give a dispatch of 30 kW in full, beside 30 heat pumps that publish every 5 s, and so only report. The region is `not_following` for good. With 0.5.0 it is not.
By the code, that mark also fires `RegionNotFollowing`, and turns the station's `controlled` off with good quality.

**Promise.** `docs/operate/runbook.md`: the mark means that the region gives the grid little. `docs/integrate/iec104.md`: `controlled`.

**Cause.** `is_not_following` divides by all devices heard. One that is too slow to be steered used to be in few windows, and is now in all. Quick meters that only report have always counted so.

A lead from reading had the same cause: a fast device counted as not following for each of its readings that was late.

**Fix.** It goes by the time that readings cover. If no slow meter offers any reserve, only new readings count against the region.

**Failed.** Leaving carried readings out of those heard in every region. [Slow followers then hid deaf devices](carried-followers-hide-deaf.md).

**Limit.** Beside slow meters that offer reserve, those that only report count as not following, as quick ones always have. The mark is then true to its words: under half follow.

**Test.** The case of this name, and `a_region_is_not_called_disobedient_for_readings_that_are_late_or_carried`, whose late readings we saw fail without the fix.
