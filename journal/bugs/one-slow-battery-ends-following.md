# one-slow-battery-ends-following

**Open. Found by** a tester of the fix of [carried-followers-hide-deaf](carried-followers-hide-deaf.md), by reading. No build with that fix has played the case.

**Shows:** 21 batteries give a dispatch in full, beside 30 heat pumps that only report, every 5 s. One battery's meter refreshes once a second. The region is `not_following` for good.
That was seen on the build before the fix of [carried-meters-end-following](carried-meters-end-following.md). The build between the two fixes is right, and so is 0.5.0.

**Promise:** `docs/operate/runbook.md`: the mark means that the region gives the grid little.

**Cause:** once any slow meter of the region offers reserve, `is_not_following` counts all carried readings against it.

**Test:** the case of this name.
