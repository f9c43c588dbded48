# twins-get-each-others-acks-at-concentrator

**Found by** a tester of devices and clients.

**Showed:** with pairs of devices that share an id behind a concentrator that stalled for 3 s, 1% of the acked readings were not saved.

**Cause:** after the stall, a seat went to whichever link named it first. That one then got the acks that were on their way to the other.

**Fix:** a concentrator has two ports towards the gateways. A seat that passes to another link takes the other port, and an ack counts only on its seat's present port.

**Test:** `an_ack_for_a_seats_former_link_does_not_reach_the_next`.

**Cost:** one more socket. Readings on the two ports don't share datagrams.

**Left:** three devices with one id, and an ack that is held up across two changes of link, so for over 2 s.

**Ended by [protocol 3](../protocol-3.md):** an ack has the fingerprint of the values that it covers, so it settles nothing in a device that it was not meant for, however it got there. `an_ack_for_the_reading_of_a_twin_settles_nothing` shows that. The second port is gone.
