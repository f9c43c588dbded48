# outsized-park-waits-for-its-hello

**Open.** It remains of [lost-report-hides-outsized-park](lost-report-hides-outsized-park.md), and was found by reading.

**Shows:** an outsized device's power counts only once its report or its hello has come. If the report is lost, the hello can take 3.2 s, so the overload can last about 4 s, as with 0.5.0.

**Why:** until then, its reading looks just like [a false one](one-reading-overloads-feeder.md).

**Test:** none demands the 2 s. The case `lost-report-hides-outsized-park` keeps it under 6 s.
