# routes-keep-device-from-tunnel

**Fixed.** Found by a tester of the clients, in 0.5.0.

**Broken promise.** A home's UDP is blocked to its own gateway alone, as by a firewall that lacks that address. A tunnel runs.
Expected: the agent reports through the tunnel, as it does if all three gateways are blocked. Got: it is still `silent` after 68 s. By protocol.md it drops readings after 10 minutes, which was not waited for. 3 of 3 runs.

Breaks deployment.md: "The agent and the Python device turn to a tunnel after 2 s without an answer".

Cause: `Fallback::on_received` in `device/src/fallback.rs` takes any datagram as an answer. The fallback gateway answers each join with a route, which names the blocked gateway.

**Fix:** only an ack or a welcome proves a way. See [tunnel-lanes](../tunnel-lanes.md).

**Test:** `audit/cases/homes/routes_keep_device_from_tunnel.py`.
