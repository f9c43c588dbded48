# moved-devices-stay-in-quorum

**Fixed.** It is what [revoked-devices-stay-in-quorum](revoked-devices-stay-in-quorum.md) has left. Two testers showed the first way on real processes, and 0.5.0 has it too.

**Showed:** 40 of 80 enrolled devices have run. The last 10 get no commands after either of these:

- One enrolment moves 30 to another region, and adds 30 that don't run yet.
- 30 are moved within the region while they are off, and are revoked before they have greeted.

**Cause:** controllers have only each feeder's counts, and a seat doesn't say where its device came from. So the first looks like a move within the region in an outage, and the second like a revocation of devices that have never run.
Neither of those may lower the quorum.

**Tried:** taking the second for a revocation of devices that have run. That was [moved-off-devices-leave-quorum](moved-off-devices-leave-quorum.md), and commands from too few meters are worse than safe defaults.

**Fix:** nothing guesses any more. [The quorum is logged](../logged-quorum.md), `status` says that too few meters are heard, and `nordlicht quorum` lowers it. Until then the devices keep to their safe default.

**Test:** the case `revoked-devices-stay-in-quorum` gives that order. Moves and revocations no longer differ, since neither changes the quorum.
