# storm-long-on-one-copy

**Open, and not traced. Found by** `drills/storm.toml`.

**Shows:** readings were [on one copy for 17.6 s](../figures-at-the-freeze.md), where other runs take 5 to 7 s. It showed again in one of three runs of 0.5.0.

**Test:** the case `storm`, on 30 cores, which allows 11 s. It runs only by name, and has not been played as a case yet.
