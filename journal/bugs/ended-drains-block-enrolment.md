# ended-drains-block-enrolment

**Found by** a tester of the latest fixes. It came with the fix of [revoked-token-works-after-nodes-change](revoked-token-works-after-nodes-change.md).

**Showed:** with one aggregator down, drains of two gateways were ended by `node add`. Enrolments and revocations then got 503 until that aggregator was back.

**Cause:** every addition of a known node counted as a move to another machine, whose former process might still vouch beyond a cut.

**Fix:** an addition that changes neither address nor site counts as no change (`coordinator/src/node_changes.rs`).

**Test:** `drains_that_end_while_an_aggregator_is_away_hold_up_no_enrolment` in `coordinator/tests/machine/enrolment.rs`.

**Cost:** none.

A coordinator that restarted meanwhile had no earlier map, and refused as before: see [upgrade-reopens-old-node-changes](upgrade-reopens-old-node-changes.md).
