# cut-off-gateway-refuses-reinstated

**Found by** a tester of the core, from a lead.

**Showed:** eight running devices were revoked. Their gateway was then cut off from the other nodes, and they were reinstated. That gateway refused 8 readings of the new enrolment's first 1.1 s as `not_enrolled`, and 16 when its whole site was cut off.
A device drops a refused reading, so these were never saved. None had been acked. Without the cut, none is refused.

**Promise:** protocol.md: a valid reading that is resent within 10 minutes is saved, and `not_enrolled` is for a device that was not enrolled in the reading's window.

**Cause:** `Misseated::decide` in `gateway/src/intake/seats/misseated.rs` refuses by the histories of its last roster, or by the seat's ended term once no coordinator has answered for a second.
Taking a reading needs a roster that is confirmed for its window, but refusing one doesn't. Gateways get notice only of seats that end. It lasts until the device's next welcome, and one that was turned away greets every 3.2 s.

**Fix:** a refusal needs the device's seats from a coordinator, and a majority's word that no enrolment counts by the reading's window. Otherwise the reading gets no verdict, and its device keeps it.
The copy's word won't do, since it has notice only of seats that end.

**Cost:** while most coordinators are out of a gateway's reach, a revoked device is not told why it gets no acks. It still gives up its tickets when a relay turns it away.

**Tests:** the case `cut-off-gateway-refuses-reinstated`, and `a_revoked_device_that_may_have_been_reinstated_keeps_its_readings`.
