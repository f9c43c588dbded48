# loss-keeps-neighbour-unfinal

**Open. Found by** a tester of the core, in a record of random losses and power cuts.

**Shows:** one feeder loses both logs. Another feeder of its region loses nothing, and its windows of that time are neither `stale` nor ever `final`. In another region they become `final`.

**Promise:** api.md said that a window becomes `final` after 18 to 28 minutes, unless "some of its readings are lost". It now says that a loss anywhere in the region prevents it. No answer is wrong, so this is a limit.

**Cause:** a stored row has one grade for its region. `aggregator/src/history/recount.rs`, `grade_rows`, names the feeders that are sound, but not those that are final.
[sound-feeders-stale-for-good](sound-feeders-stale-for-good.md) has this as a cost.

**Considered, and not built:**

- Calling a sound feeder `final` when it is read, by the catalogue. Its stored totals may be from a count before the period was closed, so a `final` window could change.
- A second set of feeders in each row. That is the right fix. It changes the history's format, `Row::merge`, the summaries by which two owners even out, and when a chunk is counted again.

The windows are whole, and only lack the mark.

**Test:** the case `loss-keeps-neighbour-unfinal`.
