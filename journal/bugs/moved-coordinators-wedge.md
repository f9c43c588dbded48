# moved-coordinators-wedge

**Found by** a review of the coordinators and a trial of the operator's tools, in 0.3.0.

**Showed:** coordinators at new addresses never found each other after a restart or a restore.

**Cause:** the snapshot's map overrode the config's addresses, and the later entries needed a leader.

**Fix:** until it has caught up, and after a restore until `resume`, a coordinator takes the others to be where they speak from, or else where the
config says. Other nodes don't leave a coordinator that answers for the address in their first map. After a restore the map takes each node's address
from its heartbeat. If the config names other coordinators than the backup, and most of them hold copies, they become the voters.

**Tests:** `coordinators_that_have_moved_find_each_other_after_a_restart_and_a_restore`,
`a_backup_whose_voters_were_replaced_gets_those_of_the_config`, and the seeded test.

**Cost:** a coordinator that runs at another address than the map's now counts as down, like other nodes. Until `resume`, the holder of a node's key
can move that node while it is silent.

**Left:** a node that first starts at a new address after `resume` needs `node add`.
