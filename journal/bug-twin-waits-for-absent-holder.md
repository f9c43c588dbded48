# twin-waits-for-absent-holder

**Open.** No fix was tried.

**Found by** the deterministic simulation, once it drew twins.

**Showed:** a gateway stayed away, and readings of a device with a twin were not acked. They expire if it stays away beyond the horizon. Gateways count them in `shed_uncompared`.

**Cause:** it is the price of [two-readings-one-slot](bug-two-readings-one-slot.md). A seat that is known to have rivals gets no free slot of a former holder's time until that gateway has
handed over or is removed, since it may have the twin's reading for the slot.

**Remedy:** bring the gateway back, or remove it, within 10 minutes.

**Test:** `known_twin_waits_for_absent_holder`.
