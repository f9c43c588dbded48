# A range with `from` equal to `to` gave a window

**Found by** a tester of the clients.

**Cause.** The start was rounded down and the end up.

**Fix.** An empty range gives an empty page, at every step.

**Test.** `an_empty_range_overlaps_no_window`.
