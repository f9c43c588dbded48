# `export windows` aborted if a feeder was enrolled meanwhile

**Found by** a review of the answers, in 0.3.0.

**Shown.** An index out of bounds, and a hidden `.partial` file left behind.

**Cause.** The export asked for all feeders, and looked each up in the roster that it had fetched before.

**Fix.** It drops windows and gaps of feeders and regions that are not in its selection. It fetches the roster after the time, so the selection has every feeder of the range.

**Test.** `a_feeder_that_is_enrolled_while_it_waits_has_its_row` in `tests/export.rs`, which has replaced the first. That one was not run on the old code; the case that showed the bug was.

**Cost.** None.
