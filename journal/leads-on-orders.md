# Four leads on orders, ruled out

| Lead | Finding |
|---|---|
| A retry across the upgrade has another id | That was the upgrade from 0.4, which stops every node. `id_for`, `id_of` and what each order puts into them are the same in 0.5.0 and now. Compared by reading |
| A stop that is dated in the future refuses later orders | Time never resumes behind the log's last mark. `resume` passed after a stop and a power cut with clocks an hour behind, and after a restore of a backup that was an hour ahead |
| A constant `Idempotency-Key` makes a second stop a retry | It does, and must: the same bytes are the first stop's retry, which may not undo the `resume` between them. A newer date can't tell them apart, since the client of 0.5.0 dates its retries anew. The manual asks for a new key for each order |
| A revoked token can order after an early `resume --dir` | It can, if the operator has skipped the step of revoking it again, and no gateway with the memo runs. The `resume` is the operator's word that all is repeated. Refusing every token beyond it would shut out the control room for as long as one gateway is dead. Read, and not played |
