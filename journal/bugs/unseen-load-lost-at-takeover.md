# unseen-load-lost-at-takeover

**Found by** a tester of the core, in the fix of [unseen-offline-load-is-forgotten](unseen-offline-load-is-forgotten.md).

**Shows:** a site of 8 kW has reached only relays, and goes offline. Its feeder's limit of 20 kW allows for it. A setpoint then pushes the feeder to 137% in two cases:

- No loads have come for 30 s, and a standby takes over that has restarted meanwhile. It ends when loads come again.
- Both controllers restart at once. It stays, although the relays and the gateways have run on.

**Promise:** control.md, "for 10 minutes it counts what the device last drew", and another controller "goes on without a step".

**Cause,** from reading: without loads, `Feeder::demand_w` goes by `Uncounted::demand_w`, which gets `unseen` only with a load. The holder sends its last load before `Unseen`, and the standby doesn't take that load twice.
In the second case, only the controllers had the figure.

**Tests:** the cases `unseen-load-lost-at-takeover` and `unseen-load-lost-with-controllers`.
