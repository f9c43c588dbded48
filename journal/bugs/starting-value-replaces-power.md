# starting-value-replaces-power

**Found by** an outside test of 0.6.0.

**Shown.** A `Transaction.Begin` value followed the periodic one, and 0 W were saved for 11,040.

**Cause.** The context was ignored, and the last value won.

**Fix.** Only periodic and triggered values count. Two different figures for one moment give none.

**Test.** The case of this name.

**Cost.** A charger that sends only `Sample.Clock` values has no readings.
