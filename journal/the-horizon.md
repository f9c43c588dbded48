# What can still change

**The problem.** A device may send a reading for 10 minutes, and aggregators took that horizon, or a little more, as a fixed distance from now. That is wrong in two ways.
A reading is admitted by its age, but acked after its commit, up to 50 s later. And an aggregator or a client that has heard nothing for a while lags by that while.
[Old minutes](bugs/old-minute-lacks-acked-readings.md), [slow commits](bugs/slow-commit-escapes-stale-mark.md), [open streams](bugs/open-stream-misses-revisions.md) and [new ones](bugs/reconnect-misses-revisions.md) all came of it.

**The rule.** A gateway acks nothing before `settled_before` of its own time. So what can still change begins at `settled_before` of the time when it was last heard.
A field for that in its word would say the same, since the word has the time, and would have changed the protocol.

| Place | Goes by |
|---|---|
| The marks of a silent gateway | When its silence began |
| The marks of an aggregator that is cut off | The coordinators' last word |
| Whether a question about windows or readings waits | The time up to which acks are counted or marked |
| What a refill can't bring back | The last whole word. Only if that named no slow commit does 10 s beyond the horizon suffice |
| A stream's `revised` | When its owner last heard all gateways, or the client's `Last-Event-ID` |

The other uses of the horizon in the aggregator only choose where to read from, or how long to keep something.
