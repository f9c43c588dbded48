# A disk that was mounted late had its log overwritten

**Found by** a tester of disk faults, who started both gateways of a feeder 3 s before their disks were mounted.

**It showed** as 309 of 309 acked readings gone, with no loss named and no page marked.

**Cause.** `RealDisk` locked and synced the folder by a handle, but opened, listed, renamed and removed by path. A gateway found the mount point empty, and then wrote "its" first segment over the disk's.
Every role had the same flaw.

**Fix.** Every call goes through the handle. A node [changes to its disk](../folders-prove-what-they-are.md) by itself unless the hidden folder has readings. Then an alert asks for a restart.

**Tests.** `nothing_touches_a_disk_that_is_mounted_late` and the two after it, in the runtime's `folder.rs`.

**Cost.** Two `stat` calls every 2 s, and one for each file that is opened.

**What failed.** The watching thread took its first look while a test was already restarting the node, and so kept the folder locked for a moment. The start now takes that look itself.
