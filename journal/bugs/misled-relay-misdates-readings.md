# misled-relay-misdates-readings

**Open. Found by** an outside test of 0.6.0, as a lead.

**Shows:** a relay restarted behind a delay of 0.45 s in one direction. It set the clocks of up to 29 of 40 devices 230 ms wrong, so their readings were misdated, without a mark. No device reverted.

**Cause:** a node's first cluster time is the middle of a round trip. [The bounds on that time](../time-bounds.md) let nodes compare their times safely, but a welcome gives a device one time, and no end of the range is safe for a date.

It has no test.
