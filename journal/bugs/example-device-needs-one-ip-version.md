# example-device-needs-one-ip-version

**Found by** a tester of devices and clients.

**Showed:** `examples/device.py` had no reading acked if relays and gateways had different versions of IP.

**Cause:** its socket took the version of the first relay.

**Fix:** it uses one socket for both, where the machine has IPv6. The protocol's page says that firmware must.

**Test:** the example's tests reach their IPv4 cluster through that socket. No test in CI has mixed addresses.
