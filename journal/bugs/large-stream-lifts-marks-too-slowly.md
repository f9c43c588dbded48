# large-stream-lifts-marks-too-slowly

**Found by** a review of the fix of [stream-keeps-stale](stream-keeps-stale.md).

**Showed:** a client streamed the 2,000 feeders of one region, and its aggregator was cut off from the gateways for 100 s. Of 897,334 windows that it had carried as `stale`, 485,934 never came again.

**Cause:** an event carried at most 200 such windows for each region, however many feeders it had. After 10 minutes the stream forgets the rest.

**Fix:** it carries up to four for each feeder, oldest first (`lifted` in `aggregator/src/region_view.rs`). So marks go four times as fast as they came, and faster than they are forgotten.

**Test:** `a_stream_of_many_feeders_lifts_their_marks_faster_than_they_came`, and the known issue's case, with 500 feeders and a cut of 30 s.

**Cost:** for a quarter of a cut's length, events are about five times their usual size.
