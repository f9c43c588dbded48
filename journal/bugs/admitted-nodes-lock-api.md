# admitted-nodes-lock-api

Found by a tester of the clients, in 0.5.0.

**No control.** A cluster's 12 nodes all run. To move it, 12 new ones are admitted with `node add` before they are started. nodes.md has the other order, but each `node add` says `Done`.
Expected: a refusal, or an API that goes on. Got: both aggregators answer 503, "this aggregator is cut off". `disarm` exits 2 while the devices still obey, and so does the `node remove --force` that would undo it. 3 of 3 runs.

Breaks operating.md: "Orders need an aggregator and a majority of coordinators", and only "an aggregator that has been cut off" refuses tokens.

Cause: `by_majority` and `tokens_until` in `aggregator/src/query/access.rs` count every node of the map, even one that has never run.

**Fix:** `node add` needs force if, with the new node and one more down, neither most nodes nor most coordinators would run.

**Weighed:** counting only nodes that have run. An aggregator that is cut off can't know that one has started since, so its majority and that of a revocation could miss each other.

**Test:** the case `admitted-nodes-lock-api`.
