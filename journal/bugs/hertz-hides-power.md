# hertz-hides-power

**Found by** an outside test of 0.6.0.

**Shown.** A frequency in `Hertz` had every message refused, so there was no reading. A refused `StopTransaction` would also have held up the charger's queue.

**Cause.** The library of types refused a message for any field or unit that it didn't know.

**Fix.** The agent reads only the fields that it needs, and the library is gone.

**Test.** The case of this name.

**Cost.** None.
