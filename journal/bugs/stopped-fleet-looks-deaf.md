# stopped-fleet-looks-deaf

**Fixed.** Found by a tester of control, in 0.5.0.

**Broken promise.** Ten of a feeder's 200 devices lose their acks for a second, just before the fleet stops sampling. The gateway acks all their retries.
Expected nothing. Got "gateway:0 doesn't hear its devices" from all three coordinators, and the feeder on one copy for 0.9 s while it moved.

Promise: placement.md, "A node is judged by the work that it completes". journal/calm-placement.md has this as mended.

Cause: `coordinator/src/placement/watch/feeders.rs`, `unheard_joins`. `Peak` keeps joins for up to 2 s, and the owner counts as deaf after 1.2 s without a frame. So joins from before its last frame count against it.

**Fix:** only joins that come after the owner has heard nothing for 1.2 s count, and its next frame clears them. A gateway that is really deaf is found up to one round of joins later, which is 400 ms.

**Tests:** `joins_from_before_a_fleet_fell_silent_do_not_make_its_gateway_deaf`, and `audit/cases/control/stopped_fleet_looks_deaf.py`.
