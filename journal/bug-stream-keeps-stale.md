# stream-keeps-stale

**Showed:** a tester of this round's fixes. After 1.5 s of slow links, a live stream marked whole windows `stale` and never sent them again.

**Cause:** it skipped a window whose row and gateways were as before. The marks also follow the doubt about the roster, the roster, the map and the catalogue.

**Fix:** a change in any of those has the last 10 s compared again (`RegionView::marks_by`).

**Test:** `a_stream_lifts_a_mark_whose_cause_has_ended`, which failed before.

**Left:** the tester's case still fails, with 9 to 18 windows. By reading, those are marked in their last moments within the stream's 10 s, and leave it before the mark ends. A query by time range has them whole.
