# restore-revives-revoked-device

**Fixed.** Found by reading the restore's code. The README had never listed it.

**Showed:** a device that was revoked after a backup got commands and acks again after the restore, until the operator sent the file again. Nothing said which devices those were.

**Cause:** a restore put the backup's roster back. The memos brought back revoked tokens, but no revoked device.

**Fix:** [the roster never goes back](../roster-never-goes-back.md). While its recovery waits, `resume` needs `--force`.

**Test:** the case of this name.
