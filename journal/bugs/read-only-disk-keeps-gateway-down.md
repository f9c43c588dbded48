# read-only-disk-keeps-gateway-down

**Found by** a tester of disk faults, as a lead in 0.5.0.

**Showed:** a gateway restarted on a read-only file system, as after an error at boot, and never opened its log. Its partner had a new disk, so 208 acked readings were out of reach. Removing the gateway by force would have lost them.

**Cause:** opening writes the log's end again, to be sure that it is on the disk. Only a full disk could put that off.

**Fix:** a read-only one does too (`store/src/log/open.rs`). No commit succeeds until that write has, so the gateway acks nothing, and hands over what it has.

**Cost:** such a gateway now counts as running. Placement tries it with a copy at doubling intervals, for half a second each, as it does when a disk fails under a running gateway.

**Test:** the case `read-only-disk-keeps-gateway-down`, which failed before.
