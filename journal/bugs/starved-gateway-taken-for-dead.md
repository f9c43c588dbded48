# starved-gateway-taken-for-dead

**Fixed. Found by** tracing [worst-day-collapses](worst-day-collapses.md) on crowded cores.

**Showed:** `worst-day-eighth` kills one gateway, but gateways were marked as down 17 times, and 14 times with 0.5.0. Many were back within 100 ms. Each time some 40 feeders moved, to gateways that were as short of time.

**Cause:** heartbeats came from the main thread, which a busy core serves last. Under a flood, that thread was also over 3 s late with a report or a map, which counted as a broken link.

**Fix:** another thread repeats the last heartbeat when the next is late. While most gateways are over 80% busy, those repeats count, and a busy gateway's reports may stand still for 15 s instead of 3.
With room elsewhere, a late gateway loses its feeders as before.

**Cost:** in such an overload, a main thread that hangs or a cut of TCP alone is noticed after 15 s. A dead, paused or wholly cut off gateway is replaced as soon as before.

**Wrong guesses:** that the heartbeats were all of it. In [a flood](tenfold-devices-stall-gateway.md), gateways still went down every few seconds, and up to 4,700 feeders moved each time. With the longer wait none did.
And that repeats could always count, which let [a crawling gateway keep its feeders](crawling-gateway-keeps-feeders.md).

**Tests:** two in `crates/coordinator/tests/machine/symptoms.rs`, which end in `if_the_others_have_no_time`. Both were written after the fix.
`worst-day-eighth` must now ack every reading. It [did so three times](../cost-of-the-fixes.md#recovery), but so did 0.5.0 on that machine.
