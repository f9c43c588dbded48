# live-streams-take-gigabytes

**Open. Found by** an outside test of 0.6.0.

**Shows:** the 64 allowed streams of 2,400 feeders stall for 8 s. The aggregator grows from about 65 MiB to between 1,060 and 2,025, in four runs. The manual allows 256 MiB for replies.

**Cause:** each stream's next event has all that it has missed, and is made before any memory is reserved.

**Test:** the case `live-streams-take-gigabytes`.
