# revoked-device-obeys-on-detour

**Found by** a tester of devices and clients.

**Showed:** a device that was moved and then revoked while it was offline obeyed commands for 30 s after its return.

**Cause:** it is welcomed to its former seat, to hand in its readings. That welcome named the seat's region.

**Fix:** it names region 65535, for which there are no commands. Existing firmware then forgets its order.

**Test:** `a_device_is_welcomed_to_a_former_seat_only_while_a_gateway_asks_for_that`.

**A moved device that is still enrolled** took its former feeder's limit for up to 27 s, since a welcome had one feeder for both the readings and the commands. Two bytes that were zero now tell
the two apart. Test: `on_a_former_seat_it_takes_the_commands_and_the_limit_of_the_feeder_that_it_is_on`.

**Left:** firmware of 0.3 ignores those bytes. A relay could only take all its commands away, also where neither feeder is limited, which is nearly always.
