# stream-keeps-stale

**Found by** a tester of other fixes.

**Showed:** after 1.5 s of slow links, a live stream marked whole windows `stale` and never sent them again.

**Cause:** it skipped a window whose row and gateways were as before. The marks also follow the doubt about the roster, the roster, the map and the catalogue.

**Fix:** a change in any of those has the last 10 s compared again (`RegionView::marks_by`).

**Test:** `a_stream_lifts_a_mark_whose_cause_has_ended`, which failed before.

**Second cause:** a window that was marked in its last moments within the stream's 10 s left them before the mark ended.

**Fix:** a stream remembers which windows it has last carried as `stale` (`marks.rs`), and carries each again once its owner has it whole, for up to 10 minutes.

**Test:** `a_stream_lifts_the_marks_of_windows_that_have_left_its_last_ten_seconds`, and the tester's case, which failed before.

**Cost:** an event can have up to 200 older aggregates for each region. A large stream has [more](large-stream-lifts-marks-too-slowly.md).
