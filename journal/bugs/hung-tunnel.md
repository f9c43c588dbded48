# hung-tunnel

**Fixed.** Found by a tester of the agent, in 0.5.0.

**No control.** The home's UDP is blocked, and the cluster has two tunnels. The one in use gets SIGSTOP.
Expected a move to the other, which takes under 8 s if the first is killed. After 75 s the device was still `silent`, and not steered. 3 of 3 runs.

It breaks docs/protocol.md: "give a connection up when it has stalled for 5 s", and ARCHITECTURE.md: "Its devices call the next".

Cause: `Dialler::carry` in crates/tunnel/src/client.rs has no limit on the wait for an answer. It relies on `TCP_USER_TIMEOUT`, but the hung tunnel's kernel still acks.

**Fix:** a connection ends once nothing but routes has come for 5 s after a frame that asks, and the lane calls the next tunnel. See [tunnel-lanes](../tunnel-lanes.md).

**Test:** `audit/cases/homes/hung_tunnel.py`.
