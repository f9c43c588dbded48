# stream-skips-revisions-after-start

**Found by** reading, after a tester of devices and clients had once seen a stream without some revisions.

**Showed:** a stream went on with an owner that had just started. It never carried the revisions of the windows from before that start, though they were within its last 10 s.

**Cause:** a window that the owner's previous view could not give was passed over, so that a new stream gets no old windows.

**Fix:** only windows from before the stream's own beginning are (`news` in `aggregator/src/region_view.rs`).

**Test:** `a_stream_gets_the_revisions_that_an_owner_could_not_give_just_after_its_start`. The tester's run was not repeated.
