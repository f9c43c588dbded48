# limit-switches-to-three-phases

**Found by** an outside test of 0.6.0.

**Shown.** A car at 3,680 W on one phase was ordered to 2,530 W, and drew up to 10,485 W.

**Cause.** A profile that names no phases allows three.

**Fix.** A limit keeps the phases of the charger's schedule. If that names none and the car draws on one, it names one.

**Test.** The case of this name.

**Cost.** None.
