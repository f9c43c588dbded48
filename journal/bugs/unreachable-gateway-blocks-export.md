# unreachable-gateway-blocks-export

Found by a tester of the clients, in 0.5.0.

**Broken promise.** Gateways 0 and 1 have a feeder's readings. The aggregators lose their links to gateway 2, which has none, and which the coordinators still hear.
Expected: `export readings --feeder 0 --from -1h` succeeds, as just before. Got: exit 2 after 61 s, "gateway:2 did not answer within 10s". 3 of 3 runs.

Breaks export.md, where an export fails only if some of the range is "`stale`, lost, deleted or out of reach", and after 30 s.

Cause: `first_window` in `export/src/readings/fetch.rs` asks all of `every_holder`, which is each gateway that is not `Down`, and fails if one is silent.

**Test:** `audit/cases/answers/unreachable_gateway_blocks_export.py`.

**Fix:** it asks the gateways that the catalogue names for those feeders and that time. A retry of a part had the same mistake. That now turns to all gateways only if published readings are still missing.
