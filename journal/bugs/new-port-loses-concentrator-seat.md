# new-port-loses-concentrator-seat

**Fixed. Found by** an outside test of 0.6.0.

**Showed:** after the gateways had been down for 13 s, none of 40 devices behind a concentrator got an ack again. They had changed the port of their readings, as the protocol's page asks.

**Cause:** their votes kept naming the seat from the old port. So the concentrator took the readings for a second device's, and dropped them.

**Fix:** a vote claims no seat. The claim only decides where acks go, and nothing answers a vote. A second device with one id is still kept out by its readings and hellos.

**Tests:** `votes_from_a_devices_old_port_do_not_keep_its_seat_from_the_new_one`, and the case.
