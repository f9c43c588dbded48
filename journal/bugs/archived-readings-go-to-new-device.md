# archived-readings-go-to-new-device

Found by a tester of the operator's tools. It remains of [restore-gives-readings-to-wrong-device](restore-gives-readings-to-wrong-device.md).

**Shows:** device 100 is enrolled after a backup, and its readings reach the archive. The coordinators' and the gateways' disks are lost, and the backup is restored. Device 200 is then enrolled without `--force`.
`export readings --allow-missing` gives it all 25 readings of device 100. It warns that they may be another device's.

**Promise:** an enrolment into the seats of an undone one needs `--force` (`docs/operate/backup.md`, `CHANGELOG.md`).

**Cause:** `undone_seatings` comes only from the gateways' memos. The archive's roster has those seats too, but nothing compares it with the restored one. By `Recorder::save_roster`, that enrolment then supersedes it.

**Fix:** lost memos no longer pass for no undone enrolment. If the undone time has a loss and no memo tells of it, the first enrolment needs `--force`.

**Weighed:** comparing with the archive's roster, which would let the right enrolment through unforced. It would not cover a cluster without an archive, whose lost disks may turn up.
The list of lost logs passed the case too, but sealing clears it within half an hour.

**Cost:** the right enrolment needs `--force` too, and later ones are not checked.

**Test:** the case `archived-readings-go-to-new-device`.
