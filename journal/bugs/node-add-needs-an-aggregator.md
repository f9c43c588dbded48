# node-add-needs-an-aggregator

**Found by** a tester of the operator's tools.

**Showed:** after a restore from before both aggregators were replaced, or while the only one changed its address, no order could be given, `node add` included.

**Cause:** `node add` went only through an aggregator that the map lists.

**Fix:** if none answers, it goes to the coordinators, as the emergency stop does (`operator/src/direct.rs`).

**Test:** `nor_does_node_add_so_that_every_aggregator_can_move_at_once`.
