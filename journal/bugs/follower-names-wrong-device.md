# follower-names-wrong-device

**Found by** an outside test of 0.6.0.

**Showed:** A follower outlived two restores. The second undid device 100's enrolment, and device 200 took the seat. All 72 rows of device 200 named device 100, without a caveat.

**Cause:** The follower dropped its seats when `restored_until` rose. While time is tentative that is 2^64-1, and the follower kept the maximum, so it never rose again. The cache of feeders had the same flaw.

**Fix:** `restored_until` names a history, and is compared only for equality. The spool hands on the newest stock as it is.

**Cost:** None.

**Not built:** keying the seats by the roster's version. Each enrolment would fetch all seats again.

**Test:** the case `follower-names-wrong-device`.
