# dead-relay-counts-off-devices

**Found by** a tester of devices and clients, from a lead.

**Showed:** 20 of 60 batteries were off, and all of those had voted through one relay. Once that relay was killed, a dispatch gave 67% until it was replaced.

**Cause:** each voter of the surviving relay stood for two, so the controller took the devices that were off for unheard ones that obey.

**Fix:** a dead relay's voters count as they last did. Only a change among the other relay's voters counts double.

**Test:** `a_relays_death_does_not_change_the_count_of_running_meters`, and the tester's case.

**Left:** a controller that starts while the relay is dead still counts each voter twice.
