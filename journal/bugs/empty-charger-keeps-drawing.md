# empty-charger-keeps-drawing

**Found by** an outside test of 0.6.0.

**Shown.** An `Available` charger repeated its last sample on request. 11,040 W were saved, with 6,900 W of reserve.

**Cause.** The status was ignored.

**Fix.** Without a transaction, a power of over 100 W is left out. In a pause, so is one that repeats the last. A changing one is believed there, since the status may lag.

**Test.** The case of this name.

**Cost.** None.
