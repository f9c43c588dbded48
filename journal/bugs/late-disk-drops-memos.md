# late-disk-drops-memos

**Found by** a tester of the fix of [stop-before-mount-hides-readings](stop-before-mount-hides-readings.md).

**Showed:** both gateways ran without their disks while an admin's token was revoked. The power failed, and they came back with their disks before the coordinators were restored from an earlier backup.
The revoked token's `resume` got 200. If a device was enrolled instead, another then took its seat without `--force`, and an export that exited 0 gave it the first one's 25 readings.

**Promise:** a revoked token is not honoured again, and no reading goes to another device. No disk was lost.

**Cause:** `Takeover` in the store brings the log and the sealed files, but not the files `memo-*`. With no leader to write a new one, the disk's outdated memo passes for the gateway's last.

**Tests:** the cases `late-disk-revives-token` and `late-disk-frees-undone-seat`.
