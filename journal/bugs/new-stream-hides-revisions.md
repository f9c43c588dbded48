# new-stream-hides-revisions

**Fixed.** Found by [the outside check of 0.6](../checks-of-0.6-power.md), before the release.

**Showed:** a client's aggregator died, and the client opened a live stream at another. A backlog then revised windows that the client had from its first stream. The new stream neither carried nor named them.
In one run, 73 of 1,852 windows stayed short and unmarked. Streams that stayed connected omitted none, also through the death of a region's owner.

**Cause:** [`revised`](backlog-passes-in-silence.md) began at the stream's first window. An aggregator can't tell a new client from one that returns.

| Option | Verdict |
|---|---|
| The client reads the last 10 minutes again when it reconnects | Not enough: the backlog may come minutes later |
| The client says what it has, in `Last-Event-ID` | Every program would have to learn that, or stay wrong in silence |
| **Every stream names the revisions of all windows that can still change** | Chosen. A client that wants no earlier windows cuts the range, which is one comparison |

So a stream's first event names the last 10 minutes, which also covers the time between two streams.

**Test:** the case `new-stream-hides-revisions`. Without the fix, 15 of 15 last revisions went unnamed.
