# slow-start-after-clock-step

**Open.** Not reached. It is new since 0.3.0.

**Found by** the outside check.

**Showed:** after a blackout in which the wall clocks stepped by an hour, two of three coordinators had not caught up 2 s after their start, where that had taken 0.4 s. Their disks
then filled, and no command was applied until one had room again. Devices were in their defaults, and nothing was lost.

**Cause:** not known. The suspect is the change by which a history's term [comes from the median wall clock](bug-coordinator-returns-after-restore.md).

**Test:** `audit/known/drills/seal-not-saved.toml`. It is a race, and showed in 3 runs of 4.
