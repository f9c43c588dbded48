# batches-keep-device-in-tunnel

**Fixed.** Found by a tester of the clients, in 0.5.0.

**Broken promise.** Live batches are on. A home's UDP is blocked until the agent uses the tunnel, and is then let through.
Expected: it goes back, as it does within 30 s without batches. Got: it is still in the tunnel after 90 s. 3 of 3 runs.

Breaks deployment.md: devices "go back when UDP works".

Cause: `Fallback::tunnels` in `device/src/fallback.rs` tries UDP only with a reading, a batch or a hello. A steady device sends only `Kind::LiveBatch`.

**Fix:** a live batch asks for an answer like any reading, in the library and in the Python device.

**Test:** `audit/cases/homes/batches_keep_device_in_tunnel.py`.
