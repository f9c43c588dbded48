# node-add-acts-twice

**Found by** a review of the operator's tools, by reading.

**Showed:** a `node add` that got no answer from the API went to the coordinators under a new id. If the first had been carried out, the audit log had it twice, and a drain that was given in between was ended.

**Cause:** the second way was a fallback, and a 503 doesn't say whether an order was carried out.

**Fix:** the command chooses first. It goes to the coordinators only if no aggregator answers that hears their leader (`operator/src/orders.rs`).

**Test:** `a_node_add_that_an_aggregator_may_have_carried_out_is_not_given_again`.

**Cost:** up to a second for each aggregator that hangs. If the API fails just then, the operator repeats the command.
