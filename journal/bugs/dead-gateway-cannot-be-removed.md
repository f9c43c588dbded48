# dead-gateway-cannot-be-removed

**Found by** a tester of the operator's tools.

**Showed:** two gateways shared a machine, and the third died. Its removal waited for good, and gave no reason.

**Cause:** the two are never a pair while the map has another machine, so the third's feeders had nowhere to go.

**Fix:** such a drain is refused at once, and says to add a gateway on another machine. Letting it through would ack readings that are on one machine.

A review of the fix found that it also refused a gateway that had been added by mistake, and had nothing (`mistaken-gateway-cannot-be-removed`). That one may go.

**Tests:** `a_gateway_that_was_added_by_mistake_on_another_machine_can_go_again`, `a_drain_that_would_leave_every_gateway_on_one_machine_is_refused_with_its_cause`.
