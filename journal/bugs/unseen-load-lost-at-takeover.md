# unseen-load-lost-at-takeover

**Found by** a tester of the core, in the fix of [unseen-offline-load-is-forgotten](unseen-offline-load-is-forgotten.md).

**Shows:** a site of 8 kW has reached only relays, and goes offline. Its feeder's limit of 20 kW allows for it. A setpoint then pushes the feeder to 137%, if no loads have come for 30 s, and a standby takes over that has restarted meanwhile.

**Promise:** control.md, "for 10 minutes it counts what the device last drew", and another controller "goes on without a step".

**Cause:** without loads, `Feeder::demand_w` goes by `Uncounted::demand_w`, which gets `unseen` only with a load. The holder sends its last load before `Unseen`, and the standby doesn't take that load twice.

**Fix:** the holder's word goes into that sum at once. A [restart of all controllers](unseen-load-lost-with-controllers.md) still loses it.

**Test:** `also_for_a_holder_that_started_after_the_last_load`. It failed without the fix once the model sent the two messages in the real order. The tester's case passed too, and was too long to keep.
