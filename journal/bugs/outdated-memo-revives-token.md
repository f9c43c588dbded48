# outdated-memo-revives-token

**Found by** a tester of the fixes to restores, at 502f4050.

**Showed:** an admin's token was revoked after the backup, while one gateway of three was down. At the restore that one was back, the second had a new disk, and the third was late.
The revoked token's `resume` got 200, and lifted the restore's stop. If all three run during the revocation, it is refused.

**Promise:** a revoked token is not honoured again (`docs/operate/operating.md`). `docs/operate/backup.md` asks nothing of the operator unless no gateway has kept its disk, and here two have.

**Cause:** `awaits_memos` in `core/src/catalogue/untracked.rs` ends once as many gateways are back as are unheard. A lost disk counts on neither side, so one memo of three is enough.
And `revoke-token` is confirmed without waiting for any memo, so no number of gateways short of all proves anything. See [restore-revives-tokens](restore-revives-tokens.md).

**Also:** the memos of 0.5.0 have no revocations. A token that was revoked under 0.5.0 after the backup got 200 once this release had restored it, with all gateways' disks.
The manual of 0.5.0 said to revoke it again, and `status` still does.

**Fix:** tokens and unforced enrolments wait for every gateway. Waiting for half had assumed a quorum that no memo has. The manual again says to repeat the revocations that don't come back.

**Test:** `a_token_that_was_revoked_after_the_backup_gives_no_order_before_or_after_the_gateways_start`.

**Cost:** while one gateway is away, the `resume` of a restore needs `--dir`. After such a `resume`, a token that only that gateway knows to be revoked works until it returns.
