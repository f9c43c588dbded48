# current-window-lags-unmarked

**Fixed,** but for [one part](held-event-lags-beside-differing-copies.md). Found by an outside test of 0.6.0, once in each of four records of grey faults.

**Showed:** behind delayed links, three unmarked current windows lacked readings that had been acked 1.3 to 1.6 s before, where 1.2 s are promised. An aggregator that woke from a pause sent an event that was 2.6 s old.

**Tried first:** a gateway's word was [dated by when it was made](../time-bounds.md), and a live event made only from a view under 1 s old. The check `current` of `audit/outsider` then held in one run of `grey` and one of `gales`.
In a second run of `gales`, one live event had two windows that lacked readings acked 1.30 and 1.31 s before. The test's own devices were held up for 1.8 s just then, on two crowded cores.

**Cause:** a view's age was checked only before its owners were asked. An aggregator that was paused while it waited sent the old answer as it woke. The case found a window that lacked readings for 1.73 s, in one of six pauses of 2 s.
And a view of 1 s, or 1.3 s at another owner, is too old for a promise of 1.2 s.

**Wrong guess:** that a steady delay would show it. With 1.4 s from the owners, the aggregator opens no stream at all.

**Fix:** the windows of the last 10 s are `stale`, with the cause `catching_up`, if the owner's view is over 0.8 s old. For a live event that is measured once all owners have answered, and for a request when it begins.

**Cost:** a window that is marked so comes again only when it leaves the stream's last 10 s. A pause between the making of an event and its sending can't be seen, and `window_end` shows it to the client.

**Test:** the case. The plan `gales` was not played again.
