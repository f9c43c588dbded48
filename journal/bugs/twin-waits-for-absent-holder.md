# twin-waits-for-absent-holder

**Left at first** for an absent owner. A seat no longer waits for a gateway that was only the present owner's copy, which can have nothing that the owner lacks:
`a_twin_does_not_wait_for_a_gateway_that_was_only_its_copy` in `rig/deterministic/tests/twins.rs`. The ways out below were worked out, and none was built.

**Found by** the deterministic simulation, once it drew twins.

**Showed:** a gateway stayed away, and readings of a device with a twin were not acked. They expire if it stays away beyond the horizon. Gateways count them in `shed_uncompared`.

**Cause:** it is the price of [two-readings-one-slot](two-readings-one-slot.md). A seat that is known to have rivals gets no free slot of a former holder's time until that gateway has
handed over or is removed, since it may have the twin's reading for the slot.

**Why it stays:** the absent gateway may or may not have written the twin's reading, and nobody else can tell which. So the choice is to wait, or to risk that sealing drops an acked reading for one that never was.

| Way out | Why not |
|---|---|
| Take the slot | It turns readings that were never acked, and are counted as shed, into a possible loss of acked ones |
| Write such a seat's readings on the copy first | It covers only the time after the twin was found, and fails after a blackout. It would have to be done for every reading |
| Serve only one of the two devices | A gateway tells them apart only by address, which a concentrator or a NAT hides |

**Remedy:** bring the gateway back, or remove it, within 10 minutes.

**Test:** `known_twin_waits_for_absent_holder`.

## Ended in 0.5

Taking the slot costs nothing once [both readings are kept](../keep-both.md), so nothing waits. The known test now passes, as `a_twin_waits_for_no_gateway_that_stays_away`.
