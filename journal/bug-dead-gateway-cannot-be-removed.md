# dead-gateway-cannot-be-removed

**Found by** a tester of the operator's tools.

**Showed:** two gateways shared a machine, and the third died. Its removal waited for good, and gave no reason.

**Cause:** the two are never a pair while the map has another machine, so the third's feeders had nowhere to go.

**Fix:** such a drain is refused at once, and says to add a gateway on another machine. Letting it through would ack readings that are on one machine.

**Test:** `a_drain_that_would_leave_every_gateway_on_one_machine_is_refused_with_its_cause`.
