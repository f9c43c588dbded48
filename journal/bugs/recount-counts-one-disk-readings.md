# recount-counts-one-disk-readings

**Found by** a tester of the latest fixes, in that of [revision-stays-fallen-until-supplement](revision-stays-fallen-until-supplement.md).

**Showed:** an owner that was cut off saved readings that nobody acked, and returned after their sealing with a full disk. Windows counted 160 readings where 92 were stored, and were `final` so once its disk was replaced.

**Cause:** the recount asked that gateway too, and a count never falls.

**Fix:** that fix is undone. The tester's case was the test.
