# viewer-console-frozen

**Showed:** CI, as two console tests that timed out. With a viewer's token, the console said NOT LIVE from 2.5 s after it was opened. The tests passed whenever they were quicker than that.

**Cause:** a viewer gets no feeders, so the heat map's canvas had no height, and drawing on it threw. The page took that for an aggregator that doesn't answer. A cluster without feeders did the same for every role.

**Fix:** a canvas without area is not drawn on.

**Test:** `a viewer is told that its figures are rounded, and sees no feeder` now demands a live page after 4 s.
