# held-event-lags-beside-differing-copies

**Open. Found by** reading, with the fix of [current-window-lags-unmarked](current-window-lags-unmarked.md). It has not been shown.

**Shows:** while a feeder's copies differ, its gateway may withhold a window's totals for 1 s before it names that window. That uses up the promised 1.2 s. An answer is marked for its age only beyond 0.8 s, so the two can add up to 2 s.

**Weighed, and not built:** marking by `RegionView::acks_counted_to`, which has both. It is one time for a whole region, so a region's sound feeders would be marked whenever one gateway compares copies and an answer takes 0.1 s.
A fix needs that time for each feeder, in the owners' answers, or gateways that name withheld windows sooner.

It has no test.
