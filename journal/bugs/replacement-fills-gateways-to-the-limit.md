# replacement-fills-gateways-to-the-limit

**Found by** a tester of the fix of [replacing-a-gateway-deletes-history](replacing-a-gateway-deletes-history.md).

**Showed:** with `readings_bytes` and no archive, three gateways were a tenth under the limit, and one was replaced by an empty one. Repair filled the other two to the limit, and the new one to about 60%.
The next sealed period passed the limit, and retention deleted the oldest: 112 acked readings. That happened in 2 of 4 runs.

**Cause:** repair told targets apart only by how far a file would take them over the limit. Below it, their load decided. And the new gateway had not yet said that it had room.

**Fix:** above half the limit, the emptiest gateway comes first. Repair waits up to 10 s for an emptier one that has yet to say that it has room, and counts the bytes anew when a gateway has started (`coordinator/src/history/room.rs`).

**Test:** `a_replacement_leaves_the_other_gateways_their_room_for_the_next_period`, and `repair_does_not_wait_long_for_an_emptier_gateway_that_takes_nothing`.

**Cost:** those 10 s, and among fuller gateways a repair has one target at a time.
