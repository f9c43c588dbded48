# cursor-keeps-whole-backlog

**Found by** an outside test of 0.6.0.

**Showed:** A follower caught up while 1,000 devices reported. Its cursor grew to 409 MB for 12 hours and 819 MB for 24, where 12 MB are promised.

**Cause:** A log frees only whole segments, and each got live blocks between the old ones, so none was wholly old.

**Fix:** Readings whose span has settled go to a log of their own. The boundary only rises, so a block is compared with the other log only where their seats meet. A cursor of 0.6.0 goes on with that log empty: a test has one that 0.6.0 wrote.

**Cost:** Release 0.6.0 refuses a cursor that this one has written. It is no slower: catching up on two hours of 1,000 devices took 234, 205 and 206 ns of CPU a reading, against 299, 276 and 231 before, in turns. That was a build for cases, on two cores that other tests shared, and `drills/follow` was not run.
A cursor that 0.6.0 had left in the middle of those hours went on to exactly the 27,900,000 readings that the minutes count.

**Not built:** smaller segments. With a live block every 400 ms, 13 minutes would still keep 2,000 of them.

**Test:** the case `cursor-keeps-whole-backlog`.
