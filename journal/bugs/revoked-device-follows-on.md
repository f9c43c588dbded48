# revoked-device-follows-on

**Open.** The manual listed it as a limit.

**Shows:** a device is revoked while its gateways hear no other node. It still followed a setpoint 30 s later, although both its relays knew. Its ticket lasts for up to 120 s.

**Cause:** a device that is turned away drops its tickets [only if its gateway refuses it too, or is silent](revoked-device-obeys-beside-dead-relay.md).

**Test:** the case `revoked-device-follows-on`.
