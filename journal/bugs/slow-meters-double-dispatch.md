# slow-meters-double-dispatch

**Found by** a tester of control, in 0.5.0.

**Showed:** half of 80 slowly metered batteries died. From the end of their tickets on, a dispatch of 40 kW got 54.

**Cause:** loads keep dead devices for ten minutes, and the census for one. They were taken off twice, so running devices between two readings counted as stopped.

**Fix:** no more can be overdue than are counted, unheard and no longer awaited. That mends the reserve and relief. A dispatch no longer rests on that count at all.

**Test:** `those_whose_tickets_have_ended_make_no_others_look_stopped`, in `crates/controller/tests/steering/meters.rs`.
