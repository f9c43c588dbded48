# large-stream-lifts-marks-too-slowly

**Open. Found by** a review of the fix of [stream-keeps-stale](bug-stream-keeps-stale.md).

**Showed:** a client streamed the 2,000 feeders of one region, and its aggregator was cut off from the gateways for 100 s. Of 897,334 windows that it had carried as `stale`, 485,934 never came again.
A query by time range had the one feeder that was checked whole after 36 s.

**Cause:** an event carries at most 200 such windows for each region, however many feeders it has (`LIFTED_AT_ONCE` in `aggregator/src/region_view.rs`). After 10 minutes the stream forgets the rest.

**Tried:** nothing. The limit could grow with the feeders that are streamed.

**Test:** `large_stream_lifts_marks_too_slowly` in `audit/known/clusters.py`, with 500 feeders and a cut of 30 s.
