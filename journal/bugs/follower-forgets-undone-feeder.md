# follower-forgets-undone-feeder

**Found by** an outside test of 0.6.0.

**Showed:** A restore without the gateways' disks undid a new region while a follower was stopped. All 102 lost readings of its feeder lay in no gap, though `whole_until` passed them.

**Cause:** The audit walks the roster's feeders, and no window tells of any other.

**Fix:** `/v1/stock` lists the undone feeders that the roster lacks, and the audit names them as it passes their time. In this case no disk knows which there were. Feeders are numbered without holes, so the gap names the next free number, and 65535 for all after that.

**Cost:** After a restore that has lost the roster, the gap is named even if no feeder had been added.

**A wrong guess:** that `undone_regions` would do, as in exports. It lists only the backup's regions.

**Test:** the case `follower-forgets-undone-feeder`.
