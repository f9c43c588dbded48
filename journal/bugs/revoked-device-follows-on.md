# revoked-device-follows-on

The manual listed it as a limit.

**Shows:** a device is revoked while its gateways hear no other node. It still followed a setpoint 30 s later, although both its relays knew. Its ticket lasts for up to 120 s.

**Cause:** a device that is turned away drops its tickets [only if its gateway refuses it too, or is silent](revoked-device-obeys-beside-dead-relay.md).

**Fix:** it also drops them once both of its relays have turned it away, as firmware of 0.4 did. That is within one greeting and 3 s: 23 s, or 43 s on a long ticket.
One relay's word against a gateway that saves the readings still takes nothing away, since either may have the old roster.

**Cost:** it needs new firmware. A command names tickets by ranges, so no server can take back a single one.

**Tests:** `a_device_that_both_relays_turn_away_stops_obeying` has its 23 s again. Also one in `examples/test_device.py`, and the case `revoked-device-follows-on`.
