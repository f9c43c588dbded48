# live-streams-take-gigabytes

**Open. Found by** an outside test of 0.6.0.

**Shows:** the 64 allowed streams of 2,400 feeders stall for 8 s. The aggregator grows from about 65 MiB to between 1,060 and 2,025, in four runs, and to 2,992 on two busy cores. The manual allows 256 MiB for replies.

**Cause:** each stream's next event has all that it has missed, and is made before any memory is reserved.

**Tried, and not kept:** a stream that is over two windows behind first reserves 10 s of its rows, from the budget that pages use. The aggregator then grew from 72 to 694 MiB in one run, where the case allows 512 more.
It also makes pages wait behind up to 64 streams, which was not measured, and leaves events that backlogs swell unreserved. One event can be 120,000 rows, so the likely fix is to cap an event, and catch up over several.

**Test:** the case `live-streams-take-gigabytes`.
