# late-disk-drops-memos

**Found by** a tester of the fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md).

**Showed:** both gateways ran without their disks while an admin's token was revoked. The power failed, and they came back with their disks before the coordinators were restored from an earlier backup.
The revoked token's `resume` got 200. If a device was enrolled instead, another then took its seat without `--force`, and an export that exited 0 gave it the first one's 25 readings.

**Promise:** a revoked token is not honoured again, and no reading goes to another device. No disk was lost.

**Cause:** `Takeover` in the store brought the log and the sealed files, but not the files `memo-*`. With no leader to write a new one, the disk's outdated memo passed for the gateway's last.

**Fix:** the move brings the memos too (`bring` in `gateway/src/disk/sealed/memos.rs`), also from a folder that has no reading. Of two for one history it keeps both, until the leader gives the next.
Overwriting would be wrong where a bare mount point still has a memo of an earlier time, and a gateway can't read which is newer.

**Cost:** none. The file `map-version` stays behind. It only witnesses a rollback, as that of every other node does.

**Tests:** the cases `late-disk-revives-token` and `late-disk-frees-undone-seat`, which failed before.

**Since 0.6,** [committed folders](../committed-folders.md) have replaced this fix, and [its tests have changed](../changed-tests/0.6-folders.md).
