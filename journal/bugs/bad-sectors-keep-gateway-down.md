# bad-sectors-keep-gateway-down

Found by a tester of disks and load, in 0.5.0.

**Hang.** Four segments of a gateway's log have one bad sector each, and the gateway restarts. The rest of its disk reads well.
Expected: it drops those blocks and starts, as it does after 62 s with three. Got: "can't open the log" 150 times in 150 s. With two gateways, no device gets an ack. 2 of 2 runs.

Promise: storage.md, "damage costs only the blocks that it hits. The other holder refills those".

Cause: `gateway/src/driver.rs`, `open_log`, starts over at each error. `core/src/disk/watched.rs`, `look`, needs 20 s to prove each file's bad sector, and forgets the proof 40 s later. So the first has lapsed when the fourth is made.

**Fix:** a read that fails at the proven place renews the proof. And opening goes on to the other segments after an error, so their 20 s run side by side. The first alone would have ended the hang, but at 20 s for each segment.

**Cost:** none. A segment beyond the newest 256 MiB is still found only when it is loaded, and takes its own 20 s.

**Tests:** `audit/cases/saved/bad_sectors_keep_gateway_down.py`, and `many_bad_sectors_are_proven_together` and the one after it in `store/tests/lineage.rs`.
