# admitted-nodes-lock-api

**Open.** Found by a tester of the clients, in 0.5.0.

**No control.** A cluster's 12 nodes all run. To move it, 12 new ones are admitted with `node add` before they are started. nodes.md has the other order, but each `node add` says `Done`.
Expected: a refusal, or an API that goes on. Got: both aggregators answer 503, "this aggregator is cut off". `disarm` exits 2 while the devices still obey, and so does the `node remove --force` that would undo it. 3 of 3 runs.

Breaks operating.md: "Orders need an aggregator and a majority of coordinators", and only "an aggregator that has been cut off" refuses tokens.

Cause: `by_majority` and `tokens_until` in `aggregator/src/query/access.rs` count every node of the map, even one that has never run.

**Test:** `audit/cases/tools/admitted_nodes_lock_api.py`.
