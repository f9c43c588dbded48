# revision-stays-fallen-until-supplement

**Open. Found by** the outside check, in the plan `horizon` with seed 262716.

**Showed:** a feeder's owner lost 6 s of its log in a blackout of 10 minutes, and its copy came back just after that period was due to be sealed. For 15 to 17 s more, every aggregator gave those windows with revision 0, where they had had 67.
They were `stale`, and whole in the end. api.md allows a fallen revision only while neither gateway can give the readings.

**Cause,** from reading: sealing had begun without the copy, so its readings come only by a supplement. Meanwhile a recount asks only the files' holders (`aggregator/src/history/recount.rs`, `plan`). Why the supplement took 12 s was not traced.

**Tried:** no fix.

**Test:** none. It is a race that showed in one of three runs of that plan, each of which waits out the 10 minutes. A case that stepped the clocks instead saw no sealing within 90 s while the copy was away.
