# reconnect-misses-revisions

**Fixed.** Found by an outside test of 0.6.0.

**Showed:** a client of the live stream was away for 90 s, while a backlog of nearly 10 minutes' age was acked. Its new stream named none of those 10 windows, so it kept 50 readings of 100 for good.

**Cause:** a stream's first event named the last 11 minutes, which covers an absence of a few seconds. An aggregator can't know how long a client was away.

| Option | Verdict |
|---|---|
| Name all time | Right, but a program that reads what is named would read months at each start |
| The client says where it was, in `Last-Event-ID` | Exact for any absence, and browsers do it unasked. Alone, it leaves [other programs wrong](new-stream-hides-revisions.md) |
| **That, and without the header 10 minutes more** | Chosen |

**Cost:** a client that sends no header reads 21 minutes at its start instead of 11. If it was away [for over 10 minutes](stream-without-id-misses-long-absence.md), it must read back to 11 minutes before its last event by itself, as the follower does.

**Tests:** the case of this name, and `resumed-stream-names-long-absence`.
