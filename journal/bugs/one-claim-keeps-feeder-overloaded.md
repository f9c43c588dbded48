# one-claim-keeps-feeder-overloaded

Found by a tester of the clients, in 0.5.0.

**Wrong power.** 20 homes draw 40 kW on a feeder of 30 kW. 19 sound batteries could shed 57 kW. The 20th states its 2 kW of headroom as 2,000,000.
Expected: the overload ends in about 2 s. Got: 38.3 kW after 10 s and 38.0 kW after 60 s, where the control has 29 kW. 3 of 3 runs.

Breaks control.md, Tolerances: "An overload ends, or has the full order, 2 s after the loads show it". threat-model.md admits only that false headroom "takes room under the feeder's limit".

Cause: `count` in `relay/src/census/register.rs` adds any claim up to 16.7 MW. `set_bounds` divides the excess by that sum, so the relief order is nearly 0.

**Fix:** a claim [beyond belief](../belief.md) gets no ticket, so its device neither counts nor pushes.

**Test:** the case, and `a_claim_beyond_belief_gets_no_ticket_until_the_limit_allows_for_it`.
