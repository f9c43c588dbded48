# stop-blinds-park

**Found by** an outside test of 0.6.0.

**Shown.** An emergency stop took the coverage of 2,000 inverters to about half, for about 0.5 s on a quick disk.

**Cause.** Each device's loop awaited the save of its stop, behind all others.

**Fix.** The saves run beside the loop.

**Test.** The case of this name.

**Cost.** None.
