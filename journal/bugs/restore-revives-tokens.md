# restore-revives-tokens

**Found by** a tester of saved readings, in 0.5.0.

**Showed:** an admin's token that was revoked after the backup lifted the restore's emergency stop.

**Cause:** revocations were only in the state that goes back.

**Fix:** the gateways' memos have them, and the leader revokes them again before it checks the gateway that has told it. While [any gateway](outdated-memo-revives-token.md) is unheard,
a token gives no order but a stop. Commands with `--dir` are exempt, since they sign a fresh token for each request. Otherwise a cluster whose gateways are gone could never be resumed.

**Test:** `a_token_that_was_revoked_after_the_backup_gives_no_order_before_or_after_the_gateways_start`.

**Cost:** 9 bytes of memo for each revocation. Until the first gateway is back, a revoked token can still read what the aggregators have: refusing all reads would blind the control room during a restore.
A revocation that no gateway has saved is still undone.
