# exports-side-by-side-fail

**Found by** a tester of the clients, in 0.5.0.

**Shown.** Of 65 exports that ran 13 at a time, 9 to 19 exited 2 at once, since an aggregator serves two rosters at a time.

**Cause.** The requests for the time and the roster were outside `retry`.

**Fix.** They are inside it.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** An export from a cluster that is down fails after 30 s, not at once.
