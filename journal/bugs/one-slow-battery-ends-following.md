# one-slow-battery-ends-following

**Fixed. Found by** a tester of the fix of [carried-followers-hide-deaf](carried-followers-hide-deaf.md), by reading. The case then showed it.

**Shows:** 21 batteries give a dispatch in full, beside 30 heat pumps that only report, every 5 s. One battery's meter refreshes once a second. The region is `not_following` for good.
0.5.0 is right, since it carries nothing. It raises the same false alarm beside quick meters that only report.

**Promise:** `docs/operate/runbook.md`: the mark means that the region gives the grid little.

**Cause:** once any slow meter of the region offers reserve, `is_not_following` counts all carried readings against it.

A window's totals don't say how many of its carried readings follow, or are of devices that could. Leaving them all out hid a region that truly didn't follow, which is worse than a false alarm.

**Fix:** the mark no longer counts readings. It compares the headroom that holds a command with the headroom that is idle, by the feeders' loads. Those have each device once, however slow its meter, and a device that only reports has no headroom.
Devices that overrule count as idle, by their share of the devices, since a load has only their number. Devices that report a fault now count on neither side.

**Tests:** the case of this name, and `a_region_follows_by_its_watts_and_not_by_its_readings`.
