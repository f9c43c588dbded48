# skipped-step-ends-control

**Found by** a tester of the keys. It remained of [old-key-holder-keeps-region](old-key-holder-keeps-region.md).

**Showed:** no controller gets step 2 of `rotate command`, and the relays get step 3. None of 8 devices was commanded.

**Cause:** a relay handed out a list that withdraws a key although every controller still signed with it. So the old key was destroyed before the new one was proven.

**Fix:** controllers tell the relays their public key with each report. A relay hands out its list once any has named a key of it. Until then `status --wait` names the relay.

**Weighed:** only waiting until the relay has carried a command under the new key. That needs no message, but a stolen controller that keeps its lease could then put off the withdrawal for good.

**Wrong guess:** that an upgrade takes the controllers first. Its order is free, and controllers of 0.5.0 name no key, so the first form would have blocked it. [A command's signature](paused-relay-hands-out-held-list.md) now counts too.

**Cost:** a relay hands out no list until it has heard a controller.

**Test:** the case `skipped-step-ends-control`, which fails at ef7695e7.
