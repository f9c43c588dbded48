# tenfold-devices-stall-gateway

**Open.** Found by a tester of control, in 0.5.0.

**Hang.** Part of the known issue `worst-day-collapses`. Three gateways on one core serve 400,000 devices, all acked within 1 s. `nordlicht load` then sends for 10 million, and goes back to 400,000.
Expected the gateways to recover. Got 2 to 19% acked within 1 s in the next three measurements, and in the last 1.1 to 1.3 million acks a second of 2 million.

Promise: audit/promises.md, "An overloaded gateway keeps acking, and recovers unaided".

Cause, as in journal/rest-before-backlog.md: `gateway/src/live/latest.rs`, `load`, walks every silent seat ten times a second for 10 minutes.

**Test:** `audit/cases/control/tenfold_devices_stall_gateway.py`.
