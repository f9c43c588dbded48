# healthy-aggregator-takes-no-stop

**Fixed.** An aggregator that reached every node but the coordinators answered `/healthz` with 200. Behind HAProxy, 4 of 4 stops failed.

**Cause:** `/healthz` asked only about tokens, and clients tried an address once.

**Fix:** it fails while another aggregator takes orders, and clients send an order again. See [what lies between](../between-client-and-aggregator.md).

**Test:** the case `healthy-aggregator-takes-no-stop`, and `api/tests/between.rs`.
