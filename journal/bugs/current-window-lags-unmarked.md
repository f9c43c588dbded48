# current-window-lags-unmarked

**Open.** Found by an outside test of 0.6.0, once in each of four records of grey faults. It has no case.

**Showed:** behind delayed links, three unmarked current windows lacked readings that had been acked 1.3 to 1.6 s before, where 1.2 s are promised. An aggregator that woke from a pause sent an event that was 2.6 s old.

**Tried:** a gateway's word is now [dated by when it was made](../time-bounds.md), and a live event is made only from a view under 1 s old. The check `current` of `audit/outsider` then held in one run of `grey` and one of `gales`.
In a second run of `gales`, one live event had two windows that lacked readings acked 1.30 and 1.31 s before. The test's own devices were held up for 1.8 s just then, on two crowded cores.

**Cause:** not known. A guess is that an event which is held up after it was made, in its aggregator or on the way from a region's owner, is not marked for its age.
