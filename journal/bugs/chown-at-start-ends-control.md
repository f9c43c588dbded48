# chown-at-start-ends-control

**Fixed.** **Found by** a tester who ran the nodes as Kubernetes does.

**Showed:** one coordinator was down, and another restarted after a `chown` of its folder to the owner that it had already. No device was commanded for the 40 s of the test, and the log advised a restore.

**Cause:** a log passed for a copy if its ctime was over 2 s later than its last write. A change of owner, mode, label, name or links changes the ctime too.

**Fix:** a later ctime is excused if the mtime fits the last write, and so does the *stamp*. That is an empty file, which the coordinator makes anew after a write, at most five times a second and without an fsync. No copy can set a time of birth, and nothing else changes one.

| Option | Why not |
|---|---|
| Use the mtime instead | `cp -p` of a backup over the log keeps its inode, its birth and a fitting mtime. The restore would go unnoticed, with old setpoints in force |
| Note the log's own inode and birth | The same |
| A second file that holds the time of the last write | `cp -a` of the whole folder overwrites both. After a power cut it may be empty |
| The time in a second file's name | A file that is renamed all the time vanishes under `cp` and `tar` |

**Left:**

- A copy that keeps its mtime, and lacks only the last 0.6 s of the coordinator's writes, passes for the original. The nodes' map versions still give a lost order away.
- Without a stamp the old rule holds: at the first start after 0.5, and on a file system that keeps no times of birth.
- `touch raft.log` still makes a copy. The manual uses that for snapshots of whole disks.

**Tests:** the case of this name, and `no_change_of_metadata_passes_for_a_copy_and_no_copy_for_a_change_of_metadata`, which tries nine ways on real files.
