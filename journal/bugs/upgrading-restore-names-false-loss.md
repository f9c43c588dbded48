# upgrading-restore-names-false-loss

**Found by** a tester of the operator's tools. [removal-hides-loss-after-restore](removal-hides-loss-after-restore.md) names it as a cost, but neither the changelog nor the known issues did.

**Showed:** under 0.5.0, two gateways' disks were replaced after a backup, each with `status --wait`, and a period was sealed. This release then restored that backup.
`status` named a possible loss of every feeder for 33 minutes, though no reading was gone. Exports of that time exited 2, and its unsealed windows were `stale`. The loss outlasted the next sealing.
The same restore by 0.5.0 named no loss, nor did this release's restore of its own cluster.

A restore on new machines takes this path once the operator's machine has the new binary, since `deploy/machines` installs that.

**Promise:** disks can be replaced one at a time with nothing lost (nodes.md), and a restore keeps the readings since the backup (backup.md). The known issues allow a false loss only if a repair had not ended.

**Cause:** the memos of 0.5.0 have no `refilled`, which reads as empty. So `was_refilled` in `coordinator/src/catalogue/memos.rs` takes every disk that is newer than the backup for one that was never refilled.

**Wrong guesses:** that a new leader forgets `refilled` while a reading has one copy, with the same effect. One try of that named no loss.

**Fix:** that of [replaced-disks-name-false-loss](replaced-disks-name-false-loss.md), which needs no `refilled`. A memo of 0.5.0 on the new disk shows that the coordinators of then had checked it.

**Test:** the case `upgrading-restore-names-false-loss`, which runs only by name, with a binary of 0.5.0 in `NORDLICHT_0_5`.
