# dead-connection-holds-stop

**Fixed.** A firewall lost its state just before an IEC 104 stop, which then took 15 s. One was never confirmed, with the false cause "other orders on the same subject kept coming first".

**Cause:** the request took a dead connection from the pool, and the pulse a living one.

**Fix:** an order has connections of its own, and the kernel probes every connection. See [what lies between](../between-client-and-aggregator.md).

**Test:** the case `dead-connection-holds-stop`, and `api/tests/between.rs`.
