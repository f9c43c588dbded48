# arriving-car-is-pinned

**Found by** an outside test of 0.6.0.

**Shown.** A car that was plugged in during an order for 10%, and ramped by 1 A a second, was held at 6.9 A where 15 A was due.

**Cause.** The first sample over the minimum became the baseline, and the limit then hid the rest.

**Fix.** A car has no baseline while it has risen within two delays. Nor has solar power that starts. Looking at a car anew once its charger's schedule has risen [was undone](rising-schedule-ends-relief.md).

**Test.** The case of this name.

**Cost.** A car offers 10 s later. One that rests for longer on its way up, at over 6.8 A, is still held there.
