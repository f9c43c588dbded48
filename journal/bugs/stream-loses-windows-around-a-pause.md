# stream-loses-windows-around-a-pause

**Found by** testers who had seen it under load, and by reading. Streams of three aggregators were then held against their queries, under pauses of 1 to 13 s.

**Showed:** a backlog was acked while an aggregator was paused for 6 s or more. Its stream never carried those revisions, and its last versions were not `stale`. After a pause of 13 s it also lacked 3 s of windows.
Another aggregator's stream lacked the last 3 or 4 windows that a query had given before both owners went away for 13 s, with nobody to stand in.

**Cause:** an event looks back 10 s. What left those while the stream stood still, or held a window back, was forgotten unless it had been carried as `stale`.

**Fix:** the stream owes such windows like stale ones, and carries each once its owner has it whole (`aggregator/src/http/present.rs`, `marks.rs`).

**Tests:** `a_stream_makes_up_for_the_pause_of_its_aggregator` and `a_stream_makes_up_for_a_long_absence_of_both_owners`.

**Cost:** after such a fault, up to 10 s of windows come again unchanged. After a leap of cluster time, up to 10 minutes do.

**Left:** a stream that falls over 2 s behind in two events in a row still skips, as a slow client does. An owed window that stays `stale` is not carried.
