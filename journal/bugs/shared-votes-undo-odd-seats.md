# shared-votes-undo-odd-seats

**Found by** a tester of the fix of [one-device-feeders-revert-with-one-relay](one-device-feeders-revert-with-one-relay.md), which caused it.

**Showed:** on half of 42 feeders the only device had replaced another, and so had seat 1. The coordinators swapped just those feeders' relays. All votes then took one relay, and its death ended control.

**Cause:** they evened out which relay is first, as if every such device had seat 0.

**Fix:** they go by the relay through which the feeder's first open seat votes.

**Test:** `no_site_has_most_votes_of_a_region_whose_feeders_have_one_device_each`, and the tester's case.
