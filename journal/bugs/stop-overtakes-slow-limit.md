# stop-overtakes-slow-limit

**Found by** an outside test of 0.6.0.

**Shown.** After a stop, a charger that takes 2 s to save a profile stayed limited for 27 s.

**Cause.** The clear passed the profile, and its `Unknown` counted as a release.

**Fix.** A clear counts only if no profile was unanswered when it was sent. Until then it is repeated each second, across timeouts and connections, and at once after the late answer.

**Test.** The case of this name.

**Cost.** A clear waits up to 1 s for an open call.
