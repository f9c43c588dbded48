# full-disks-block-emergency-stop

**Found by** a tester of the operator's tools, in 0.5.0.

**Showed:** with two of three coordinators' disks full, `emergency-stop` was not confirmed, and the fleet went on giving 90 kW.

**Cause:** a stop reaches the controllers only through the log, and leases need no log. The same holds while no leader can be elected.

**Fix:** a coordinator keeps each stop that it gets. If the log hasn't taken it after a second, it grants no lease, passes the stop to the others, and proposes it until it is saved or a later resume voids it (`coordinator/unsaved_stop.rs`).

**Tests:** `a_stop_that_the_log_does_not_take_ends_all_leases_until_it_does`, `a_coordinator_that_lags_grants_leases_though_it_never_sees_the_stop_saved`.

**Cost:** the devices stop after about 4 s, and the stop is not confirmed. One that has reached only a cut-off coordinator acts when that is back, unless someone has resumed since.

| Option | Why not |
|---|---|
| Grant no lease with a full disk | The fleet would revert though nobody has asked |
| Withhold leases from the moment that a stop arrives | Each stop during an election would cost the leases, and a command stops devices sooner than its lack does |
| Keep some room on the disk | It helps against neither a hung disk nor a missing leader |
| End the wait only by the coordinator's own state | One whose disk is full never sees the stop saved, and would be lost as a spare. So the others tell it |
