# dead-disk-counts-as-copy

**Found by** a review of the design and a review of storage, in 0.3.0.

**Showed:** a gateway whose every call failed with `EIO` counted as a copy. Nothing was repaired, and the last readable holder could be removed without `--force`.
Files that could not be opened for writing gave 503.

**Cause:** a running process stood for a working disk. Every file was opened for writing.

**Fix:** a thread of the gateway reads a byte past the page cache twice a second. If that fails or hangs for 5 s, or a segment can't be opened, the stamp says `unreadable`.
Coordinators and aggregators then take the gateway for away: its feeders move, sealing goes on without it, repair follows after `repair_after_s`, and it is no other holder for a removal.
No file is condemned for it, and its copies count again once it has listed them. A file that can't be written is opened for reading.

**Tests:** `a_disk_that_cannot_be_read_holds_no_copy_until_it_can` in `coordinator/tests/machine/logs.rs`, and `rig/deterministic/tests/logs.rs`.
The simulation counts no copy on a disk that has failed reads for 1.8 s.

**Cost:** two small reads from the medium a second.

**Left:** a disk that reads and takes no writes still counts, since its copies can be had.
