# hung-disk-keeps-feeders

**Found by** an outside test of 0.6.0.

**Shows:** a new gateway's fsyncs begin to hang between its start and `node add`. Feeders move onto the gateway and stay, and 4 of 16 devices get no ack a minute later.

**Cause, fix and cost** are those of [full-disk-keeps-feeders](full-disk-keeps-feeders.md). The gateway gets no feeder, and `status` names its disk after 15 s.

**Test:** the case.
