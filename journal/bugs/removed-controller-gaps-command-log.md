# Removing a controller left a gap in the command log

**Found by** a tester of the operator's tools, who replaced every node by the steps in nodes.md.

**How it showed.** `node remove` of a lease holder succeeded, and nothing crashed. The command log then named a gap of 200 to 400 ms, and `export commands` over that time exited 2, also a minute later.
It shows when the removal closely follows the handover, as `node remove` did in one of three tries. It doesn't with 5 s between the drain and the removal.

**Promise.** api.md and the aggregator's README name only a holder's crash, and time without a holder, as gaps. nodes.md has nodes removed while the cluster runs.

**Cause, from reading.** The coordinators refuse the removal only while the controller is among the `lease_holders`. They don't wait until the aggregators have recalled its last commands (`aggregator/src/live/recall.rs`), and a removed node's answers are dropped.

**Wrong guesses.** That its process had been stopped too soon. The gap also comes while it runs on.

**Fix.** The removal waits for 2 s after the controller's last lease, as that of a relay waits for its devices. It is a timer: if no aggregator asks for that long, the gap stays, and is named.

**Test:** the case `removed-controller-gaps-command-log`.
