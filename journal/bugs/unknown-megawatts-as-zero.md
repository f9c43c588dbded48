# Unknown megawatts were shown as 0

**Found by** a review of the answers and a trial of the console in a browser, in 0.3.0.

**Shown.** After gateways had stalled, windows had full coverage, no mark and 0 W, and the report said "No power was asked for". A minute's `asked_w` ignored the time without a command. The report timed responses whose start it had not seen, and a new region hid the events of the others.

**Cause.** A balance of no device was shown like any other, and `partial` follows the readings, which come late, not the headroom, which doesn't.

**Fix.** Megawatts are null where no headroom was known. `headroom_partial` marks under 90%, also for a long window of which parts are unknown. It follows from `headroom_coverage`, so it takes no room in postcard, and clients of 0.3 still read those replies.
`asked_w` is the mean over all windows with a balance. The report counts partial windows, marks an event whose start or end it didn't see, gives times only from a start that it saw, and says "No power" only of a time that it saw whole. Its sum of regions adds up what is known, and is marked like a region.

**Tests.** The aggregator's `power::they_are_unknown_for_silent_devices_and_for_a_time_without_aggregators`, which demanded 0 before, and the tests in `export/src/report/{events,page,series}.rs`. These were not run on the old code.

**Cost.** A region whose devices send no headroom has null megawatts, and is always `headroom_partial`.
