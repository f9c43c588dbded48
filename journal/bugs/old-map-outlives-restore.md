# old-map-outlives-restore

**Found by** a review of the coordinators, a review of control and a trial of the operator's tools, in 0.3.0.

**Showed:** a controller that missed a restore commanded its old setpoint, while `emergency-stop` said Done. A returning coordinator spread its old
map to all nodes.

**Cause:** versions were log indexes, which a restore sets back, and a higher version counted as having every order.

**Fix:** each start of all coordinators begins a history whose versions count on from cluster time in microseconds (`state/history.rs`). That happens
at every such start, since a rollback can't always be seen. A node whose map has a skipped version is refused the new map, and replaces its own
process, so no role has to cope with a roster or catalogue that goes back. Settings that no coordinator knows count as none in a lease request. A
history that began at a tentative time leaps again when the time is sure.

**Tests:** `every_version_rises_across_a_restore_and_a_controller_that_missed_it_obeys_the_stop`, and the seeded test in `tests/cluster/seeded.rs`.

**Cost:** map versions have 16 digits after the first power cut. Controllers fetch the map once more after each start of all coordinators.

**Left:** a node whose config names only coordinators' old addresses idles until it gets its new config.
