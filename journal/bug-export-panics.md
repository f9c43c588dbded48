# `export windows` aborted if a feeder was enrolled meanwhile

**Found by** a review of the answers, in 0.3.0.

**Shown.** An index out of bounds, and a hidden `.partial` file left behind.

**Cause.** The export asked for all feeders, and looked each up in the roster that it had fetched before.

**Fix.** It drops windows and gaps of feeders and regions that are not in its selection. It fetches the roster after the time, so the selection has every feeder of the range.

**Test.** `a_feeder_that_is_enrolled_meanwhile_is_left_out` in `tests/export.rs`. It was not run on the old code; the case that showed the bug was.

**Cost.** None.
