# revoked-device-obeys-beside-dead-relay

**Found by** a tester of devices and clients, by reading. Another showed it behind a concentrator. There it now stops within 5 s.

**Showed:** with one of its two relays dead, a revoked device obeyed for up to 100 s, until its bounds on the servers' clocks had grown too loose.

**Cause:** it stopped only once both relays had turned it away, and it is told of no successor to the dead one.

**Fix:** two such answers in a row from any relay are enough, if its gateway refuses it too or is silent. One relay's old roster still takes nothing from a device whose readings are saved.
Firmware needs the new rule of [protocol.md](../../docs/protocol.md).

**Tests:** `one_relay_is_enough_for_that_only_while_no_gateway_saves_its_readings`, and its like in `examples/test_device.py`.

**Also:** on links of under 1 ms, the example device stated a round trip of 0, which means that it has had no welcome since its boot. It now states at least 1.
