# one-claim-takes-region

Found by a tester of the clients, in 0.5.0.

**Wrong power.** 39 sound batteries of 3 kW on two feeders have sold 50 kW of FCR-N. One more states its 2 kW as 2,000,000. The frequency falls to 49.89 Hz.
Expected: 50 kW. Got: 2.9 kW after 30 s. The feeder that has only sound devices gives 1.4 kW, and 25 kW in the control. 3 of 3 runs.

Breaks products.md: a region "gives just the megawatts that you have sold". control.md confines such a device's harm to "its own feeder".

Cause: the same unbounded claim. `order_for` in `controller/src/steering/mod.rs` divides the region's watts by all claimed headroom, even what its feeder could never carry.

**Fix:** a claim [beyond belief](../belief.md) gets no ticket, so its device neither counts nor pushes.

**Test:** the case, and `a_claim_beyond_belief_gets_no_ticket_until_the_limit_allows_for_it`.
