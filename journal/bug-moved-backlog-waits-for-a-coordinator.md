# moved-backlog-waits-for-a-coordinator

**Open. Found by** a tester of the fix of [restore-strands-moved-devices](bug-restore-strands-moved-devices.md).

**Shows:** devices reach their relays and no gateway for 45 s, and are moved meanwhile. All coordinators die before that cut ends. The readings from before the move then get no verdict until one is back, and could expire unacked after 10 minutes.

**Cause:** the devices have taken their new seats by then. A gateway needs a coordinator to learn which seat an earlier reading belongs to. One coordinator is enough.

**Why it stays:** a device can't tell a cut from a seat that a restore has undone. Without the rule, such a restore strands it for good. And in the tester's runs with the earlier firmware, one to three of six devices stalled too, with all of their readings.

No remedy was tried.

**Test:** `moved_backlog_waits_for_a_coordinator` in `audit/known/clusters.py`.
