# open-stream-misses-revisions

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** the aggregators were cut off from the gateways for 90 s, while a backlog of nearly 10 minutes' age was acked. An open live stream neither carried nor named any of its 10 windows, so a client kept 50 readings of 100 for good.

**Cause:** `revised` ended 11 minutes before now, and knew only of what gateways publish. Those windows had left the ledgers, and were counted from disk.

**Fix:** a stream keeps [what could still change](../the-horizon.md) when its region's owner last heard all gateways. Once it hears them again, the stream names what they have settled meanwhile.

**Test:** the case of this name.
