# epochs-run-out

**Found by** a review of control, in 0.3.0.

**Showed:** the coordinators' disks were full for 50 s while a lease lapsed 64 times. No lease was ever granted again.

**Cause:** a controller never claims an epoch twice, so each refused claim raised the next. Coordinators reserved only 64 beyond what they had
*promised*, so after 10 s of refusals every claim was above every ceiling to come.

**Fix:** a coordinator with no epoch left for a region answers that it is busy, so nobody claims. A claim above the ceiling has one more block
reserved, however high it is, so a controller that is ahead is caught up with, and a false claim can't use up the range.

**Tests:** `lease/tests/epochs.rs`.

**Cost:** none.
