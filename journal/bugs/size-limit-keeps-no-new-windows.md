# At `history_bytes`, no new window was kept

**Found by** a review of the answers, in 0.3.0.

**Shown.** Once seconds, minutes and commands filled a region's share, each new minute of 200 ms windows was deleted before it was added up. Old windows stayed.

**Cause.** Retention took every 200 ms chunk before any coarser one, and a minute is added up only 11 minutes after its end.

**Fix.** Size takes a chunk only once its parent has left memory, is added up and is saved, and otherwise goes on to the next series. If none is left, the limit is exceeded.
Minutes and commands now go side by side, oldest first: else a log without an age would in the end have pushed out every new minute. On a full disk a sum may wait in memory for the room that the deletion makes.

**Test.** `history::a_size_limit_that_has_been_reached_gives_up_old_seconds_for_new_ones`, in the aggregator's tests. It came with the report as a failing test.

**Failed.** Adding up an unfinished hour early, to delete its seconds sooner. Under a tight limit that kept no seconds at all.

**Cost.** The limit can be exceeded by 12 minutes of 200 ms windows, 71 minutes of seconds, and an hour of minutes and commands.
