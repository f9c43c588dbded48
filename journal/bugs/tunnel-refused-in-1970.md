# tunnel-refused-in-1970

Found by a tester of the clients, in 0.5.0.

**No control.** `examples/device.py` runs on a computer whose date is 1970. It reports by UDP. Then UDP is blocked.
Expected: it turns to the tunnel, as with the right date. Got: it is still `silent` after 40 s. A home that blocks UDP blocks NTP too. 3 of 3 runs.

Breaks protocol.md: a device "needs no wall clock".

Cause: `authority` in `runtime/src/provision/certificates.rs` keeps the default start of 1975, and only `server` sets 1970. OpenSSL checks the authority's dates too.

**Fix:** authorities are valid from 1970, as the servers' certificates were. Their keys and names are the same, so key files that were printed earlier work as before.

**Test:** the case `tunnel-refused-in-1970`.
