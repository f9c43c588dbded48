# set-aside-never-grants

**Found by** a review of the coordinators, in 0.3.0.

**Showed:** a coordinator that had set its log aside was up, and granted no lease.

**Cause:** its grantor kept the old history's settings version, which was above the new one's.

**Fix:** versions rise across histories: see `old-map-outlives-restore.md`.

**Tests:** the seeded test, in which coordinators run through a restore, and `a_coordinator_that_alone_remembers_a_lost_entry_rejoins`, which ends
with a takeover that needs it.

**Cost:** none.

**Left:** nothing known.
