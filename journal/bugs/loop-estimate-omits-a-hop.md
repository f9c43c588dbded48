# loop-estimate-omits-a-hop

**Found by** a review of the answers, in 0.3.0.

**Showed:** the estimate was 51 ms for a loop of 141.

**Cause:** it left out the way from a relay to the controller and back.

**Fix:** that hop is added, and given as `command_ms`.

**Tests:** `the_loop_estimate_has_every_hop`, which needs the new field. The case was right afterwards.
