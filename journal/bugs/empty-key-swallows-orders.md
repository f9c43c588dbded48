# empty-key-swallows-orders

**Found by** following a tester's suspicion that tokens without a name share their idempotency keys.

**Showed:** a stop with an empty `Idempotency-Key`, a resume, and another such stop. The second got 200 and stopped nothing.

**Cause:** an empty header counted as a key, so the second stop was a retry of the first.

**Fix:** an empty key is none (`aggregator/src/http/auth.rs`).

**Test:** `a_stop_is_no_retry_if_its_key_is_empty_or_was_used_under_another_name`.

**Left:** tokens of one name do share their keys, and those made without `--name` have the local user's. Two clients are mistaken for each other only if they send the same order with the same key, and api.md asks for random keys, as the subcommands and the console send.
Such clients can't be told from one that [retries with a renewed token](retry-with-renewed-token-acts-twice.md).
