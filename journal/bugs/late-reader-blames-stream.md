# late-reader-blames-stream

**Found by** the outside check, in itself.

**How it showed.** On starved cores, `short` broke in the plans `roster`, `split` and `coordinators`. Live events that were not `stale` lacked readings
which had been acked up to 4.5 s before. No query did.

**Cause.** The check dated an event by when its reader had finished the one before. A late reader finds old events in its socket, and took them for new.

**Fix.** The reader notes when its socket was last empty. An event counts as asked for then, or at its `window_end` if that is later. Its receive buffer
is large, so that its lag holds nothing up at the server. For a prompt reader the check is as strict as before. For a late one it goes by `window_end`.

**Test.** The readers were made to sleep for 6 s after 3% of events, in the plan `moves` with seed 4411. The former check broke in just that way, and this
one held. Every run now also doctors its live events into short windows that are 4 s old, and `short` must break.

**Not shown.** The records of the starved runs are gone, and lacked the time of the last wait. So the reader's lag explains them, but is not proven for them.
If `short` breaks on a stream again, the server sent that event late or wrong.
