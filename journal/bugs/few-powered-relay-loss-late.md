# few-powered-relay-loss-late

**Open. Found by** `audit/scenarios/relays-few-powered.toml`, in a valid run of [the final check](../final-check-of-0.6.md).

**Shows:** a step took 398 ms when one relay died 0.5 s after the other had returned, while 14,000 of 16,000 devices were off. All 2,000 running devices were late, with a median of 364 ms. The other eight steps took under 80 ms.
Its large twin in `audit/scenarios/large`, with 800,000 devices on 16 cores, took 475 ms at the same step. So neither chance nor a lack of cores explains it.

**Cause:** not traced. [second-relay-loss-late](second-relay-loss-late.md) took 351 ms at the same step of this drill, so its fix may not cover a region whose devices have mostly just gone off.

It has no test in CI. `audit/run` plays the drill.
