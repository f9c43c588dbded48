# one-phase-saved-as-whole

**Found by** an outside test of 0.6.0.

**Shown.** Each phase came in an entry of its own, dated 20 ms apart. 3,680 W were saved for 11,040.

**Cause.** Only the phases of the newest date were added.

**Fix.** The meter gathers parts across entries and messages. A sum counts only with every phase that has been seen or carries current.

**Test.** The case of this name.

**Cost.** A charger that gives only L1 loses its first value, until that has come round again.
