# few-powered-relay-loss-late

**Fixed. Found by** `audit/scenarios/relays-few-powered.toml`, in a valid run of [the final check](../final-check-of-0.6.md).

**Showed:** a step took 398 ms when one relay died 0.5 s after the other had returned, while 14,000 of 16,000 devices were off. All 2,000 running devices were late, with a median of 364 ms. The other eight steps took under 80 ms.
Its large twin in `audit/scenarios/large`, with 800,000 devices on 16 cores, took 475 ms at the same step. So neither chance nor a lack of cores explains it.

**Cause, by reading:** the fix of [second-relay-loss-late](second-relay-loss-late.md) lists the returned relay's voters from memory. That included the seven in eight which had gone off, and they counted as missing until the next schedule.

**Fix:** it lists only those that were present when their relay fell silent. The step then took 74 ms, in one run, together with [the estimator's other changes](../who-is-still-there.md).

**Test:** the drill, which `audit/run` plays. Its large twin has not been played again.
