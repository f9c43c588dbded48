# dead-relay-keeps-device-in-tunnel

**Fixed.** Found by a tester of the tunnels. It is older than [the lanes' present rule](../tunnel-lanes.md).

**Shows:** a home's UDP works again while the first of its two relays is dead. After 60 s the agent is still in the tunnel. The Python device stays there too. Both go on reporting, and the agent follows its order.
If the second relay is dead instead, the agent goes back.

**Promise:** devices "go back when UDP works" (`docs/operate/deployment.md`).

**Cause:** `Fallback::tunnels` tries UDP with one frame. A greeting is two hellos in a fixed order, so the trial always goes to the same relay. `docs/protocol.md` and `examples/uplink.py` have the same rule.

**Fix:** a trial of the same relay waits twice as long, so the other relay gets the next one.

**Test:** `audit/cases/homes/dead_relay_keeps_device_in_tunnel.py`.
