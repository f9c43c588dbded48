# outgoing-block-keeps-device-from-tunnel

**Fixed.** Found by a tester of the clients, in 0.5.0.

**No control.** A battery behind the agent follows a setpoint. The home's firewall begins to drop outgoing UDP, while commands still come in.
Expected: it turns to the tunnel, and loses about 1 s, as when both ways are blocked. Got: it is on its default for 45 or 46 of the next 115 s. 3 of 3 runs.

Breaks deployment.md: "turn to a tunnel after 2 s without an answer".

Cause: `Fallback::on_received` takes each command for an answer to the hellos. So the ticket runs out after 60 s, and the lane waits for the subscription's 100 s. protocol.md and `examples/uplink.py` have the same rule.

**Fix:** only an ack or a welcome proves a way. See [tunnel-lanes](../tunnel-lanes.md).

**Test:** `audit/cases/homes/outgoing_block_keeps_device_from_tunnel.py`.
