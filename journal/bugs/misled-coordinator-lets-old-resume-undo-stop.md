# misled-coordinator-lets-old-resume-undo-stop

**Fixed.** Found by reading, while [the same bug of an aggregator](misled-aggregator-lets-old-resume-undo-stop.md) was fixed.

**Cause:** a coordinator that starts while the others' messages reach it late is up to 250 ms behind. It dated a stop by that time, so a resume that was decided just before the stop passed for a later one.

**Fix:** a coordinator dates each order at the [latest that the time can be](../time-bounds.md).

**Cost:** at such a coordinator, a dispatch begins and ends up to 0.5 s later. Otherwise the difference is a one-way trip between coordinators.

**Test:** the case of this name.
