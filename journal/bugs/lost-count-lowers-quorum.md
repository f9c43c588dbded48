# lost-count-lowers-quorum

**Open.** It is what [new-controller-lowers-quorum](new-controller-lowers-quorum.md) has left, by reading.

**Shows:** during a long outage, all of a region's controllers lose their disks, or are down during an enrolment. Half of the running devices are then a quorum, even if that is under 16.

**To try:** let the coordinators log which devices have run. That would also end [revoked-devices-stay-in-quorum](revoked-devices-stay-in-quorum.md).

**Test:** none. The case `new-controller-lowers-quorum` should show it if its last restart wiped every controller.
