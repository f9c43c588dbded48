# lost-detour-strands-backlog

**Found by** a tester of devices and clients.

**Showed:** a device on its newest seat got verdict 5 for its older readings, and then reached no relay for 40 s. Or the gateways reached no relay for 10 s. It never sent those readings again, though all faults had ended.

**Cause:** a gateway tells the relays the former seat once for each verdict, and they keep it for 25 s. Firmware sent such a reading again only after a change of seat.

**Fix:** if a welcome names the seat that it has, a device sends its oldest reading again if that has verdict 5. The rule is in the protocol, the library and the example.

**Tests:** `sends_a_moved_reading_again_after_a_welcome_that_names_no_other_seat`, and its like in `examples/test_device.py`.

**Not built:** a gateway that repeats the detour. It can't see that the device has taken it, and would undo the former seat's gateway, which ends it.

**Left:** firmware without the rule. That of 0.3 leaves a seat only after a verdict, so it gets there only if it was moved twice or has booted around a move, and the detour is then lost too.
