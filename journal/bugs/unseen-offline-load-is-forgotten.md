# unseen-offline-load-is-forgotten

**Found by** a new test, which [a reader of the changed tests](../changed-tests/restored-tests-verdict.md#objections) had asked for.

**Showed:** 400 of a feeder's 1,000 devices have reached a relay and no gateway, and go offline. When their tickets ended, their demand was forgotten, and the feeder drew 167% of its limit. The manual promises ten minutes.

**Cause:** only a gateway's list of silent devices outlasted a ticket.

**Fix:** `steering/uncounted.rs` keeps the demand of ended tickets that a load's silent devices can't account for, until as much is back.

The holder passes that on in a new message. Without it, a controller that had started later pushed such a feeder to 147%.

**Tests:** `so_they_do_for_ones_that_have_only_just_started`, `so_do_ones_that_only_relays_had_heard`, both of which were seen to fail without the fix, and `ones_that_only_relays_had_heard_count_once_when_they_are_back`.
