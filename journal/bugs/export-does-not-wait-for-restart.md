# export-does-not-wait-for-restart

**Found by** a tester of the clients, in 0.5.0.

**Shown.** An export that began during its aggregator's restart exited 2 at once.

**Cause.** The requests for the time and the roster were outside `retry`.

**Fix.** They are inside it.

**Test.** The case of this name, which is wrong on 0.5.0.

**Cost.** An export from a cluster that is down fails after 30 s, not at once.
