# revoked-device-obeys-on-detour

**Found by** a tester of devices and clients.

**Showed:** a device that was moved and then revoked while it was offline obeyed commands for 30 s after its return.

**Cause:** it is welcomed to its former seat, to hand in its readings. That welcome named the seat's region.

**Fix:** it names region 65535, for which there are no commands. Existing firmware then forgets its order.

**Test:** `a_device_is_welcomed_to_a_former_seat_only_while_a_gateway_asks_for_that`.

**Left:** for those seconds, a moved device that is still enrolled takes its former feeder's limit. A welcome has one seat for both purposes.
